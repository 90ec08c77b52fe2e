package coordinator

import (
	"strings"
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/pb"
)

// loseMembers empties the disks of the one shard's last so many replicas, and returns its record once it is known to be lost.
func (l testLeader) loseMembers(count int) *pb.Shard {
	for _, r := range l.shards()[0].Replicas[3-count:] {
		l.join(r.Node, 2)
	}
	l.apply(l.view.ReviewWaiver(l.shards()[0]))
	return l.shards()[0]
}

// keep has a new node say that it keeps a copy of the one shard.
func (l testLeader) keep(node string, disk uint64, kept *pb.KeptCopy) {
	l.join(node, disk)
	kept.Keys = pb.SpanOf(l.shards()[0].Span())
	l.view.NoteKept(&pb.DeletionRequest{Name: node, Disk: disk, Kept: []*pb.KeptCopy{kept}})
}

func TestARecoveryTakesAKeptCopyThatIsLaterThanTheLastMember(t *testing.T) {
	for what, test := range map[string]struct {
		kept          *pb.KeptCopy
		remnant, want bool
	}{
		"a longer log":           {kept: &pb.KeptCopy{Gen: 5, LogTerm: 2, LogIndex: 11}, want: true},
		"the same log":           {kept: &pb.KeptCopy{Gen: 5, LogTerm: 2, LogIndex: 10}},
		"an earlier term":        {kept: &pb.KeptCopy{Gen: 5, LogTerm: 1, LogIndex: 99}},
		"before a split":         {kept: &pb.KeptCopy{Gen: 4, LogTerm: 9, LogIndex: 99}},
		"more applied, less log": {kept: &pb.KeptCopy{Gen: 6, LogTerm: 2, LogIndex: 9}},
		"after a missed split":   {kept: &pb.KeptCopy{Gen: 6, LogTerm: 1, LogIndex: 3}, remnant: true, want: true},
	} {
		l := newTestLeader(t)
		l.apply(&pb.Command{Kind: &pb.Command_UseVersion{UseVersion: 5}})
		l.keep("former", 7, test.kept)
		s := l.loseMembers(2)
		l.hear(s, 0, wholeCopy())
		if _, err := survivorOf(l.view, s.Id); api.ReasonOf(err) != api.Reason_REASON_UNAVAILABLE {
			t.Errorf("%s: it does not wait to compare the copies: %v", what, err)
		}
		report := wholeCopy()
		if test.remnant {
			report = &pb.ReplicaReport{State: pb.ReplicaReport_JOINING, Remnant: true}
		}
		report.Copy = &pb.KeptCopy{Gen: 5, LogTerm: 2, LogIndex: 10}
		l.hear(s, 0, report)
		if got, err := survivorOf(l.view, s.Id); err != nil || (got.Node == "former") != test.want {
			t.Errorf("%s: it goes on from %v (%v)", what, got, err)
		}
	}
}

func TestARecoveryWaitsForTheNodeWithTheLatestKeptCopy(t *testing.T) {
	l := newTestLeader(t)
	l.keep("early", 7, &pb.KeptCopy{LogTerm: 1, LogIndex: 5})
	l.keep("late", 8, &pb.KeptCopy{LogTerm: 1, LogIndex: 9})
	s := l.loseMembers(3)
	l.view.Disconnect("late")
	if got, err := survivorOf(l.view, s.Id); err == nil || !strings.Contains(err.Error(), "with late running") {
		t.Errorf("while the later copy is away, it goes on from %v (%v)", got, err)
	}
	l.apply(&pb.Command{Kind: &pb.Command_Register{Register: &pb.NodeRecord{Name: "late", Disk: 8, Incarnation: 2}}})
	l.view.Connect("late")
	if got, err := survivorOf(l.view, s.Id); err != nil || got.Node != "late" {
		t.Errorf("once that has restarted, it goes on from %v (%v)", got, err)
	}
}

func TestADropIsAdvisedOnlyAfterMountingTheVolumes(t *testing.T) {
	l := newTestLeader(t)
	note := l.view.Note(l.loseMembers(3))
	if before, _, found := strings.Cut(note, "drop"); !found || !strings.Contains(before, "may only be unmounted") {
		t.Error(note)
	}
}
