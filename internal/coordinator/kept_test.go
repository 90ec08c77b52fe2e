package coordinator

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/coordinator/health"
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

func TestANewLeaderKnowsWhatAnAbsentNodeKeeps(t *testing.T) {
	l := newTestLeader(t)
	l.join("former", 7)
	tell := func(folders ...string) {
		l.view.NoteKept(&pb.DeletionRequest{Name: "former", Disk: 7, SetAside: folders, Complete: true})
	}
	risksUnderNextLeader := func() string {
		for range 2 {
			for _, command := range l.view.ReviewKept() {
				l.apply(command)
			}
			l.view = health.New(l.catalog, time.Now())
			l.catalog.Watch(l.view)
		}
		risks, err := l.risksWithout("former")
		if err != nil {
			t.Fatal(err)
		}
		return strings.Join(risks, " ")
	}
	tell("/data/unused")
	for range 2 {
		if risks := risksUnderNextLeader(); !strings.Contains(risks, "/data/unused") {
			t.Errorf("the risks are %q", risks)
		}
		l.join("former", 7)
	}
	if tell(); risksUnderNextLeader() != "" {
		t.Error("the record outlasts the folder")
	}
}

func TestADropIsAdvisedOnlyAfterMountingTheVolumes(t *testing.T) {
	l := newTestLeader(t)
	note := l.view.Note(l.loseMembers(3))
	if before, _, found := strings.Cut(note, "drop"); !found || !strings.Contains(before, "may only be unmounted") {
		t.Error(note)
	}
}

func TestARecoveryWaitsUntilEachLiveNodeHasSaidWhatItKeeps(t *testing.T) {
	l := newTestLeader(t)
	l.apply(&pb.Command{Kind: &pb.Command_UseVersion{UseVersion: 5}})
	l.join("former", 7)
	l.hear(l.loseMembers(2), 0, wholeCopy())
	for _, complete := range []bool{false, true} {
		for _, n := range l.view.Nodes() {
			l.view.NoteKept(&pb.DeletionRequest{Name: n.Name, Disk: n.Disk, Complete: complete || n.Name != "former"})
		}
		plan, _, err := planSalvage(l.view, &api.RecoverRequest{AllShards: true, DryRun: true})
		if reported, _ := l.lastCopiesReported(); err != nil || reported != complete || strings.Contains(plan.Risks[0], "former") == complete {
			t.Errorf("its list is complete: %t; the recovery goes on: %t; the plan is %v (%v)", complete, reported, plan, err)
		}
	}
	if l.view.Connect("former"); l.view.HasToldKept("former") {
		t.Error("its list counts in its next session")
	}
}

func TestNodesAreToldOfARecoveryLongAfterIt(t *testing.T) {
	l := newTestLeader(t) // whose upgrade is not finished
	l.hear(l.loseMembers(2), 0, wholeCopy())
	l.salvageAll()
	s := l.shards()[0]
	l.settle()
	if got := l.view.Spare(&pb.HeldKeys{Keys: pb.SpanOf(s.Span())}); got.RecoveredGen != s.Gen || l.view.RecoveredGen() != s.Gen {
		t.Errorf("after a recovery at gen %d, the answer is %v", s.Gen, got)
	}
}

func TestAHalfThatMustWaitKeepsTheOtherOutOfARecoverysPlan(t *testing.T) {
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
	plan, commands, err := planSalvage(l.view, &api.RecoverRequest{AllShards: true})
	if err != nil || len(plan.Shards)+len(commands) > 0 || !slices.Equal(plan.ShardsLeft, []uint64{left.Id, right.Id}) || !strings.Contains(plan.Risks[0], "with former running") {
		t.Errorf("the plan is %v (%v)", plan, err)
	}
}

func TestEveryPartOfAKeptCopyCountsForItsAge(t *testing.T) {
	for _, later := range []string{"x", "y"} {
		l := newTestLeader(t)
		span := l.shards()[0].Span()
		cut := append(slices.Clone(span.Start), 'm')
		for i, node := range []string{"x", "y"} {
			parts := []*pb.KeptCopy{{Keys: pb.SpanOf(keys.Span{Start: span.Start, End: cut})}, {Keys: pb.SpanOf(keys.Span{Start: cut, End: span.End})}}
			if l.join(node, uint64(7+i)); node == later {
				parts[1].LogIndex = 9
			}
			l.view.NoteKept(&pb.DeletionRequest{Name: node, Disk: uint64(7 + i), Kept: parts})
		}
		if got := l.view.KeptCopy(l.loseMembers(3)); got != later {
			t.Errorf("it goes on from %q, though %s has a later right half", got, later)
		}
	}
}

func TestAnUnreadableDiskWaitsOnlyForShardsThatItCouldHelp(t *testing.T) {
	l := newTestLeader(t)
	l.join("witness", 7)
	l.join("stranger", 8)
	members := l.shards()[0].Replicas
	for _, r := range members {
		l.view.Take(r.Node, &pb.Report{Witnesses: []string{"witness"}})
		l.view.Disconnect(r.Node)
	}
	needed := func(disk uint64) bool {
		defer l.lockClassified()()
		return l.view.MayNeedDisk(disk)
	}
	if !needed(members[0].Disk) || !needed(7) || needed(8) {
		t.Errorf("a shard that is down needs its member: %t, a witness: %t, another node: %t", needed(members[0].Disk), needed(7), needed(8))
	}
	if l.loseMembers(2); !needed(8) {
		t.Error("a lost shard does without a disk that may keep a copy")
	}
}
