package history

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/lab/rig"
)

// at places an event in time. Its table is "t" and its outcome OK, unless it says otherwise.
func at(call, ret time.Duration, e Event) Event {
	e.Call, e.Return, e.Outcome = call, ret, cmp.Or(e.Outcome, OK)
	if !slices.Contains([]Op{Submit, Status, Cancel, List, Jobs, Layout, Churn}, e.Op) {
		e.Table = cmp.Or(e.Table, "t")
	}
	return e
}

func put(key, value string, outcome Outcome) Event {
	return Event{Op: Put, Key: key, Value: value, Outcome: outcome}
}

func get(key, value string) Event { return Event{Op: Get, Key: key, Value: value} }

func on(table string, e Event) Event {
	e.Table = table
	return e
}

func TestCheck(t *testing.T) {
	type diff = map[string]string
	submit := at(1, 2, Event{Op: Submit, Job: "j", Value: "j", Tables: []string{"t"}})
	hidden, missing := Event{Op: Get, Outcome: Restoring}, Event{Op: Get, Outcome: NoTable}
	status := func(state string, done int64, reason string) Event {
		return Event{Op: Status, Job: "j", Value: state, Count: done, Detail: reason}
	}
	damage, cancel := Event{Op: Damage, Job: "j", Table: "t", Key: "f.sst"}, at(3, 4, Event{Op: Cancel, Job: "j"})
	churn := at(0, 0, Event{Op: Churn, Tables: []string{"a", "b", "c"}, Count: 1})
	rename := at(3, 4, Event{Op: Rename, Table: "a", Value: "b"})
	layout := func(bytes int64, leaders ...string) Event {
		shape := &rig.Shape{Live: []string{"x", "y", "z"}}
		for _, leader := range leaders {
			shape.Shards = append(shape.Shards, &api.Shard{State: "serving", StoredBytes: bytes, LogicalBytes: bytes, Replicas: shape.Live, Leader: leader})
		}
		return at(1, 2, Event{Op: Layout, Shape: shape, Count: 3})
	}

	for name, test := range map[string]struct {
		want   string // the one broken promise, if any
		events []Event
	}{
		"a read beside a write":       {"", []Event{at(2, 3, get("k", Original)), at(2, 4, get("k", "1")), at(1, 5, put("k", "1", OK))}},
		"a lost write":                {"P7", []Event{at(1, 2, put("k", "1", OK)), at(3, 4, get("k", Original))}},
		"an unknown write lands late": {"", []Event{at(1, 2, put("k", "1", Unknown)), at(3, 4, put("k", "2", OK)), at(5, 6, get("k", "2")), at(7, 8, get("k", "1"))}},
		"an unknown write is undone":  {"P7", []Event{at(1, 2, put("k", "1", Unknown)), at(3, 4, get("k", "1")), at(5, 6, get("k", Original))}},
		"a write is applied twice":    {"P7", []Event{at(1, 2, put("k", "1", Unknown)), at(3, 4, get("k", "1")), at(5, 6, put("k", "2", OK)), at(7, 8, get("k", "1"))}},
		"a refused write is applied":  {"P7", []Event{at(1, 2, put("k", "1", OK)), at(3, 4, put("k", "2", Unavailable)), at(5, 6, get("k", "2"))}},
		"an unknown delete":           {"", []Event{at(1, 2, Event{Op: Delete, Key: "k", Value: Absent, Outcome: Unknown}), at(3, 4, get("k", Original)), at(5, 6, get("k", Absent))}},
		"a scan misses a write":       {"P7", []Event{at(1, 2, put("k", "1", OK)), at(3, 4, Event{Op: Scan, Key: "a"})}},
		"a scan ends before a write":  {"", []Event{at(1, 2, put("k", "1", OK)), at(3, 4, Event{Op: Scan, Key: "a", End: "k"})}},
		"a restored key is missing":   {"P1", []Event{at(1, 2, Event{Op: Scan, Diff: diff{"k": Absent}})}},
		"wrong totals":                {"P1", []Event{submit, at(3, 4, Event{Op: List, Diff: diff{"t": WrongTotals}})}},
		"reported while loading":      {"P1", []Event{at(1, 2, Event{Op: Pieces, Diff: diff{"1": "serving", "2": "loading"}})}},
		"replicas differ":             {"P1", []Event{at(1, 2, Event{Op: Verify, Detail: "they differ"})}},
		"all replicas are wrong":      {"P1", []Event{at(1, 2, Event{Op: Verify})}},
		"a table's whole life":        {"", []Event{at(0, 1, missing), submit, at(3, 4, hidden), at(5, 6, get("k", Original)), at(5, 7, hidden)}},
		"hidden after the report":     {"P2", []Event{submit, at(3, 4, Event{Op: List, Diff: diff{"t": "ready"}}), at(5, 6, hidden)}},
		"data before the report":      {"P2", []Event{submit, at(3, 4, get("k", Original)), at(5, 6, Event{Op: List, Diff: diff{"t": "restoring"}})}},
		"missing after the submit":    {"P2", []Event{submit, at(3, 4, missing)}},
		"hidden after success":        {"P2", []Event{submit, at(3, 4, status("succeeded", 1, "")), at(5, 6, hidden)}},
		"a cancel removes a table":    {"", []Event{submit, cancel, at(5, 6, missing), at(5, 6, status("cancelled", 0, ""))}},
		"reported after a cancel":     {"P2", []Event{submit, cancel, at(5, 6, hidden), at(7, 8, get("k", Original))}},
		"progress is lost":            {"P3", []Event{submit, at(3, 4, status("running", 2, "")), at(5, 6, status("running", 1, ""))}},
		"a job is lost":               {"P3", []Event{submit, at(3, 4, Event{Op: Jobs})}},
		"compact and balanced":        {"", []Event{layout(2<<20, "x", "y", "z")}},
		"small shards":                {"P4", []Event{layout(1, "x", "y", "z")}},
		"one node leads all":          {"P5", []Event{layout(2<<20, "x", "x", "x")}},
		"damage is named and mended":  {"", []Event{damage, submit, at(3, 4, status("failed", 0, "f.sst is wrong")), {Op: Repair, Job: "j", Call: 5, Return: 5}, at(6, 7, status("succeeded", 1, ""))}},
		"success despite damage":      {"P6", []Event{damage, submit, at(3, 4, status("succeeded", 1, ""))}},
		"failure without damage":      {"P6", []Event{submit, at(3, 4, status("failed", 0, "f.sst is wrong"))}},
		"a rename carries the data":   {"", []Event{churn, at(1, 2, on("a", put("k", "1", OK))), rename, at(5, 6, on("b", get("k", "1"))), at(5, 6, on("a", missing))}},
		"an old name still serves":    {"names", []Event{churn, rename, at(5, 6, on("a", get("k", Original)))}},
		"a backup of one cut":         {"", []Event{at(2, 3, put("a", "1", OK)), at(4, 5, put("b", "2", OK)), at(1, 9, Event{Op: Backup, Job: "b", Diff: diff{"a": "1"}})}},
		"a backup of two cuts":        {"backup", []Event{at(2, 3, put("a", "1", OK)), at(4, 5, put("b", "2", OK)), at(1, 9, Event{Op: Backup, Job: "b", Diff: diff{"b": "2"}})}},
		"a crash":                     {"progress", []Event{at(1, 1, Event{Op: Failed})}},
	} {
		t.Run(name, func(t *testing.T) {
			found := Check(test.events)
			if test.want == "" && len(found) > 0 || test.want != "" && (len(found) != 1 || found[0].Promise != test.want) {
				t.Errorf("found %v, want %q", found, test.want)
			}
		})
	}
}

func TestRefusingEverythingIsNoPass(t *testing.T) {
	fault, heal := Event{Op: Fault, Call: 3, Return: 3}, Event{Op: Heal, Call: 8, Return: 8}
	hidden := Event{Op: Get, Outcome: Restoring}
	idle := []Event{at(1, 2, hidden), at(1, 2, put("k", "1", OK)), fault, at(4, 5, put("k", "2", Unavailable)), heal, at(9, 10, put("k", "3", OK))}
	if got := Count(idle).Shortfalls(); len(got) != 2 {
		t.Errorf("an idle run has the shortfalls %v, want two", got)
	}
	if got := Count([]Event{fault, at(4, 5, hidden), at(4, 5, put("k", "1", OK)), heal}).Shortfalls(); len(got) != 0 {
		t.Errorf("a busy run has the shortfalls %v", got)
	}
}
