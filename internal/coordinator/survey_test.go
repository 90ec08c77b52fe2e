package coordinator

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/coordinator/balance"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/node/shard"
	"github.com/longshore-db/longshore/internal/pb"
)

var someRebuild = uint64(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC).UnixMilli())

func (l testLeader) beginSurvey(rebuild, seen uint64) {
	l.apply(&pb.Command{Kind: &pb.Command_BeginSurvey{BeginSurvey: &pb.BeginSurvey{Rebuild: rebuild, SeenGen: seen}}})
}

// survey has one node list copies and the others none, and applies all that follows.
func (l testLeader) survey(copies ...*pb.Copy) {
	for _, n := range l.view.Nodes() {
		l.view.Take(n.Name, &pb.Report{Inventory: &pb.Inventory{Leap: l.view.Leap(), UnknownGrowths: l.view.UnknownGrowths(), Copies: copies}})
		copies = nil
	}
	for commands := balance.Survey(l.view); len(commands) > 0; commands = balance.Survey(l.view) {
		if err := l.try(commands...); err != nil && !errors.Is(err, catalog.ErrStale) {
			l.t.Fatal(err)
		}
	}
}

func (l testLeader) shards() []*pb.Shard { return slices.Collect(l.catalog.ShardsFrom(nil)) }

func leaderOf(s *pb.Shard) *pb.Copy {
	return &pb.Copy{Shard: s.Id, Start: s.Start, End: s.End, Gen: s.Gen, Members: s.Replicas, Leading: true, Published: true}
}

func TestRebuildsFromOneCopyUseNoNumberTwice(t *testing.T) {
	// The second pair comes so soon after a rebuild that the time alone would not be past it.
	for _, earlier := range []uint64{0, someRebuild - 1000} {
		var ids [2][3]uint64
		for i, rebuild := range []uint64{someRebuild, someRebuild + 1000} {
			l := newTestLeader(t)
			l.beginSurvey(earlier, 0)
			before := l.catalog.Revision()
			l.beginSurvey(rebuild, 0)
			if l.catalog.Leap() < before+1<<30 || l.catalog.Leap() >= 1<<53 {
				t.Fatalf("leapt from %d to %d", before, l.catalog.Leap())
			}
			ids[i] = [3]uint64{l.create("new").Id, l.view.Named("new").Id, l.catalog.Revision()}
		}
		for kind, first := range ids[0] {
			if second := ids[1][kind]; second < first+1<<21 {
				t.Errorf("the first rebuild began with %v, and the second with %v", ids[0], ids[1])
			}
		}
	}
}

func TestACatalogLeapsAgainOnlyForANodeThatIsAheadOfIt(t *testing.T) {
	l := newTestLeader(t)
	l.beginSurvey(someRebuild, 0)
	leap := l.catalog.Leap()
	if l.beginSurvey(someRebuild, l.catalog.Revision()); l.catalog.Leap() != leap {
		t.Fatal("it leapt twice for one rebuild")
	}
	if l.beginSurvey(someRebuild, leap+1<<40); l.catalog.Leap() <= leap+1<<40 {
		t.Fatal("it stays behind the node")
	}
}

func TestARebuiltCatalogTellsItsSuccessorFromARebuildThatItMissed(t *testing.T) {
	l := newTestLeader(t)
	l.beginSurvey(someRebuild, 0)
	l.beginSurvey(someRebuild+1, 0)
	if l.beginSurvey(someRebuild+1, l.catalog.Revision()+1); !slices.Equal(l.view.Rebuilds(), []uint64{someRebuild, someRebuild + 1}) {
		t.Fatalf("its rebuilds are %v", l.view.Rebuilds())
	}
	for earlier, replaced := range map[uint64]bool{someRebuild: false, someRebuild + 1: true} {
		if l.view.Predates(&pb.Hello{SeenGen: 1 << 52, EarlierRebuilds: []uint64{earlier}}) != replaced {
			t.Errorf("with a node that has moved on from rebuild %d, it should count as replaced: %t", earlier, replaced)
		}
	}
}

func TestACatalogIsAnOldCopyIfANodeHasSeenALaterRevision(t *testing.T) {
	l := newTestLeader(t)
	now := l.catalog.Revision()
	if l.view.Predates(&pb.Hello{SeenGen: now}) || !l.view.Predates(&pb.Hello{SeenGen: now + 1}) {
		t.Errorf("at revision %d, it misjudges a node that is level with it or one ahead", now)
	}
}

func TestATableIsNotListedAsReadyBeforeARebuiltCatalogHasHeardFromItsShard(t *testing.T) {
	l := newTestLeader(t)
	listed := func() string {
		return (&lister{outages: l.findOutages()}).describe(l.catalog, nil, "first").Table.State
	}
	found := leaderOf(l.shards()[0])
	if l.beginSurvey(someRebuild, 0); listed() != api.TableUnavailable {
		t.Errorf("a table that may have been dropped is %s", listed())
	}
	if l.survey(found); listed() != api.TableReady {
		t.Errorf("once its shard is confirmed, it is %s", listed())
	}
}

