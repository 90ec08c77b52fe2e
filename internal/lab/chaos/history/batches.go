package history

import (
	"cmp"
	"maps"
	"slices"
)

// byKey replaces each Commit and Snapshot with an event for each of its keys.
func byKey(events []Event) (split []Event) {
	for _, e := range events {
		whole := e
		e.Diff, e.Conditions = nil, nil
		switch {
		case whole.Op == Snapshot && whole.Outcome == OK:
			for _, key := range slices.Sorted(maps.Keys(whole.Diff)) {
				e.Op, e.Key, e.Value = Get, key, whole.Diff[key]
				split = append(split, e)
			}
		case whole.Op != Commit:
			split = append(split, whole)
		case whole.Outcome == ConditionFailed:
			e.Conditions = map[string]string{e.Key: whole.Conditions[e.Key]}
			split = append(split, e)
		default:
			for _, key := range slices.Sorted(maps.Keys(whole.Diff)) {
				e.Op, e.Key, e.Value, e.Conditions = Put, key, whole.Diff[key], whole.Conditions
				if e.Value == Original || e.Value == Absent {
					e.Op = Delete
				}
				split = append(split, e)
			}
		}
	}
	return split
}

// checkAtomic demands that a snapshot or backup which shows one write of a batch shows them all.
func (c *checker) checkAtomic() {
	batches := map[string]Event{} // by the values that they put
	for _, e := range c.find(Commit, "") {
		for _, value := range e.Diff {
			if value != Original && value != Absent {
				batches[value] = e
			}
		}
	}
	for _, e := range slices.Concat(c.find(Snapshot, ""), c.find(Backup, "")) {
		for _, value := range e.Diff {
			for key, written := range batches[value].Diff {
				if shown := cmp.Or(e.Diff[key], Original); shown != written {
					c.fail("batches", "%s shows only a part of %s: %s is %s", e, batches[value], key, shown)
				}
			}
		}
	}
}
