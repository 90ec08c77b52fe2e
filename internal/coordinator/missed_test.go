package coordinator

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
)

// newHalves returns the halves of a split whose gen the catalog has recorded.
func newHalves(t *testing.T) (l testLeader, left, right *pb.Shard) {
	l = newTestLeader(t)
	l.apply(&pb.Command{Kind: &pb.Command_UseVersion{UseVersion: 5}})
	left, right = l.halves()
	return l, left, right
}

func TestAMissedSplitIsRecoveredWhileAMemberIsAway(t *testing.T) {
	l, left, right := newHalves(t)
	l.view.Disconnect(left.Replicas[0].Node)
	leading := wholeCopy()
	leading.MissedGen, leading.End = left.DoneGen, right.End
	for i, report := range []*pb.ReplicaReport{wholeCopy(), leading} {
		l.hear(left, i+1, report)
		l.hear(right, i+1, insideOf(left))
	}
	if plan, _, err := planSalvage(l.view, &api.RecoverRequest{AllShards: true}); err != nil || !slices.Equal(plan.Shards, []uint64{left.Id, right.Id}) {
		t.Errorf("the plan is %v (%v)", plan, err)
	}
}

func TestAMissedMergeIsRecoveredFromTheLatestRightHalf(t *testing.T) {
	l, s, _ := newHalves(t)
	for i, node := range []string{"x", "y", "z"} { // the first nodes' disks share an id
		l.join(node, uint64(7+i))
		l.apply(&pb.Command{Kind: &pb.Command_Move{Move: &pb.Move{At: catalog.At(s), Replica: s.Replicas[i].Id, To: node}}})
		l.settle()
		s = l.shards()[0]
	}
	tail := keys.Span{Start: append(slices.Clone(s.Start), 'm'), End: s.End}
	for i, r := range s.Replicas {
		l.hear(s, i, wholeCopy())
		l.view.NoteKept(&pb.DeletionRequest{Name: r.Node, Disk: r.Disk, Kept: []*pb.KeptCopy{{Keys: pb.SpanOf(tail), LogIndex: uint64(i)}}})
	}
	leading := wholeCopy()
	leading.MissedGen, leading.End, leading.Lagging = s.DoneGen, tail.Start, []string{s.Replicas[2].Node}
	l.hear(s, 0, leading)
	if got := l.view.LastCopy(s); got != s.Replicas[1] {
		t.Errorf("it goes on from %v", got)
	}
}

func TestAMergeOfShardsOnDifferentNodesCanBeMadeUp(t *testing.T) {
	l := newTestLeader(t)
	l.apply(&pb.Command{Kind: &pb.Command_UseVersion{UseVersion: 5}})
	span := l.shards()[0].Span()
	cut := append(slices.Clone(span.Start), 'm')
	for i, half := range []keys.Span{{Start: span.Start, End: cut}, {Start: cut, End: span.End}} {
		node, disk := []string{"x", "y"}[i], uint64(7+i)
		l.join(node, disk)
		l.view.NoteKept(&pb.DeletionRequest{Name: node, Disk: disk, Kept: []*pb.KeptCopy{{Keys: pb.SpanOf(half)}}})
	}
	l.loseMembers(3)
	l.salvageAll()
	shards := l.shards()
	if len(shards) != 2 || !bytes.Equal(shards[0].End, cut) || !bytes.Equal(shards[1].Start, cut) || !bytes.Equal(shards[1].End, span.End) {
		t.Fatalf("the shards are %v", shards)
	}
	for i, node := range []string{"x", "y"} {
		if s := shards[i]; s.Member(s.Survivor.GetReplica()).GetNode() != node || s.RecoveredGen != s.Gen {
			t.Errorf("the half on %s is %v", node, s)
		}
	}
}

