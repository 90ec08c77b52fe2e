package simulation

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/restore"
	"github.com/longshore-db/longshore/internal/pb"
)

// machines describes a restore in two passes onto machines in three zones, whose speeds differ and wander as rented ones do.
type machines struct {
	nodes int
	bytes int64
	// speed is the mean node's bytes a second, on replicas that it does not lead. Those that it leads cost it leadCost times as much.
	speed, leadCost float64
	// The nodes' usual speeds are spread evenly over a share of the mean. Each drifts by another share, for half a minute at a time.
	spread, drift float64
	// lostAt, unless zero, is the share of the job after which one zone loses two nodes for good.
	lostAt float64
	// failoverAt, unless zero, is the share after which there is a new leader.
	failoverAt float64
	// onePass is how many nodes take the store to be the limit, and so load their late replicas in the first pass.
	onePass int
}

// These two are modelled on the runs in journal/scale/real-machines-again.md.
var (
	diskBound      = machines{nodes: 150, bytes: 462e9, speed: 55e6, leadCost: 1, spread: 0.08, drift: 0.06, onePass: 3}
	processorBound = machines{nodes: 150, bytes: 36e12, speed: 760e6, leadCost: 1.77, spread: 0.4, drift: 0.12, lostAt: 0.41, failoverAt: 0.27}
)

// scaled returns the same restore on fewer nodes, with a share of each node's bytes.
func (m machines) scaled(nodes int, share float64) machines {
	m.nodes, m.bytes = nodes, int64(float64(m.bytes)*share*float64(nodes)/float64(m.nodes))
	return m
}

// machinesRun is an instantCluster with a real plan, late replicas, and snapshots that take time.
type machinesRun struct {
	*instantCluster
	machines
	files            []*pb.Totals
	inOnePass        []string
	job              *pb.JobRecord
	fetched, checked map[uint64]int64 // by replica: its bytes, and those on which it has done a leader's work
	owed             map[string]int64 // by node: the work that it must do before it loads on
	repaired         map[string]int64 // by node: the bytes of snapshots that it has received

	// floor is when the nodes had had the time for all the work, if any could have done any of it. Work that was lost counts twice.
	floor, opened, repairedAt, ended float64
	said                             []*api.Job // at each step
	failover                         int        // the new leader's first step
}

func (m machines) run(t testing.TB, seed uint64) *machinesRun {
	w := newWorld(t, seed, m.nodes, 3)
	w.readyCopies, w.fileSize = 2, 32<<20
	for _, n := range w.nodes {
		n.disk.size = 1 << 50
	}
	w.step()
	tables := 10 * m.nodes
	job := w.submit("a", w.heavyTail(tables, 13*m.bytes/int64(tables)))
	c := &instantCluster{Catalog: w.catalog, meter: meter{reads: w.catalog.ShardReads}, t: t, now: w.now, down: map[string]bool{}, speeds: map[string]int64{}}
	r := &machinesRun{instantCluster: c, machines: m, files: w.files, job: job, fetched: map[uint64]int64{}, repaired: map[string]int64{}}
	r.checked, r.owed = map[uint64]int64{}, map[string]int64{}
	c.work, r.inOnePass = r.work, w.names[m.nodes-m.onePass:]
	c.elect()
	c.connect(c.Nodes())

	const memory = 60.0 // steps
	random := rand.New(rand.NewPCG(seed, 1))
	drift, ranks, lost := make([]float64, m.nodes), random.Perm(m.nodes), []*pb.NodeRecord{c.Node("node-1"), c.Node("node-4")}
	work := (catalog.Copies - 1 + m.leadCost) * float64(job.Bytes)
	for job.State == pb.JobRecord_RUNNING {
		for i, name := range w.names {
			drift[i] += -drift[i]/memory + m.drift*math.Sqrt(2/memory)*random.NormFloat64()
			share := (1 + m.spread*(float64(ranks[i])/float64(m.nodes)-0.5)) * math.Exp(drift[i]+m.drift*random.NormFloat64())
			if c.speeds[name] = int64(share * m.speed * stepTime.Seconds()); !c.down[name] {
				work -= float64(c.speeds[name])
			}
		}
		c.step()
		if r.ended += stepTime.Seconds(); work > 0 {
			r.floor = r.ended + stepTime.Seconds()
		} else if r.ended > 3*r.floor {
			t.Fatalf("the job does not end: %v", restore.Progress(c.view, job, restore.Notes{}))
		}
		p := restore.Progress(c.view, job, restore.Notes{})
		r.said = append(r.said, p)
		if p.TablesDone < p.Tables {
			r.opened = r.ended
		}
		if c.down[lost[0].Name] && c.Holding(lost[0].Name).Replicas > 0 {
			r.repairedAt = r.ended
		}
		done := float64(p.BytesDone) / float64(p.Bytes)
		if m.lostAt > 0 && done > m.lostAt {
			m.lostAt, work = 0, work+float64(len(lost))*done*catalog.Copies*float64(job.Bytes)/float64(m.nodes)
			c.stop(lost)
		}
		if m.failoverAt > 0 && done > m.failoverAt {
			m.failoverAt, r.failover = 0, len(r.said)
			c.elect()
			c.connect(c.Nodes())
		}
	}
	return r
}

