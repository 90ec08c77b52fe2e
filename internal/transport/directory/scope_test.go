package directory

import (
	"slices"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/api"
)

func TestListingsAndWaitsSeeOnlyTheCallersScope(t *testing.T) {
	r := newRig(t)
	r.set(api.TableReady, append(numbered(2*fewTables), "t*")...) // so many that waiters share verdicts
	r.change(func() {
		r.setLocked(api.TableFailed, "t-failed")
		r.pending[len(r.pending)-1].Table.Reason = "the table SECRET of its group is damaged"
	})
	// Of these two, the first finds the pattern ambiguous or a table failed, and the second must hear of neither.
	if err := <-r.wait("t*"); err == nil {
		t.Error("with no scope, the wait succeeds")
	}
	r.limitTo("t*00")
	if reply, err := r.atNode.WaitTables(t.Context(), &api.WaitTablesRequest{Patterns: []string{"t*"}}); reply.GetTables() != 6 {
		t.Errorf("the wait gave %v, %v", reply, err)
	}
	for _, patterns := range [][]string{nil, {"t*"}} {
		names, err := r.list(&api.ListTablesRequest{Patterns: patterns}, func() {})
		if err != nil || !slices.Equal(names, []string{"t000000", "t000100", "t000200", "t000300", "t000400", "t000500"}) {
			t.Errorf("%q lists %v, %v", patterns, names, err)
		}
	}
	for _, name := range []string{"t000001", "absent"} {
		if _, err := r.list(&api.ListTablesRequest{Patterns: []string{name}}, func() {}); api.ReasonOf(err) != api.Reason_REASON_PERMISSION_DENIED {
			t.Errorf("listing %s gave %v", name, err)
		}
	}
	r.limitTo("t-*")
	if err := <-r.wait("*"); api.ReasonOf(err) != api.Reason_REASON_RESTORE_FAILED || strings.Contains(err.Error(), "SECRET") {
		t.Errorf("the wait for a failed table gave %v", err)
	}
}
