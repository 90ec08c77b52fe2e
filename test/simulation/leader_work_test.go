package simulation

import (
	"flag"
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/coordinator/balance"
	"github.com/longshore-db/longshore/internal/coordinator/restore"
	"github.com/longshore-db/longshore/internal/pb"
)

var (
	leaderNodes  = flag.Int("leader-nodes", 150, "nodes in BenchmarkLeaderAlone")
	leaderShards = flag.Int("leader-shards", 140_000, "shards in BenchmarkLeaderAlone")
)

// A cost is what a leader has done while it held its lock.
type cost struct {
	reads, mostReads int64 // of shard records: in all, and in one hold
	cpu, longest     time.Duration
	longestIn        string
}

// A meter adds up a cost.
type meter struct {
	reads func() int64
	cost  cost

	doing     string
	fromReads int64
	fromCPU   time.Duration
}

// threadTime returns the CPU time of the calling thread, which leaves out other programs and background garbage collection.
func threadTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now)
	return time.Duration(now.Nano())
}

// hold does work for which the coordinator holds its lock.
func (m *meter) hold(what string, work func()) {
	m.doing, m.fromReads, m.fromCPU = what, m.reads(), threadTime()
	work()
	m.yield()
}

// yield ends one hold of the lock and begins the next.
func (m *meter) yield() {
	c, reads, cpu := &m.cost, m.reads()-m.fromReads, threadTime()-m.fromCPU
	c.reads, c.mostReads, c.cpu = c.reads+reads, max(c.mostReads, reads), c.cpu+cpu
	if cpu > c.longest {
		c.longest, c.longestIn = cpu, m.doing
	}
	m.fromReads, m.fromCPU = m.fromReads+reads, m.fromCPU+cpu
}

// growth says how the work of a stage may depend on the number of shards.
type growth int

const (
	constant growth = iota
	linear
	// paced work takes a number of turns that grows with the shards. Only each turn is bounded.
	paced
)

type stage struct {
	name   string
	growth growth
	cost
}

// leaderStory takes a leader through a restore, faults and quiet periods, with a call of status in every step.
func leaderStory(c *instantCluster) (stages []stage) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	run := func(name string, growth growth, work func()) {
		c.cost = cost{}
		work()
		stages = append(stages, stage{name, growth, c.cost})
	}
	minute := func() { c.pass(time.Minute) }
	zone := func(name string) []*pb.NodeRecord {
		return slices.DeleteFunc(slices.Clone(c.Nodes()), func(n *pb.NodeRecord) bool { return n.Zone != name })
	}
	c.elect()
	run("a restore", linear, func() { c.connect(c.Nodes()); c.rest() })
	if job := c.Job(1); job.State != pb.JobRecord_SUCCEEDED {
		c.t.Fatalf("the job is %v", job.State)
	}
	run("a quiet minute", constant, minute)
	dead := zone("zone-0")[:2]
	run("two nodes die", linear, func() { c.stop(dead); c.rest() })
	run("their repair", paced, func() { c.pass(balance.AbsenceTimeout); c.rest() })
	if left := len(c.Holding(dead[0].Name).Shards); left > 0 {
		c.t.Fatalf("%d replicas were not replaced", left)
	}
	run("a quiet minute in unequal zones", constant, minute)
	run("a zone leaves", linear, func() { c.stop(zone("zone-1")); c.rest() })
	run("a minute without it", constant, minute)
	run("it returns", linear, func() { c.start(zone("zone-1")); c.rest() })
	run("a coordinator stands by, and leads", linear, c.elect)
	run("it hears from every node", linear, func() { c.connect(c.Nodes()); c.rest() })
	run("a last quiet minute", constant, minute)
	return stages
}

// TestTheLeadersWorkFollowsWhatChanged counts the shard records that a leader reads, at two sizes.
func TestTheLeadersWorkFollowsWhatChanged(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const nodes, few, many = 30, 10_000, 40_000
	small, large := leaderStory(newInstantCluster(t, nodes, few)), leaderStory(newInstantCluster(t, nodes, many))
	for i, s := range large {
		t.Logf("%s: %d reads with %d shards; %d with %d, and up to %d in one hold", s.name, small[i].reads, few, s.reads, many, s.mostReads)
		if s.growth == constant && s.reads > small[i].reads {
			t.Errorf("%s: nothing changes, yet the work grows with the shards", s.name)
		}
		if s.growth == linear && float64(s.reads)/many > 1.2*float64(small[i].reads)/few {
			t.Errorf("%s: the work for each shard grows with their number", s.name)
		}
		if s.mostReads > many/2 {
			t.Errorf("%s: one hold of the lock reads too many shards", s.name)
		}
	}
}

// All shards load at once, and in each of the leader's turns it hears from only one zone.
func TestALeaderThatIsBehindOpensTablesEarlyAndSaysSo(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const shards = 120_000
	c := newInstantCluster(t, 30, shards)
	c.elect()
	c.connect(c.Nodes())
	for _, n := range c.Nodes() {
		c.speeds[n.Name] = shards * instantShardSize
		c.report(n)
	}
	job, looks, turns := c.Job(1), 0, 0
	var during *api.Job
	for ; job.State == pb.JobRecord_RUNNING; turns++ {
		c.now = c.now.Add(stepTime)
		c.view.Now = c.now
		for _, n := range c.Nodes() {
			if n.Zone == fmt.Sprint("zone-", turns%3) {
				c.report(n)
			}
		}
		next := c.decider.Next()
		c.Apply(c.Revision()+1, &pb.Batch{UnixMs: c.now.UnixMilli(), Commands: next.Commands})
		if looks += next.Shards; during == nil && job.ShardsSealed > 3*shards/4 {
			during = restore.Progress(c.view, job, restore.Notes{})
			during.Seconds = float64(turns) * stepTime.Seconds()
		}
	}
	left := float64(turns)*stepTime.Seconds() - during.Seconds
	t.Logf("%.1f looks at each shard; with %.1f s left, the job was %v", float64(looks)/shards, left, during)
	if during.TablesDone < job.Tables/4 || looks > 4*shards {
		t.Error("tables opened late, or the leader looked at a shard for each report")
	}
	if during.Bottleneck != "the leading coordinator is the limit" || during.SecondsLeft < left/3 || during.SecondsLeft > 2*left {
		t.Error("the job's bottleneck or time left was wrong")
	}
}

// BenchmarkLeaderAlone times the same story, with no log and no network. For the largest size that is planned for, run:
//
//	go test ./test/simulation -run '^$' -bench LeaderAlone -v -timeout 1h -leader-nodes 1000 -leader-shards 1100000
func BenchmarkLeaderAlone(b *testing.B) {
	for b.Loop() {
		c := newInstantCluster(b, *leaderNodes, *leaderShards)
		for _, s := range leaderStory(c) {
			b.Logf("%-32s %7.2f CPU s, longest hold %5d ms (%s)", s.name, s.cpu.Seconds(), s.longest.Milliseconds(), s.longestIn)
		}
		var memory runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&memory)
		b.ReportMetric(float64(memory.HeapAlloc)/float64(c.ShardCount()), "live-B/shard")
	}
}
