package problems

import "slices"

// Keepers describes the processes that keep the catalog's log.
type Keepers struct {
	Late   []string // those that do not answer
	TooFew bool     // the others are not a quorum
	Lost   []string // those whose disks have left the cluster
	// Emptied are the nodes that the catalog waits for, and whose names have just called with other disks.
	Emptied []string
	// NeededZones hold so many of them that the others are not a quorum, until better ones are appointed.
	NeededZones []string
	// NoCatalog says that there are none, since the catalog is blank.
	NoCatalog bool
}

var keeperChecks = []check{{
	kind:  "catalog_missing",
	title: "No table can be used, because the coordinators have no catalog",
	next: "If the cluster is new, or every disk is lost, run `longshore bootstrap`. " +
		"If any node may still have its tables, start the nodes, leave their data as it is, and run `longshore recover --catalog`.",
	find: func(f Facts) []subject {
		if f.Keepers.NoCatalog {
			return []subject{{name: "cluster"}}
		}
		return nil
	},
}, {
	kind:  "node_ahead",
	title: "Nodes that are refused, because they hold changes that a recovery of the catalog has lost",
	next: "Their data folders may have the only copy of some writes. Stop each, save its tables with `longshore export --from-disk FOLDER --allow-partial`, " +
		"move the folder away and start the node on an empty one. Starting it as it is does not help.",
	find: func(f Facts) (subjects []subject) {
		for _, name := range f.Network.Ahead {
			subjects = append(subjects, subject{name: name})
		}
		return subjects
	},
}, {
	kind:  "catalog_keepers_away",
	title: "The catalog is unavailable, because too many of the processes that keep its log do not answer",
	next: "Start them with their disks. Until then no table or job can change, and this status may be out of date. " +
		"For one that will never return, run `longshore recover --gone NAME`. If that fails, or their disks are lost, run `longshore recover --catalog --force`, which first says what may be lost.",
	find: func(f Facts) (subjects []subject) {
		for _, name := range f.Keepers.Late {
			if slices.Contains(f.Keepers.Emptied, name) {
				subjects = append(subjects, subject{name, "a process of that name runs with another disk"})
			} else if f.Keepers.TooFew {
				subjects = append(subjects, subject{name: name})
			}
		}
		return subjects
	},
}, {
	kind:      "catalog_short_of_keeper",
	title:     "Keepers of the catalog whose disks are lost, and which have yet to be replaced",
	next:      "Nothing: that takes a few seconds. Stop no other process meanwhile.",
	automatic: true,
	find: func(f Facts) (subjects []subject) {
		for _, name := range f.Keepers.Lost {
			subjects = append(subjects, subject{name: name})
		}
		return subjects
	},
}}