func TestPartsAreUsedUnlessAWholeCopyIsAsLate(t *testing.T) {
	for rightIndex, shards := range map[uint64]int{4: 1, 5: 1, 6: 2} {
		l := newTestLeader(t)
		l.apply(&pb.Command{Kind: &pb.Command_UseVersion{UseVersion: 5}})
		span := l.shards()[0].Span()
		cut := append(slices.Clone(span.Start), 'm')
		left, right := &pb.KeySpan{Start: span.Start, End: cut}, &pb.KeySpan{Start: cut, End: span.End}
		l.join("whole", 7)
		l.join("half", 8)
		l.view.NoteKept(&pb.DeletionRequest{Name: "whole", Disk: 7, Kept: []*pb.KeptCopy{{Keys: left, LogIndex: 5}, {Keys: right, LogIndex: 5}}})
		l.view.NoteKept(&pb.DeletionRequest{Name: "half", Disk: 8, Kept: []*pb.KeptCopy{{Keys: right, LogIndex: rightIndex}}})
		l.loseMembers(3)
		if l.salvageAll(); len(l.shards()) != shards || l.shards()[0].Survivor == nil {
			t.Errorf("with a right half at %d, the shards are %v", rightIndex, l.shards())
		}
	}
}

func TestOnePartWithAllTheTablesIsEnough(t *testing.T) {
	l := newTestLeader(t)
	l.apply(&pb.Command{Kind: &pb.Command_UseVersion{UseVersion: 5}})
	first, _ := l.shards()[0].Span().Tables()
	part := keys.TablesSpan(first, 100)
	l.join("x", 7)
	l.view.NoteKept(&pb.DeletionRequest{Name: "x", Disk: 7, Kept: []*pb.KeptCopy{{Keys: pb.SpanOf(part)}}})
	l.loseMembers(3)
	l.salvageAll()
	if s := l.shards()[0]; s.Member(s.Survivor.GetReplica()).GetNode() != "x" || !bytes.Equal(s.End, part.End) {
		t.Errorf("the shard is %v", s)
	}
}

func TestAShardIsNotRecoveredFromPartsThatLeaveKeysOut(t *testing.T) {
	l := newTestLeader(t)
	l.apply(&pb.Command{Kind: &pb.Command_UseVersion{UseVersion: 5}})
	span := l.shards()[0].Span()
	for i, part := range []keys.Span{{Start: span.Start, End: append(slices.Clone(span.Start), 'm')}, {Start: append(slices.Clone(span.Start), 'n'), End: span.End}} {
		node, disk := []string{"x", "y"}[i], uint64(7+i)
		l.join(node, disk)
		l.view.NoteKept(&pb.DeletionRequest{Name: node, Disk: disk, Kept: []*pb.KeptCopy{{Keys: pb.SpanOf(part)}}})
	}
	l.loseMembers(3)
	if plan, commands, err := planSalvage(l.view, &api.RecoverRequest{AllShards: true}); err != nil || len(commands) > 0 || !strings.Contains(plan.Risks[0], "save what is kept on x, y") {
		t.Errorf("the plan is %v (%v)", plan, err)
	}
}

func TestTheNoteOfAShardWithNoCopyNamesAMemberThatWasGivenUp(t *testing.T) {
	l := newTestLeader(t)
	s := l.loseMembers(2)
	last := l.view.LastCopy(s).Node
	l.apply(nodeStateCommand(last, pb.NodeRecord_GONE))
	if note := l.view.Note(l.shards()[0]); !strings.Contains(note, "disks of "+last) || !strings.Contains(note, "export --from-disk") {
		t.Errorf("the note is %q", note)
	}
}

func TestGivingUpANodeNamesWhatItKeeps(t *testing.T) {
	l := newTestLeader(t)
	l.join("former", 7)
	l.view.NoteKept(&pb.DeletionRequest{Name: "former", Disk: 7, SetAside: []string{"/data/unused"}})
	l.view.Disconnect("former")
	if risks, err := l.risksWithout("former"); err != nil || !strings.Contains(strings.Join(risks, ""), "last copy") {
		t.Errorf("the risks are %q (%v)", risks, err)
	}
}
