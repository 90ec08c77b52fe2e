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

func TestARecoveryThatWaitsForItsSurvivorsDiskSaysWhy(t *testing.T) {
	v := witnessedView()
	v.command(&pb.Command{Kind: &pb.Command_ChangeTable{ChangeTable: &pb.ChangeTable{
		Request: &api.ChangeTableRequest{Token: 1, Name: "t", Action: api.ChangeTableRequest_ACTION_CREATE}, Nodes: []string{"a", "b", "c"},
	}}})
	s := v.Home()
	s.State, s.Published, s.Survivor = pb.Shard_SEALED, true, &pb.Survivor{Replica: s.Replicas[2].Id}
	for _, r := range s.Replicas {
		v.plantReport(s, r, pb.ReplicaReport_BROKEN)
	}
	last := v.Report(s, s.Replicas[2])
	last.State, last.Remnant, last.Note = pb.ReplicaReport_JOINING, true, "input/output error"
	if note := v.Note(s); !strings.Contains(note, "mend its disk; input/output error") {
		t.Errorf("the note is %q", note)
	}
}
