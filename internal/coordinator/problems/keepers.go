package problems

// Keepers describes the processes that keep the catalog's log.
type Keepers struct {
	Late   []string // those that do not answer
	TooFew bool     // the others are not a quorum
}

var keeperChecks = []check{{
	kind:  "catalog_keepers_away",
	title: "The catalog is unavailable, because too many of the processes that keep its log do not answer",
	next:  "Start them. Until then no table or job can change, and this status may be out of date. If they will never return, run `longshore recover --gone NAME`, or if that fails, `longshore recover --catalog`.",
	find: func(f Facts) (subjects []subject) {
		for _, name := range f.Keepers.Late {
			if f.Keepers.TooFew {
				subjects = append(subjects, subject{name: name})
			}
		}
		return subjects
	},
}}