// moved returns the moves over all replicas, leaving out repair.
func (r *machinesRun) moved() (share float64) {
	for _, m := range r.job.Moves {
		if m.Cause != "repair" {
			share += float64(m.Reassigned+m.Abandoned+m.Sealed) / float64(catalog.Copies*r.job.Shards)
		}
	}
	return share
}

func (r *machinesRun) String() string {
	return fmt.Sprintf("%d shards: of a floor of %.0f s, tables open at %.3f, repair ends at %.3f and the job at %.3f; %.1f%% moved: %v; %v",
		r.job.Shards, r.floor, r.opened/r.floor, r.repairedAt/r.floor, r.ended/r.floor, 100*r.moved(), r.job.Moves, r.job.Outcome.Balance)
}

// work advances a node by one step, and returns its report.
func (r *machinesRun) work(n *pb.NodeRecord) *pb.Report {
	// A snapshot has one connection, and the second pass keeps one request in flight beside it.
	const snapshotShare, besideSnapshot = 0.25, 0.3
	speed, changed := float64(r.speeds[n.Name]), r.changed[n.Name]
	// A replica that has become the leader since it began has yet to pay for that.
	for id := range changed {
		if s := r.Shard(id); s.State == pb.Shard_LOADING && s.Member(s.Leader).Node == n.Name {
			r.owed[n.Name] += int64((r.leadCost - 1) * float64(r.fetched[s.Leader]-r.checked[s.Leader]))
			r.checked[s.Leader] = r.fetched[s.Leader]
		}
	}
	paid := min(r.owed[n.Name], r.speeds[n.Name])
	r.owed[n.Name] -= paid
	budget, receiving := speed-float64(paid), false
	fetch := func(s *pb.Shard, replica *pb.Replica, most, cost float64) int64 {
		gained := min(int64(min(most, budget)/cost), s.StoredBytes-r.fetched[replica.Id])
		r.fetched[replica.Id], budget, changed[s.Id] = r.fetched[replica.Id]+gained, budget-cost*float64(gained), struct{}{}
		if cost > 1 {
			r.checked[replica.Id] += gained
		}
		if replica.Joiner && r.has(s, replica) {
			r.tellMembers(s)
		}
		return gained
	}
	for _, id := range slices.Sorted(maps.Keys(r.Holding(n.Name).Moving)) {
		if s := r.Shard(id); r.awaitsSnapshot(s, s.ReplicaOn(n.Name, n.Disk)) {
			r.repaired[n.Name] += fetch(s, s.ReplicaOn(n.Name, n.Disk), snapshotShare*speed, 1)
			receiving = true
		}
	}
	for task := range r.view.Status(n.Name).Queue(r.job.Number) {
		s, cost := r.Shard(task.Order.Shard), 1.0
		replica := s.ReplicaOn(n.Name, n.Disk)
		if s.State == pb.Shard_LOADING && s.Leader == replica.Id {
			cost = r.leadCost
		}
		if receiving && task.Order.SecondPass() {
			budget = min(budget, besideSnapshot*speed)
		}
		if fetch(s, replica, speed, cost); !r.has(s, replica) {
			break
		}
	}
	limit := pb.JobReport_DISK
	if r.leadCost > 1 {
		limit = pb.JobReport_PROCESSOR
	}
	report := &pb.Report{Jobs: []*pb.JobReport{{Job: r.job.Number, Limit: limit, RepairBytes: r.repaired[n.Name]}}}
	// Telling a new leader of thousands of replicas takes some seconds.
	reportsPerStep := max(50, r.Holding(n.Name).Replicas/8)
	ids := slices.Sorted(maps.Keys(changed))
	rand.New(rand.NewPCG(n.Disk, 0)).Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	for _, id := range ids[:min(len(ids), reportsPerStep)] {
		if s := r.Shard(id); s.ReplicaOn(n.Name, n.Disk) != nil {
			report.Replicas = append(report.Replicas, r.describe(s, s.ReplicaOn(n.Name, n.Disk)))
		}
		delete(changed, id)
	}
	return report
}

