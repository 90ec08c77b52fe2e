package simulation

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/coordinator/balance"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
)

// churn is how a restore onto nodes of changing speeds went.
type churn struct {
	moved      float64 // the share of all replicas
	floorRatio float64 // its time, over that which the nodes' speeds allowed
	meanWait   float64 // of a table, as a share of its time
	partners   float64 // of the mean node at the end
}

// restoreOnWanderingSpeeds restores onto nodes that load about a shard in a step. Their usual speeds are spread
// evenly over a share of that, and each drifts by a fifth, for about half a minute at a time.
func restoreOnWanderingSpeeds(t testing.TB, nodes, shards int, spread float64) (result churn) {
	const memory = 60.0 // steps
	c, random := newInstantCluster(t, nodes, shards), rand.New(rand.NewPCG(16, 1))
	c.elect()
	c.connect(c.Nodes())
	job, drift, ranks, steps := c.Job(1), make([]float64, nodes), random.Perm(nodes), 0.0
	for ; job.State == pb.JobRecord_RUNNING && result.floorRatio < 2; steps++ {
		for i, rank := range ranks {
			drift[i] += -drift[i]/memory + 0.2*math.Sqrt(2/memory)*random.NormFloat64()
			speed := (1 + spread*(float64(rank)/float64(nodes)-0.5)) * math.Exp(drift[i])
			c.speeds[instantNode(i)] = int64(speed * instantShardSize)
			result.floorRatio += speed / float64(catalog.Copies*shards)
		}
		c.step()
		result.meanWait += 1 - float64(job.TablesDone)/float64(job.Tables)
	}
	result.moved, result.meanWait = float64(job.Moved)/float64(catalog.Copies*shards), result.meanWait/steps
	for _, n := range c.Nodes() {
		result.partners += float64(len(slices.Collect(c.view.Status(n.Name).Partners()))) / float64(nodes)
	}
	return result
}

// The usual speeds alone call for moving a tenth of the replicas.
func TestSpeedsThatWanderMoveLittleWork(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	got := restoreOnWanderingSpeeds(t, 150, 30_000, 0.8)
	if t.Logf("%+v", got); got.moved > 0.13 || got.partners > 64 || got.floorRatio > 1.1 {
		t.Error("too much was moved, or the job was slow")
	}
}

// BenchmarkWanderingSpeeds takes the flags of BenchmarkLeaderAlone.
func BenchmarkWanderingSpeeds(b *testing.B) {
	for b.Loop() {
		b.Logf("%+v", restoreOnWanderingSpeeds(b, *leaderNodes, *leaderShards, 0.8))
	}
}

// A leader that takes seconds for each turn hears some nodes' latest progress, and other nodes' of a while ago.
func TestASlowLeaderBlamesNoNode(t *testing.T) {
	t.Parallel()
	const turn = 6 * time.Second
	c := newInstantCluster(t, 12, 2400)
	c.elect()
	c.connect(c.Nodes())
	setSpeeds := func(shards int64) {
		for _, n := range c.Nodes() {
			c.speeds[n.Name] = shards * instantShardSize
		}
	}
	setSpeeds(1)
	c.pass(5 * time.Second)
	for i := range 8 {
		// All nodes load on during the turn. Of one, the leader first reads only a report from its start.
		late := instantNode(i)
		old := &pb.Report{SessionAgeUs: c.sessionAge(late) + 1}
		c.now = c.now.Add(turn - stepTime)
		c.view.Now = c.now
		c.view.Take(late, old)
		setSpeeds(int64(turn / stepTime))
		c.down[late] = true
		c.step()
		setSpeeds(1)
		c.down[late], c.speeds[late] = false, int64(turn/stepTime+1)*instantShardSize
		c.step()
	}
	if job := c.Job(1); job.Moved > 0 {
		t.Errorf("%d replicas moved", job.Moved)
	}
}

func TestAJobCountsItsMovesByCauseAndCost(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 9, 1)
	job := w.submit("a", slices.Repeat([]int64{100 << 20}, 6))
	w.until("half of the job", func() bool { return job.BytesSealed > job.Bytes/2 })
	want := &api.Moves{Cause: "repair"}
	for id, r := range w.nodes["node-1"].replicas {
		switch want.RepeatedBytes += r.fetched; {
		case w.catalog.Shard(id).State == pb.Shard_SEALED:
			want.Sealed++
		case r.fetched > 0:
			want.Abandoned++
		default:
			want.Reassigned++
		}
	}
	w.stop(w.nodes["node-1"])
	w.finish(job)
	p, sum := w.progress(job), int64(0)
	for _, m := range p.Moves {
		sum += m.Reassigned + m.Abandoned + m.Sealed
	}
	if !slices.ContainsFunc(p.Moves, func(m *api.Moves) bool { return proto.Equal(m, want) }) || sum != p.Moved || want.Abandoned == 0 {
		t.Errorf("%d moves are counted as %v; want %v among them", p.Moved, p.Moves, want)
	}
}

// With 15 replicas of 6 s each, a node that begins a second late seems at first to have half the speed.
func TestNodesThatStartASecondApartKeepTheirWork(t *testing.T) {
	t.Parallel()
	const nodes, stepsPerReplica = 60, 12
	c := newInstantCluster(t, nodes, 5*nodes)
	c.elect()
	c.connect(c.Nodes())
	for step := 0; c.Job(1).State == pb.JobRecord_RUNNING; step++ {
		for i := range nodes {
			if c.speeds[instantNode(i)] = instantShardSize / stepsPerReplica; step < 2+i%4 {
				c.speeds[instantNode(i)] = 1
			}
		}
		c.step()
	}
	if job := c.Job(1); job.Moved > 0 {
		t.Errorf("%d of %d replicas moved: %v", job.Moved, 15*nodes, job.Moves)
	}
}

func TestAFewIdleNodesDoNotBecomeEveryonesPartners(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const nodes = 300
	c := newInstantCluster(t, nodes, 100*nodes)
	c.elect()
	c.connect(c.Nodes())
	for i := range nodes {
		if c.speeds[instantNode(i)] = 4 * instantShardSize; i%50 == 0 {
			c.speeds[instantNode(i)] *= 100
		}
	}
	for job := c.Job(1); job.ShardsSealed < job.Shards; {
		c.step()
	}
	most := 0
	for _, n := range c.Nodes() {
		most = max(most, c.view.PartnerCount(n.Name))
	}
	if moved := c.Job(1).Moved; moved == 0 || most > 2*balance.MaxPartners+1 {
		t.Errorf("after %d moves, a node has %d partners", moved, most)
	}
}
