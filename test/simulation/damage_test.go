package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/space"
)

// threeNodes returns a world in which a replica can only be replaced on its own node.
func threeNodes(t *testing.T, size int64) *world {
	w := newWorld(t, 1, 3, 1)
	w.sizeDisks(disk{size: 10 * size, trusting: true})
	w.finish(w.submit("a", []int64{size}))
	w.rest()
	return w
}

// damage makes all of a node's replicas unreadable, and returns them.
func (w *world) damage(name string, wholeCopies ...string) map[uint64]*replica {
	damaged := map[uint64]*replica{}
	for id, r := range w.nodes[name].replicas {
		r.damage, damaged[id] = &pb.ReplicaReport{Unreadable: "rot", WholeCopies: wholeCopies}, r
	}
	return damaged
}

// remaining counts the replicas that a node still has.
func (w *world) remaining(name string, replicas map[uint64]*replica) (count int) {
	for id, r := range replicas {
		if w.nodes[name].replicas[id] == r {
			count++
		}
	}
	return count
}

func TestADamagedReplicaStaysUntilItCanBeReplaced(t *testing.T) {
	t.Parallel()
	w := threeNodes(t, 64<<20)
	name := w.names[2]
	damaged := w.damage(name)
	if w.pass(time.Minute, space.Writes); w.remaining(name, damaged) != len(damaged) {
		t.Fatal("a replica was deleted before any other copy was known to be whole")
	}

	fill := func(percent int64) {
		n := w.nodes[name]
		n.disk.foreign += n.disk.size*percent/100 - w.usage(n).Used
		w.step()
	}
	fill(95)
	w.damage(name, w.names[:2]...)
	if w.pass(time.Minute, space.Writes+1); w.remaining(name, damaged) != len(damaged) || len(w.view.Unplaced) != len(damaged) {
		t.Fatalf("with no room to copy them back, %d of %d replicas stayed and %d were reported", w.remaining(name, damaged), len(damaged), len(w.view.Unplaced))
	}
	fill(87)
	w.until("the replicas are replaced", func() bool { return w.remaining(name, damaged) == 0 })
}

// Each new replica is kept out until all of its node's damaged ones have gone.
func TestReplicasThatShareDamageAreAllReplaced(t *testing.T) {
	t.Parallel()
	w := threeNodes(t, 256<<20)
	w.slowCopies = true
	damaged := map[string]map[uint64]*replica{}
	for _, name := range w.names[1:] {
		damaged[name] = w.damage(name)
	}
	if count := len(damaged[w.names[1]]); count <= 8 {
		t.Fatalf("there are only %d shards", count)
	}
	w.pass(time.Minute, space.Writes)
	for id, r := range damaged[w.names[2]] { // the last node is ready first
		if id%2 == 0 {
			r.damage.WholeCopies = w.names[:1]
		}
	}
	speed, steps := w.nodes[w.names[0]].speed, 0
	w.until("every replica is sound", func() bool {
		if steps++; steps == 10 {
			for _, replicas := range damaged {
				for _, r := range replicas {
					r.damage.WholeCopies = w.names[:1]
				}
			}
		}
		for name, replicas := range damaged {
			n, waiting := w.nodes[name], w.remaining(name, replicas) > 0
			if n.speed = speed; waiting {
				n.speed = 0
			}
			for id, r := range n.replicas {
				if r != replicas[id] {
					r.damage = &pb.ReplicaReport{AwaitsNeighbours: waiting}
				}
			}
		}
		w.view.Refresh()
		return w.view.Count(health.IsUnhealthy) == 0
	})
}

func TestADamagedReplicaStaysWhileAnotherMemberLags(t *testing.T) {
	t.Parallel()
	w := threeNodes(t, 64<<20)
	sound, behind, name := w.names[0], w.names[1], w.names[2]
	lagging := &pb.ReplicaReport{Lagging: []string{behind}}
	damaged := w.damage(name)
	w.pass(time.Minute, space.Writes)
	for _, other := range []string{sound, behind} {
		for _, r := range w.nodes[other].replicas {
			r.damage = lagging // only the leader's report counts
		}
	}
	w.damage(name, sound, behind)
	if w.pass(time.Minute, space.Writes); w.remaining(name, damaged) != len(damaged) {
		t.Fatal("a replica was deleted while its shard needed its vote")
	}
	lagging.Lagging = nil
	w.until("the replicas are replaced", func() bool { return w.remaining(name, damaged) == 0 })
}

func TestADamagedReplicaStaysWhileAnotherMemberMayBeStopped(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	w := threeNodes(t, 64<<20)
	sound, maintained, name := w.names[0], w.names[1], w.names[2]
	w.maintain(maintained, 5*time.Minute)
	damaged := w.damage(name, sound, maintained)
	if w.pass(time.Minute, space.Writes); w.remaining(name, damaged) != len(damaged) {
		t.Fatal("a replica was deleted while another member had been called safe to stop")
	}
	w.until("the replicas are replaced", func() bool { return w.remaining(name, damaged) == 0 })
}

func TestMaintenanceDoesNotBlockTheRepairThatItWaitsFor(t *testing.T) {
	t.Parallel()
	w := threeNodes(t, 64<<20)
	sound := w.names[0]
	w.damage(w.names[1], sound)
	w.damage(w.names[2], sound)
	w.maintain(sound, 24*time.Hour)
	w.hear()
	w.until("the node is safe to stop", func() bool {
		shards, _ := w.view.AtRiskWithout(sound, nil)
		w.view.Status(sound).ToldToStay = shards > 0
		return shards == 0
	})
	moves := len(w.history)
	if w.pass(time.Minute, space.Writes); slices.ContainsFunc(w.history[moves:], func(c *pb.Command) bool { return c.GetMove() != nil }) {
		t.Error("a replica was deleted after the node had been called safe to stop")
	}
}
