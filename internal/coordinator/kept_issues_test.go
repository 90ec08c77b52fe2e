package coordinator

import (
	"errors"
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/knownbug"
	"github.com/longshore-db/longshore/internal/pb"
)

func TestARecoveryWaitsUntilEachNodeHasSaidWhatItKeeps(t *testing.T) {
	l := newTestLeader(t)
	l.join("former", 7)
	s := l.loseMembers(2)
	l.hear(s, 0, wholeCopy())
	var early error
	if _, err := survivorOf(l.view, s.Id); err == nil {
		early = errors.New("it has chosen a copy")
	}
	knownbug.Expect(t, "`recover --shard` can pass over a later copy that it has not heard of, which is then deleted", "has chosen", early)
}

func TestNoCopyIsSpareUntilARecoveredOneHasBeenRead(t *testing.T) {
	l := newTestLeader(t)
	l.hear(l.loseMembers(2), 0, wholeCopy())
	l.salvageAll()
	s := l.shards()[0]
	l.hear(s, 0, &pb.ReplicaReport{State: pb.ReplicaReport_RUNNING, CoversSpan: true, Leading: true, OnlyVoter: true})
	var early error
	if len(l.view.Spare(&pb.HeldKeys{Keys: pb.SpanOf(s.Span())}).Spans) > 0 {
		early = errors.New("another copy is spare")
	}
	knownbug.Expect(t, "A shard that is recovered from a rotten copy can cost an older, whole one", "is spare", early)
}

func TestAHalfThatMustWaitIsLeftOutOfARecoverysPlan(t *testing.T) {
	l := newTestLeader(t)
	l.apply(&pb.Command{Kind: &pb.Command_UseVersion{UseVersion: 5}})
	left, right := l.halves()
	for _, r := range left.Replicas[1:] {
		l.join(r.Node, 2)
	}
	l.join("former", 7)
	l.view.NoteKept(&pb.DeletionRequest{Name: "former", Disk: 7, Kept: []*pb.KeptCopy{{Keys: pb.SpanOf(right.Span()), Gen: 9}}})
	l.view.Disconnect("former")
	inside := insideOf(left)
	inside.Copy = &pb.KeptCopy{Gen: 1}
	l.hear(left, 0, wholeCopy())
	l.hear(right, 0, inside)
	plan, _, err := planSalvage(l.view, &api.RecoverRequest{AllShards: true, DryRun: true})
	if err != nil {
		t.Fatal(err)
	}
	_, _, err = planSalvage(l.view, &api.RecoverRequest{Shards: plan.Shards})
	knownbug.Expect(t, "`recover --shard all` can rebuild nothing while one half of a split must wait", "with former running", err)
}