func TestWaitersKnowARestoringTableByItsFirstIDAfterEveryRebuild(t *testing.T) {
	l := newTestLeader(t)
	l.planGroup()
	name := groupTables[0]
	first := l.view.Named(name).Id
	for i := range uint64(2) {
		l.beginSurvey(someRebuild+i, 0)
		if listed := l.lister.describe(l.catalog, nil, name); listed.Table.Id == first || listed.FirstId != first {
			t.Errorf("after rebuild %d, table %d is listed as %v", i+1, first, listed)
		}
	}
}

func TestARebuiltCatalogIsAnOldCopyIfANodeHasFollowedItsRebuildFurther(t *testing.T) {
	l := newTestLeader(t)
	l.beginSurvey(someRebuild, 0)
	now := l.catalog.Revision()
	for _, c := range []struct {
		rebuild, seen uint64
		old           bool
	}{{someRebuild, now, false}, {someRebuild, now + 1, true}, {someRebuild - 1, now + 1, false}, {0, now + 1, false}} {
		if l.view.Predates(&pb.Hello{Rebuild: c.rebuild, SeenGen: c.seen}) != c.old {
			t.Errorf("at revision %d: %+v", now, c)
		}
	}
}

func TestASurvivorGetsTheFencesThatItMissed(t *testing.T) {
	l := newTestLeader(t)
	home := l.create("dropped")
	l.create("renamed")
	old := []*pb.TableRecord{l.view.Named("dropped"), l.view.Named("renamed")}
	l.mustChange(drop, "dropped", "")
	l.mustChange(rename, "renamed", "other")
	l.settle()
	survivor := home.Replicas[0]
	for _, r := range home.Replicas[1:] {
		l.join(r.Node, 2)
	}
	l.view.Take(survivor.Node, &pb.Report{Replicas: []*pb.ReplicaReport{{Shard: home.Id, Replica: survivor.Id, State: pb.ReplicaReport_RUNNING, CoversSpan: true}}})
	_, commands, err := planSalvage(l.view, &api.RecoverRequest{AllShards: true})
	if err != nil {
		t.Fatal(err)
	}
	l.apply(commands...)

	state := &shard.State{Span: home.Span()}
	change, err := state.Apply(home.Id, state.Due(l.view.Shard(home.Id)), nil)
	if err != nil {
		t.Fatal(err)
	}
	if !slices.EqualFunc(change.Drop, old[:1], func(s keys.Span, t *pb.TableRecord) bool { return s.Contains(keys.Encode(t.Id, nil)) }) {
		t.Errorf("it drops %x", change.Drop)
	}
	l.create("later")
	for _, table := range append(old, l.view.Named("first"), l.view.Named("other"), l.view.Named("later")) {
		if err := change.State.Admit(keys.Encode(table.Id, nil), table.Version); (err != nil) != slices.Contains(old, table) {
			t.Errorf("table %q at version %d: %v", table.Name, table.Version, err)
		}
	}
}

// halves splits the one shard between the tables "first" and "second".
func (l testLeader) halves() (left, right *pb.Shard) {
	split := &pb.BeginSplit{At: catalog.At(l.create("second")), Key: keys.Encode(l.view.Named("second").Id, nil)}
	l.apply(&pb.Command{Kind: &pb.Command_BeginSplit{BeginSplit: split}})
	l.settle()
	return l.shards()[0], l.shards()[1]
}

// The left shard's log may hold the order to absorb the right one, which only its leader can tell.
func TestAFrozenShardIsNotThawedBeforeItsNeighbourHasALeader(t *testing.T) {
	for _, absorbed := range []bool{false, true} {
		l := newTestLeader(t)
		left, right := l.halves()
		behind, frozen := leaderOf(left), leaderOf(right)
		behind.Leading, frozen.FrozenFor, frozen.Gen = false, left.Id, right.Gen+10
		l.beginSurvey(someRebuild, 0)
		if l.survey(behind, frozen); l.view.Shard(right.Id).Unconfirmed == nil {
			t.Fatal("the frozen shard is confirmed")
		}
		leader, want := leaderOf(left), 2
		if absorbed {
			leader.End, leader.Gen, want = right.End, frozen.Gen+1, 1
		}
		if l.survey(leader, frozen); l.catalog.Surveying() || len(l.shards()) != want {
			t.Errorf("absorbed: %t; the shards are %v", absorbed, l.shards())
		}
	}
}

