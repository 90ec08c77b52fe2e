package replication

import (
	"context"
	"fmt"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

// asleep reports whether every replica knows a leader and has no alarm set.
func (c *cluster) asleep() bool {
	for _, p := range c.running() {
		for _, m := range p.started() {
			quiet := false
			m.handle.call(func() {
				r := m.handle.replica
				quiet = r.leader != 0 && r.nextAlarm().IsZero()
			})
			if !quiet {
				return false
			}
		}
	}
	return true
}

func TestGroupsSleepEvenWithAMemberDead(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	for group := range byte(30) {
		c.found(uint64(group+1), keyRange{group, group + 1}, "abcab"[group%3:][:3])
		c.put(group, "first")
	}
	c.eventually("all sleep", c.asleep)
	disk := c.powerOff("a")
	for group := range byte(30) {
		c.put(group, "second")
	}
	c.eventually("all sleep without a", c.asleep)
	c.boot("a", disk)
	for group := range byte(30) {
		c.awaitValue("a", uint64(group+1), group, "second")
	}
	c.eventually("all sleep with a back", func() bool { return c.whole() && c.asleep() })
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func heapBytes() float64 {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

func benchCluster(b *testing.B, hosts int) *cluster {
	return newCluster(b, hosts, realBeat, manual, func(c *cluster) {
		c.syncTime, c.log = 5*time.Millisecond, slog.New(slog.DiscardHandler)
	})
}

func (c *cluster) countLeaders() (leaders int) {
	for _, p := range c.running() {
		for _, m := range p.started() {
			if m.handle.Status().Leading {
				leaders++
			}
		}
	}
	return leaders
}

func (p *process) countReelected() (groups int) {
	for _, m := range p.started() {
		if m.handle.Status().Term > origin.term+1 {
			groups++
		}
	}
	return groups
}

func (c *cluster) idleCPU() float64 {
	const span = 10 * time.Second
	before := cpuTime()
	time.Sleep(span)
	return 100 * float64(cpuTime()-before) / float64(span) / float64(len(c.running()))
}

// BenchmarkManyGroups puts 3,000 replicas on each host, with syncs of 5 ms. Run it with -benchtime 1x.
func BenchmarkManyGroups(b *testing.B) {
	for _, hosts := range []int{3, 25} {
		b.Run(fmt.Sprint(hosts, " hosts"), func(b *testing.B) {
			c, groups := benchCluster(b, hosts), hosts*1000
			awaitLeaders := func(since time.Time) float64 {
				c.eventually("every group has a leader", func() bool {
					time.Sleep(50 * time.Millisecond)
					return c.countLeaders() == groups
				})
				return time.Since(since).Seconds()
			}
			bare, heap := c.idleCPU(), heapBytes()
			began, cpu, syncs := time.Now(), cpuTime(), c.process("a").syncs.Load()
			for group := range groups {
				stride := 1 + group/hosts%(hosts/2)
				c.found(uint64(group+1), keyRange{}, c.nodes[group%hosts]+c.nodes[(group+stride)%hosts]+c.nodes[(group+2*stride)%hosts])
			}
			b.ReportMetric(awaitLeaders(began), "elect-s")
			b.ReportMetric(float64((cpuTime()-cpu).Microseconds())/float64(groups), "elect-cpu-µs/group")
			b.ReportMetric(float64(c.process("a").syncs.Load()-syncs), "syncs/host")
			b.ReportMetric(float64(c.process("a").countReelected()), "reelected/host")
			c.eventually("all sleep", c.asleep)
			b.ReportMetric((heapBytes()-heap)/float64(3*groups), "heap-B/replica")
			sent := c.sent.Load()
			b.ReportMetric(c.idleCPU(), "idle-%core/host")
			b.ReportMetric(bare, "bare-%core/host")
			b.ReportMetric(float64(c.sent.Load()-sent)/10/float64(hosts*(hosts-1)), "idle-B/s/peer")
			began = time.Now()
			c.powerOff("a")
			b.ReportMetric(awaitLeaders(began), "failover-s")
			c.eventually("all sleep", c.asleep)
			b.ReportMetric(c.idleCPU(), "one-dead-%core/host")
		})
	}
}

// BenchmarkOneGroup has 64 clients write to, or read from, one group, with syncs of 5 ms.
func BenchmarkOneGroup(b *testing.B) {
	for name, request := range map[string]func(*Group) error{
		"write": func(g *Group) error {
			_, err := g.Propose(context.Background(), putCommand(1, "value"))
			return err
		},
		"read": func(g *Group) error { return g.Read(context.Background()) },
	} {
		b.Run(name, func(b *testing.B) {
			c := benchCluster(b, 3)
			c.found(1, allKeys, "abc")
			g := c.replica(c.awaitLeader(1, "abc"), 1).handle
			var started atomic.Int64
			var clients sync.WaitGroup
			b.ResetTimer()
			for range 64 {
				clients.Go(func() {
					for started.Add(1) <= int64(b.N) {
						c.check(request(g))
					}
				})
			}
			clients.Wait()
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "ops/s")
		})
	}
}
