package health

import (
	"slices"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
)

func TestAdviceNamesOnlyTheTablesThatTheLastCopyLacks(t *testing.T) {
	v := witnessedView()
	for i, name := range []string{"held", "lacked"} {
		v.command(&pb.Command{Kind: &pb.Command_ChangeTable{ChangeTable: &pb.ChangeTable{
			Request: &api.ChangeTableRequest{Token: uint64(i + 1), Name: name, Action: api.ChangeTableRequest_ACTION_CREATE},
			Nodes:   []string{"a", "b", "c"},
		}}})
	}
	s := v.Home()
	s.State, s.Published = pb.Shard_SEALED, true
	for _, r := range s.Replicas {
		v.plantReport(s, r, pb.ReplicaReport_BROKEN)
	}
	if note := v.Note(s); !strings.Contains(note, "restore its tables") {
		t.Fatalf("with no copy the note is %q", note)
	}

	lacked := slices.Collect(v.TablesIn(s.Span()))[1]
	gap := keys.TableSpan(lacked.Id)
	last := v.Report(s, s.Replicas[2])
	last.State, last.CoversSpan, last.Gaps = pb.ReplicaReport_RUNNING, true, []*pb.KeySpan{{Start: gap.Start, End: gap.End}}
	if note := v.Note(s); !strings.Contains(note, `restore only "lacked" with`) || strings.Contains(note, "restore its tables") {
		t.Errorf("with a copy of one table the note is %q", note)
	}
}