func TestKeysPastAMissedSplitWaitForTheirCopy(t *testing.T) {
	l := newTestLeader(t)
	whole := l.create("second")
	second := l.view.Named("second").Id
	left, right, lagging, ancient := leaderOf(whole), leaderOf(whole), leaderOf(whole), leaderOf(whole)
	left.End, left.Gen = keys.Encode(second, nil), whole.Gen+20
	right.Shard, right.Start, right.Gen = whole.Id+2, left.End, whole.Gen+10
	lagging.Leading = false
	ancient.Shard, ancient.Start, ancient.Gen = whole.Id+1, left.End, whole.Gen-1
	l.beginSurvey(someRebuild, 0)

	l.survey(lagging, left, ancient)
	if !l.view.AwaitsSurvey(second) || l.view.AwaitsSurvey(l.view.Named("first").Id) || l.view.Shard(ancient.Shard) != nil {
		t.Fatalf("with no copy of the right half, the shards are %v", l.shards())
	}
	if err := l.change(l.request(drop, "second", "")); !errors.Is(err, catalog.ErrBusy) {
		t.Errorf("a drop gave %v", err)
	}
	l.view.Disconnect("node-2")
	rest := l.shards()[1]
	for _, r := range rest.Replicas[:2] {
		l.view.Take(r.Node, &pb.Report{Replicas: []*pb.ReplicaReport{{Shard: rest.Id, Replica: r.Id, State: pb.ReplicaReport_BROKEN}}})
	}
	if balance.Survey(l.view); l.view.Lost(rest) || !strings.Contains(l.view.Note(rest), "may be on node-2") {
		t.Errorf("while a node is away, the right half %s", l.view.Note(rest))
	}

	l.view.Connect("node-2")
	right.Leading = false
	if l.survey(right); len(l.view.Unneeded("node-0")) > 0 {
		t.Error("the right half's copy may be deleted")
	}
	right.Leading = true
	l.survey(right, ancient)
	if l.catalog.Surveying() || l.shards()[1].Id != right.Shard || l.view.Unneeded("node-0")[ancient.Shard] != ancient.Gen {
		t.Errorf("in the end the shards are %v, and %v are unneeded", l.shards(), l.view.Unneeded("node-0"))
	}
}

func TestADropThatOneShardHasSeenReachesTheOthers(t *testing.T) {
	l := newTestLeader(t)
	table := l.view.Named("first").Id
	split := &pb.BeginSplit{At: catalog.At(l.create("second")), Key: keys.Encode(table, []byte("m"))}
	l.apply(&pb.Command{Kind: &pb.Command_BeginSplit{BeginSplit: split}})
	l.settle()
	left, right := leaderOf(l.shards()[0]), leaderOf(l.shards()[1])
	right.Fences = []*pb.Fence{{Table: table, Version: pb.Tombstone}, {Table: table + 1, Version: 3}}
	l.beginSurvey(someRebuild, 0)
	if l.survey(left); !l.view.AwaitsSurvey(table) {
		t.Fatal("the table is served before all its shards are confirmed")
	}
	l.survey(right)
	if l.view.Named("first") != nil || l.view.Named("second").Version != 3 {
		t.Errorf("the tables are %v and %v", l.view.Named("first"), l.view.Named("second"))
	}
	for _, s := range l.shards() {
		if !slices.ContainsFunc(s.Fences, func(f *pb.Fence) bool { return f.Refuses(table, pb.Tombstone-1) }) {
			t.Errorf("no tombstone is ordered in %v", s)
		}
	}
}

// The right half was about to split again when its two disks were lost.
func TestASurvivorThatMissedASplitTakesTheRightHalfBack(t *testing.T) {
	l := newTestLeader(t)
	left, right := l.halves()
	split := &pb.BeginSplit{At: catalog.At(right), Key: append(slices.Clone(right.Start), 'm')}
	l.apply(&pb.Command{Kind: &pb.Command_BeginSplit{BeginSplit: split}})
	survivor := left.Replicas[0]
	for _, r := range left.Replicas[1:] {
		l.join(r.Node, 2)
	}
	l.view.Take(survivor.Node, &pb.Report{Replicas: []*pb.ReplicaReport{
		{Shard: left.Id, Replica: survivor.Id, State: pb.ReplicaReport_RUNNING, CoversSpan: true},
		{Shard: right.Id, Replica: survivor.Id, State: pb.ReplicaReport_RECOVERING, Parent: left.Id},
	}})
	_, commands, err := planSalvage(l.view, &api.RecoverRequest{Shards: []uint64{right.Id}})
	if err != nil {
		t.Fatal(err)
	}
	l.apply(commands...)
	l.view.Take(survivor.Node, &pb.Report{Replicas: []*pb.ReplicaReport{
		{Shard: left.Id, Replica: survivor.Id, State: pb.ReplicaReport_RUNNING, Leading: true, OnlyVoter: true, End: right.End},
	}})
	fit := balance.New().Step(l.view, l.view.Shard(left.Id))
	if fit == nil {
		t.Fatalf("nothing follows for %v", l.shards())
	}
	if l.apply(fit); len(l.shards()) != 1 || string(l.shards()[0].End) != string(right.End) {
		t.Errorf("the shards are %v", l.shards())
	}
}
