package coordinator

import (
	"slices"
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/coordinator/balance"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/node/shard"
	"github.com/longshore-db/longshore/internal/pb"
)

func (l testLeader) shards() []*pb.Shard { return slices.Collect(l.catalog.ShardsFrom(nil)) }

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
