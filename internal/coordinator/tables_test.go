package coordinator

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
)

// change begins a table change, and returns why it was refused.
func (l testLeader) change(r *api.ChangeTableRequest) error {
	command := &pb.Command{Kind: &pb.Command_ChangeTable{ChangeTable: &pb.ChangeTable{Request: r}}}
	return l.try(command)
}

func (l testLeader) request(action api.ChangeTableRequest_Action, name, newName string) *api.ChangeTableRequest {
	return &api.ChangeTableRequest{Action: action, Name: name, NewName: newName, Token: l.catalog.Revision(), Since: l.catalog.Revision()}
}

func (l testLeader) mustChange(action api.ChangeTableRequest_Action, name, newName string) {
	l.t.Helper()
	if err := l.change(l.request(action, name, newName)); err != nil {
		l.t.Fatal(err)
	}
}

// settle finishes the drops and renames that have begun.
func (l testLeader) settle() {
	for s := range l.catalog.Layout().ShardsFrom(nil) {
		if !s.Settled {
			l.apply(&pb.Command{Kind: &pb.Command_Settle{Settle: &pb.Settle{At: catalog.At(s)}}})
		}
	}
}

const (
	create = api.ChangeTableRequest_ACTION_CREATE
	drop   = api.ChangeTableRequest_ACTION_DROP
	rename = api.ChangeTableRequest_ACTION_RENAME
)

// The command that dropped a table was cut off from its answer, and the name has been used again since.
func TestALateRepeatNeverDropsAnotherTable(t *testing.T) {
	l := newTestLeader(t)
	late := l.request(drop, "first", "")
	if err := l.change(late); err != nil {
		t.Fatal(err)
	}
	l.mustChange(create, "keeps the shard", "")
	l.settle()
	l.mustChange(create, "first", "")
	var err error
	for i := range 5000 {
		l.mustChange(create, fmt.Sprint(i), "")
		if err = l.change(late); l.view.Named("first").State != pb.TableRecord_READY {
			t.Fatalf("after %d other changes, the repeat dropped the new table", i)
		}
	}
	if err == nil || !strings.Contains(err.Error(), "outcome unknown") {
		t.Errorf("a repeat that is too old to recognise gave %v", err)
	}
}

// A copy of the list that follows the changes must equal one that is built afresh.
func TestTheTableListFollowsTheCatalog(t *testing.T) {
	l := newTestLeader(t)
	rows, feed := map[string]string{}, uint64(0)
	follow := func(want map[string]string, wantChanges int) *pb.TableChanges {
		t.Helper()
		l.lister.outagesAfter = time.Time{}
		changes, err := l.lister.changes(l.leader, feed)
		if err != nil {
			t.Fatal(err)
		}
		feed = changes.Feed
		for _, listed := range changes.Tables {
			if rows[listed.Table.Name] = listed.Table.State; listed.Table.State == "" {
				delete(rows, listed.Table.Name)
			}
		}
		if !maps.Equal(rows, want) || len(changes.Tables) != wantChanges {
			t.Fatalf("after %d changes the list is %v, want %v after %d", len(changes.Tables), rows, want, wantChanges)
		}
		return changes
	}
	before := follow(map[string]string{"first": "ready"}, 1)
	follow(map[string]string{"first": "ready"}, 0)
	l.mustChange(create, "second", "")
	follow(map[string]string{"first": "ready", "second": "ready"}, 1)
	l.mustChange(rename, "first", "a")
	follow(map[string]string{"first": "unavailable", "second": "ready"}, 1)
	l.settle()
	if after := follow(map[string]string{"a": "ready", "second": "ready"}, 2); after.Naming == before.Naming || after.Whole {
		t.Errorf("a rename gave %v", after)
	}
	l.join("node-0", 2)
	l.join("node-1", 2)
	follow(map[string]string{"a": "unavailable", "second": "unavailable"}, 2)
	follow(map[string]string{"a": "unavailable", "second": "unavailable"}, 0)
}
