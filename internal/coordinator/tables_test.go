package coordinator

import (
	"fmt"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/catalog"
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
		l.apply(&pb.Command{Kind: &pb.Command_Settle{Settle: &pb.Settle{At: catalog.At(s)}}})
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

func TestARenameHidesNoTableFromAListing(t *testing.T) {
	l := newTestLeader(t)
	for i := range listChunk + 1 {
		l.mustChange(create, fmt.Sprint("b", i), "")
	}
	var pages []*api.ListTablesResponse
	listed := 0
	err := l.listTables(&api.ListTablesRequest{}, func(page *api.ListTablesResponse) error {
		if pages, listed = append(pages, page), listed+len(page.Tables); len(pages) == 1 {
			l.mustChange(rename, "first", "a")
			l.settle()
		}
		return nil
	})
	if err != nil || listed != l.view.TableCount() {
		t.Errorf("%d of %d tables were listed, with the error %v", listed, l.view.TableCount(), err)
	}
	resumed := &api.ListTablesRequest{After: "b5", Naming: pages[0].Naming}
	if err := l.listTables(resumed, func(*api.ListTablesResponse) error { return nil }); api.ReasonOf(err) != api.Reason_REASON_REFUSED {
		t.Errorf("going on with the listing after the rename gave %v", err)
	}
}
