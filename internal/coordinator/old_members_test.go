package coordinator

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/coordinator/balance"
	"github.com/longshore-db/longshore/internal/pb"
)

// moveOnce orders a replica of the one shard to a fourth node, and returns a leader's copy from before that.
func (l testLeader) moveOnce() (old *pb.Copy) {
	l.join("node-3", 1)
	old = leaderOf(l.shards()[0])
	old.MembersGen = old.Gen
	l.move(old.Members[1], "node-3")
	return old
}

func (l testLeader) checkMembers(want []*pb.Replica, confirmed bool) {
	l.t.Helper()
	if s := l.shards()[0]; !slices.Equal(idsOf(s.Members()...), idsOf(want...)) || (s.Unconfirmed == nil) != confirmed {
		l.t.Fatalf("the shard is %v; want the members %v, and confirmed: %t", s, idsOf(want...), confirmed)
	}
}

func TestARebuiltCatalogKeepsMembersThatAreLaterThanACopys(t *testing.T) {
	for _, missed := range []bool{false, true} {
		l, lost := newTestLeader(t), newTestLeader(t)
		old := lost.moveOnce()
		lost.settle()
		later := leaderOf(lost.shards()[0])
		later.Gen, later.MembersGen, later.Leading = old.Gen, later.Gen, false
		if missed {
			l.join("node-3", 1)
			l.beginSurvey(someRebuild, 0)
			l.survey(later) // whose node then goes away
		} else {
			l = lost
			l.beginSurvey(someRebuild, 0)
		}
		l.beginSurvey(someRebuild+1, 0)

		old.Leading = false
		l.survey(old)
		l.checkMembers(later.Members, false)
		l.view.Disconnect("node-3")
		l.view.Now = l.view.Now.Add(time.Hour)
		old.Leading = true
		l.survey(old)
		l.checkMembers(later.Members, false)
		later.Leading = true
		l.survey(old, later)
		l.checkMembers(later.Members, true)
	}
}

func TestAMoveThatNeverReachedItsGroupIsWithdrawnByARebuild(t *testing.T) {
	l := newTestLeader(t)
	old := l.moveOnce()
	l.beginSurvey(someRebuild, 0)
	l.survey(old)
	l.checkMembers(old.Members, true)
}

func TestAMoveThatNeverReachedItsGroupWaitsForNoNodeOutsideItsRecord(t *testing.T) {
	l := newTestLeader(t)
	old := l.moveOnce()
	l.join("stranger", 1)
	l.beginSurvey(someRebuild, 0)
	l.view.Disconnect("stranger")
	l.view.Now = l.view.Now.Add(time.Hour)
	l.survey(old)
	l.checkMembers(old.Members, true)
}

func TestAFormerMembersCopyIsRecordedOnceEveryLaterOneIsLost(t *testing.T) {
	l := newTestLeader(t)
	old := l.moveOnce()
	old.Leading = false
	l.settle()
	l.beginSurvey(someRebuild, 0)
	later := l.shards()[0].Members()
	for _, r := range later {
		l.survey(old)
		l.checkMembers(later, false)
		l.join(r.Node, 2)
	}
	l.survey(old)
	l.checkMembers(old.Members, false)
}

func TestAnEvenOlderCopyDoesNotHideAFormerMembersLastOne(t *testing.T) {
	l := newTestLeader(t)
	old := l.moveOnce()
	old.Leading = false
	l.settle()
	l.join("stranger", 1)
	l.beginSurvey(someRebuild, 0)
	for _, r := range l.shards()[0].Members() {
		l.join(r.Node, 2)
	}
	older := proto.CloneOf(old)
	older.MembersGen--
	l.surveyOn(map[string]*pb.Copy{old.Members[1].Node: old, "stranger": older})
	l.checkMembers(old.Members, false)
}

// surveyOn is survey with a copy on each of some nodes.
func (l testLeader) surveyOn(copies map[string]*pb.Copy) {
	for _, n := range l.view.Nodes() {
		inventory := &pb.Inventory{Leap: l.view.Leap(), UnknownGrowths: l.view.UnknownGrowths()}
		if found := copies[n.Name]; found != nil {
			inventory.Copies = []*pb.Copy{found}
		}
		l.view.Take(n.Name, &pb.Report{Inventory: inventory})
	}
	l.apply(balance.Survey(l.view)...)
}
