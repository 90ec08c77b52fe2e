package e2e

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

// A write that meets a crash has an unknown outcome. In a clean stop, none may fail at all.
func TestARollingRestartFailsNoRequest(t *testing.T) {
	const writers = 16
	o := newOperator(t)
	s := o.generate("b", medium)
	o.up(6, "--zones", "3")
	o.restore(s.url)
	tables, client, cluster := s.names(), o.client(), o.processes()
	o.unevenLoad = true // the tables are used alike, so a shard of many small ones is the busiest

	ctx, stop := context.WithCancel(o.ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	waits := make([][]time.Duration, writers)
	for w := range writers {
		running.Go(func() {
			for i := 0; ctx.Err() == nil; i++ {
				table, key := tables[(w+i)%len(tables)], fmt.Appendf(nil, "%x-%d", i*2654435761%4096, w)
				began, want := time.Now(), fmt.Sprint(i)
				err := client.Put(o.ctx, table, key, []byte(want))
				waits[w] = append(waits[w], time.Since(began))
				if got, readErr := client.Get(o.ctx, table, key); err != nil || readErr != nil || string(got) != want {
					t.Errorf("the put gave %v, and the get %q for %q, with %v", err, got, want, readErr)
				}
				time.Sleep(30*time.Millisecond - time.Since(began))
			}
		})
	}
	for _, p := range cluster.Processes() {
		node := strings.HasPrefix(p.Name, "node")
		if node {
			o.run("node", "maintain", p.Name, "--for", "10m")
		}
		o.must(cluster.Stop(o.ctx, p.Name))
		if node {
			// With two nodes a zone, no other can take its place as a witness.
			o.awaitProblems("node_maintenance", "shard_short_of_copy", "zone_needed").exits(0)
		}
		o.up(6, "--zones", "3")
		if node {
			o.run("node", "maintain", p.Name, "--end")
		}
		o.awaitProblems()
	}
	o.awaitShape()
	stop()
	running.Wait()
	o.unevenLoad = false
	o.awaitProblems()
	all := slices.Sorted(slices.Values(slices.Concat(waits...)))
	t.Logf("%d puts; the median took %s, and the longest %s", len(all), all[len(all)/2], all[len(all)-5:])
}

func TestMaintenanceWaitsUntilANodeIsSafeToStop(t *testing.T) {
	simulate(t, func(o *operator) {
		o.up(3)
		o.run("table", "create", "t")
		o.fail("node", "maintain", "node-9").says("no node")
		o.fail("node", "maintain", "node-1", "--for", "999h").says("drain")
		o.run("node", "maintain", "node-1")
		o.run("nodes").shows("under maintenance")
		second := o.start("node", "maintain", "node-2")
		o.eventually(func() error {
			return unless(strings.Contains(second.stderr.String(), "Do not stop"), "it says %s", &second.stderr)
		})
		o.run("node", "maintain", "node-1", "--end")
		second.exits(0).says("node-1")
	})
}

func TestTwoNodesThatAwaitMaintenanceTakeTurns(t *testing.T) {
	simulate(t, func(o *operator) {
		o.up(3)
		o.run("table", "create", "t")
		o.run("node", "maintain", "node-3")
		waiting := map[string]*command{}
		for _, name := range nodeNames(2) {
			waiting[name] = o.start("node", "maintain", name)
			waiting[name].awaitSaying("Do not stop")
		}
		o.run("node", "maintain", "node-3", "--end")
		first, second := "node-1", "node-2"
		o.eventually(func() error {
			first, second = second, first
			return unless(!waiting[first].running(), "each waits for the other")
		})
		waiting[first].exits(0)
		again := o.start("node", "maintain", second)
		again.awaitSaying("Do not stop")
		o.run("node", "maintain", first, "--end")
		waiting[second].exits(0)
		again.exits(0)
	})
}

func TestRepairKeepsToItsLimit(t *testing.T) {
	simulate(t, func(o *operator) {
		s := o.generate("b", medium)
		o.up(4)
		o.restore(s.url)
		o.run("repair", "limit").shows("no limit")
		o.run("repair", "limit", "1kB/s").shows("1.00 kB/s")
		o.start("repair", "limit", "fast").exits(2)
		o.run("repair", "limit").shows("1.00 kB/s")
		drain := o.start("node", "drain", "node-1")
		// The command says how far it is every few seconds, and without the limit would end sooner than that.
		o.eventually(func() error {
			return unless(strings.Count(drain.stderr.String(), "still holds") >= 2 || !drain.running(), "it says %s", &drain.stderr)
		})
		if !drain.running() {
			o.Fatalf("megabytes moved at 1 kB/s: %s", drain)
		}
		// Table changes do not wait for the copies.
		kept := s.largest()
		for _, name := range s.names() {
			if name != kept {
				o.run("table", "drop", name)
			}
		}
		o.run("table", "rename", kept, "renamed")
		o.fail("get", kept, "key").says("no such table")
		o.run("table", "rename", "renamed", kept)
		o.run("repair", "limit", "0")
		drain.exits(0)
		o.checkData(s.only(kept))
	})
}
