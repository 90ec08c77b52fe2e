package history

import (
	"slices"
	"testing"
)

func TestConditionsAndBatches(t *testing.T) {
	type values = map[string]string
	swap := func(from, to string, outcome Outcome) Event {
		return Event{Op: Commit, Key: "k", Conditions: values{"k": from}, Diff: values{"k": to}, Outcome: outcome}
	}
	batch := func(a, b string, outcome Outcome) Event {
		return Event{Op: Commit, Diff: values{"a": a, "b": b}, Outcome: outcome}
	}
	snapshot := func(a, b string) Event { return Event{Op: Snapshot, Diff: values{"a": a, "b": b}} }
	first, lost := at(1, 2, put("k", "1", OK)), at(3, 4, put("k", "2", Unknown))
	failed := swap("1", "9", ConditionFailed)

	for name, test := range map[string]struct {
		want   string
		events []Event
	}{
		"one of two wins":              {"", []Event{first, at(3, 5, swap("1", "2", OK)), at(3, 6, failed)}},
		"both win":                     {"P7", []Event{first, at(3, 5, swap("1", "2", OK)), at(3, 6, swap("1", "3", OK))}},
		"a true condition fails":       {"P7", []Event{first, at(3, 4, failed)}},
		"a failed write is applied":    {"P7", []Event{at(3, 4, failed), at(5, 6, get("k", "9")), at(7, 8, put("k", "1", OK))}},
		"a key nobody wrote fails one": {"P1", []Event{at(3, 4, swap(Original, "9", ConditionFailed))}},
		"an unknown write fails one":   {"", []Event{first, lost, at(5, 6, failed)}},
		"and is then undone":           {"P7", []Event{first, lost, at(5, 6, failed), at(7, 8, get("k", "1"))}},
		"or fails one twice": {"P7", []Event{
			first, lost, at(5, 6, failed), at(7, 8, put("k", "3", OK)), at(9, 10, swap("3", "4", ConditionFailed)),
		}},
		"a later write explains nothing":      {"P7", []Event{first, at(3, 4, failed), at(5, 6, put("k", "2", Unknown))}},
		"an unknown swap lands":               {"", []Event{first, at(3, 4, swap("1", "2", Unknown)), at(7, 8, get("k", "2"))}},
		"it lands after its condition ended":  {"P7", []Event{first, at(3, 4, swap("1", "2", Unknown)), at(5, 6, put("k", "3", OK)), at(7, 8, get("k", "2"))}},
		"an unknown delete does nothing":      {"", []Event{at(0, 0, get("k", Original)), first, at(3, 4, swap("7", Original, Unknown)), at(5, 6, get("k", "1"))}},
		"a whole batch":                       {"", []Event{at(2, 3, snapshot(Original, Original)), at(2, 4, snapshot("1", "2")), at(1, 5, batch("1", "2", OK))}},
		"half a batch":                        {"batches", []Event{at(2, 3, snapshot("1", Original)), at(1, 5, batch("1", "2", OK))}},
		"half an unknown batch, in a backup":  {"batches", []Event{at(1, 2, batch("1", "2", Unknown)), at(3, 4, Event{Op: Backup, Diff: values{"b": "2"}})}},
		"a snapshot misses a finished batch":  {"P7", []Event{at(1, 2, batch("1", "2", OK)), at(3, 4, snapshot(Original, Original))}},
		"a batch that was refused is applied": {"P1", []Event{at(1, 2, batch("1", "2", Unavailable)), at(3, 4, snapshot("1", "2"))}},
	} {
		got := Check(test.events)
		if (got == nil) != (test.want == "") || slices.ContainsFunc(got, func(v Violation) bool { return v.Promise != test.want }) {
			t.Errorf("%s: got %v, want %q", name, got, test.want)
		}
	}
}