func (r *machinesRun) has(s *pb.Shard, replica *pb.Replica) bool {
	return r.fetched[replica.Id] >= s.StoredBytes
}

func (r *machinesRun) awaitsSnapshot(s *pb.Shard, replica *pb.Replica) bool {
	return replica.Joiner && !replica.Late && !r.has(s, replica)
}

func (r *machinesRun) describe(s *pb.Shard, replica *pb.Replica) *pb.ReplicaReport {
	said := &pb.ReplicaReport{Shard: s.Id, Replica: replica.Id}
	if s.Loads(replica) {
		said.Epoch, said.Fetched = s.Content.GetEpoch(), r.fetched[replica.Id]
		said.OnePass = replica.Late && slices.Contains(r.inOnePass, replica.Node)
	}
	switch {
	case s.State == pb.Shard_LOADING && r.has(s, replica):
		said.State, said.ReadBack = pb.ReplicaReport_LOADED, &pb.Totals{}
		for _, t := range r.Pending(s) {
			first, count := t.FirstFile, t.Files
			if s.Content.Piece {
				first, count = s.Content.FirstFile, s.Content.Files
			}
			for _, file := range r.files[first : first+count] {
				said.ReadBack.Add(file)
			}
		}
	case s.State == pb.Shard_LOADING:
	case r.awaitsSnapshot(s, replica):
		said.State = pb.ReplicaReport_JOINING
	default:
		said.State, said.Term, said.CoversSpan, said.Unpublished = pb.ReplicaReport_RUNNING, 1, true, !s.Published
		said.Leading, said.Filled = replica == r.leader(s), replica.Late && r.has(s, replica)
		if said.Leading && !slices.ContainsFunc(s.Replicas, func(o *pb.Replica) bool { return o.Joiner && !r.has(s, o) }) {
			said.DoneGen, said.Sizes = s.Gen, &pb.Sizes{Stored: s.StoredBytes, Logical: s.LogicalBytes}
		}
	}
	return said
}

func TestNearlyEqualMachinesMoveLittle(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	r := diskBound.run(t, 1)
	if t.Log(r); r.moved() > 0.07 || r.ended > 1.04*r.floor {
		t.Error("too much was moved, or the job was slow")
	}
}

func TestOtherZonesRelieveTheProcessorsOfOneThatLostNodes(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	m := processorBound.scaled(45, 0.1)
	m.speed /= 3
	r := m.run(t, 1)
	if t.Log(r); r.ended > 1.05*r.floor {
		t.Error("the job was slow")
	}
	if r.repairedAt > 0.66*r.floor {
		t.Error("repair was slow")
	}
}

// A new leader hears of replicas that were loaded long ago, over some seconds.
func TestANewLeaderTakesNoOldWorkForProgress(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	m := processorBound.scaled(12, 0.2)
	m.lostAt, m.failoverAt = 0, 0.4
	r := m.run(t, 1)
	before := r.said[r.failover-1]
	for step, p := range r.said[r.failover:][:30] {
		if left := before.SecondsLeft - float64(step)*stepTime.Seconds(); p.Rate > 1.25*before.Rate || math.Abs(p.SecondsLeft-left) > 0.25*left {
			t.Fatalf("before the failover the job said %v, and %d steps after it %v", before, step, p)
		}
	}
}

// BenchmarkRealMachines takes minutes.
func BenchmarkRealMachines(b *testing.B) {
	for b.Loop() {
		b.Log(diskBound.run(b, 1))
		b.Log(processorBound.run(b, 1))
	}
}
