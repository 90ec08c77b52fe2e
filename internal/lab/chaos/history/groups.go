package history

import (
	"cmp"
	"slices"
)

// checkGroups checks that no client sees part of a group: once any of its tables has been seen open,
// no later request finds another hidden or missing, and no one listing shows both kinds.
func (c *checker) checkGroups(submit Event, seen map[string][]Event) {
	byGroup := map[string][]Event{}
	for table, group := range submit.Diff {
		byGroup[group] = append(byGroup[group], seen[table]...)
	}
	for _, events := range byGroup {
		slices.SortFunc(events, func(a, b Event) int { return cmp.Compare(a.Return, b.Return) })
		first := slices.IndexFunc(events, func(e Event) bool { return e.Outcome == OK })
		if first < 0 {
			continue
		}
		opened := events[first]
		listedOpen := map[[2]int64]bool{} // by the times of a listing
		for _, e := range events {
			if e.Op == List && e.Outcome == OK {
				listedOpen[[2]int64{int64(e.Call), int64(e.Return)}] = true
			}
		}
		i := slices.IndexFunc(events, func(e Event) bool {
			return e.Outcome != OK && (e.Call > opened.Return || e.Op == List && listedOpen[[2]int64{int64(e.Call), int64(e.Return)}])
		})
		if i >= 0 {
			c.fail("groups", "part of a group was seen: %s, although %s", events[i], opened)
		}
	}
}
