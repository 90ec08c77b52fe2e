package whole_test

import (
	"context"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/lab/emulator"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/internal/lab/rig"
	"github.com/longshore-db/longshore/internal/storage/repository"
	"github.com/longshore-db/longshore/test/whole"
)

// A fold comes round every 60 points, so the second fifth of the points is the first that is steady.
func TestAStandbysCostsStayFlat(t *testing.T) {
	points, _ := strconv.ParseInt(os.Getenv("LONGSHORE_POINTS"), 10, 64)
	points = max(points, 5*60)
	whole.Run(t, func(w *whole.World) {
		s, c := newStanding(w, 3, gen.Config{Tables: 4, Files: 24, Bytes: 12 << 20, Seed: 1, UniformTables: true}, "5s"), w.NewCluster("new", 3)
		c.Run("restore", s.url, "--follow", "--id", "standby", "--shard-size", "1MiB")
		scribes, want := []*scribe{s.newScribe(0), s.newScribe(1), s.newScribe(2), s.newScribe(3)}, contents{}
		var fifths []work
		for range 5 {
			traffic, store, end, cost := w.Network.Traffic(), w.Store.Stats(), s.job().Points+points/5, work{}
			for looks := 0.0; s.job().Points < end; {
				for i := range 20 {
					scribes[i%4].scatter()
				}
				for range 5 { // one look would always meet a point at the same age
					behind := time.Since(time.UnixMilli(standbyOf(c).AsOfUnixMs))
					if behind > 15*time.Second && len(fifths) > 0 {
						w.Errorf("the standby is %v behind", behind)
					}
					cost["most seconds behind"] = max(cost["most seconds behind"], behind.Seconds())
					looks++
					cost["mean seconds behind"] += (behind.Seconds() - cost["mean seconds behind"]) / looks
					time.Sleep(time.Second)
				}
			}
			cost["messages"], cost["store requests"] = float64(w.Network.Traffic().Messages-traffic.Messages), float64(w.Store.Stats().Requests-store.Requests)
			cost["network bytes"], cost["store bytes"] = float64(w.Network.Traffic().Bytes-traffic.Bytes), float64(w.Store.Stats().Bytes-store.Bytes)
			cost["goroutines"], cost["heap bytes"] = float64(runtime.NumGoroutine()), heapBesideDisks()
			fifths = append(fifths, cost)
			w.Logf("%v", cost)
		}
		for name, early := range fifths[1] {
			if late := fifths[4][name]; late > 1.25*early {
				w.Errorf("%s: %.0f in the second fifth, and %.0f in the last", name, early, late)
			}
		}
		for _, scribe := range scribes {
			want[scribe.name] = scribe.pairs
			scribe.client.Close()
		}
		s.Run("freeze")
		s.Run("backup", "--repo", s.url)
		c.Run("job", "promote", "standby")
		holds(c, "", want)
	})
}

// heapBesideDisks estimates the live heap, without the machines' disks, and the coordinators' caches of log records and reports, which have their own bounds.
func heapBesideDisks() (bytes float64) {
	runtime.GC()
	runtime.GC()
	records := make([]runtime.MemProfileRecord, 1<<16)
	count, _ := runtime.MemProfile(records, false)
	for _, r := range records[:count] {
		in := func(name string) bool {
			return slices.ContainsFunc(r.Stack(), func(pc uintptr) bool { return strings.Contains(runtime.FuncForPC(pc).Name(), name) })
		}
		if !in("memdisk") && !in("reportPool") && (!in("keptlog.(*State).Apply") || in("/catalog.")) {
			size := float64(r.InUseBytes()) / float64(r.InUseObjects())
			bytes += float64(r.InUseBytes()) / -math.Expm1(-size/float64(runtime.MemProfileRate))
		}
	}
	return bytes
}

// The standby's shards split and merge, and points keep changing them, while faults strike it. The read-back must raise no false
// alarm, and must find a stray pair.
func TestTheRollingReadBackUnderFaults(t *testing.T) {
	whole.RunSeeds(t, 1, func(w *whole.World) {
		s, c := newStanding(w, 3, gen.Config{Tables: 2, Files: 8, Bytes: 6 << 20, Seed: w.Seed, UniformTables: true}, "20s"), w.NewCluster("new", 3+w.Random.IntN(3))
		c.Run("restore", s.url, "--follow", "--id", "standby", "--shard-size", "1MiB")
		scribes, want := []*scribe{s.newScribe(0), s.newScribe(1)}, contents{}
		ctx, stop := context.WithCancel(w.Context())
		var writing sync.WaitGroup
		for i, scribe := range scribes {
			writing.Go(func() { scribe.run(ctx, i == 0) })
		}
		defer writing.Wait()
		defer stop()
		faultsUntil := func(done func(*api.Following) bool) (f *api.Following) {
			for began := time.Now(); f == nil || !done(f); f = standbyOf(c).Following {
				if time.Since(began) > 30*time.Minute {
					w.Fatalf("the standby is %v", standbyOf(c))
				}
				c.Inflict(40*time.Second, whole.Faults...)
				time.Sleep(30 * time.Second)
			}
			return f
		}
		if f := faultsUntil(func(f *api.Following) bool { return f.ReadBacks > 0 }); f.Flaws > 0 {
			w.Fatalf("the read-back finds %d flaws in sound tables", f.Flaws)
		}
		stop()
		writing.Wait()
		s.Run("freeze")
		newest := jobOf(w, s.Run("backup", "--repo", s.url, "--json")).Point
		awaitJob(c, func(job shownJob) bool { return job.Point >= newest })
		c.Within(5*time.Minute, func() error {
			nodes, err := c.Admin.ListNodes(w.Context(), &api.ListNodesRequest{})
			if err == nil && !writeAsPatch(c, tableIDs(c)[scribes[1].name], nodes.Revision, "stray", "pair") {
				err = fmt.Errorf("the stray pair cannot be written")
			}
			return err
		})
		faultsUntil(func(f *api.Following) bool { return f.Flaws > 0 })
		for _, scribe := range scribes {
			want[scribe.name] = scribe.pairs
			scribe.client.Close()
		}
		c.Within(10*time.Minute, func() error { return c.Start("job", "promote", "standby").Err() })
		holds(c, "", want)
	})
}

// Machines fail in each phase of a point, and just before one. They stay away for 40 s.
func TestTheNewestPointStaysFreshThroughRestarts(t *testing.T) {
	whole.RunSeeds(t, 1, func(w *whole.World) {
		s := newStanding(w, 6, gen.Config{Tables: 4, Files: 24, Bytes: 12 << 20, Seed: 1, UniformTables: true}, "1m")
		scribes := []*scribe{s.newScribe(0), s.newScribe(1), s.newScribe(2), s.newScribe(3)}
		end := []func(*whole.Machine){(*whole.Machine).Kill, (*whole.Machine).CutPower}[w.Seed%2]
		shardIDs := func() (ids []uint64) {
			s.Within(time.Minute, func() error {
				shape, err := rig.ShapeOf(w.Context(), s.Admin)
				ids = nil
				for _, shard := range shape.Shards {
					ids = append(ids, shard.Id)
				}
				return err
			})
			return ids
		}
		shards := shardIDs()
		for i := range 12 {
			for n := range 40 {
				scribes[n%4].scatter()
			}
			machines, phase := []whole.Machines{s.Nodes()[i%6:][:1], s.Zone(2), {s.Leader()}}[i%3], []string{"wait", "cut", "copy", "commit"}[i/3]
			time.Sleep(time.Until(time.Now().Add(time.Second).Truncate(time.Minute).Add(time.Minute - 100*time.Millisecond)))
			before := s.job()
			for job := before; job.Phase != phase && job.Points == before.Points; job = s.job() {
				time.Sleep(time.Millisecond)
			}
			machines.Each(end)
			back := time.AfterFunc(40*time.Second, func() { machines.Each((*whole.Machine).Start) })
			defer back.Stop()
			for last, until := before, time.Now().Add(100*time.Second); time.Now().Before(until); time.Sleep(time.Second) {
				job := s.job()
				if age := time.Since(time.UnixMilli(last.AsOfUnixMs)); age > 90*time.Second {
					w.Fatalf("after %v has failed in the phase %s, the newest point is %v old", machines, phase, age)
				}
				if job.Points > last.Points && job.ShardsCompared > 0 {
					was := shards
					shards = shardIDs()
					// Both halves of a split are rightly compared, and so is a shard that has absorbed another.
					if job.ShardsCompared > 2*countLacking(shards, was)+countLacking(was, shards) {
						w.Fatalf("after %v has failed in the phase %s, a point has compared %d shards", machines, phase, job.ShardsCompared)
					}
				}
				last = job
			}
		}
		for _, scribe := range scribes {
			scribe.client.Close()
		}
	})
}

// countLacking returns how many of the ids the others lack.
func countLacking(ids, others []uint64) int64 {
	return int64(len(slices.DeleteFunc(slices.Clone(ids), func(id uint64) bool { return slices.Contains(others, id) })))
}

// A hold that is left would keep its point from every prune.
func TestAStandingBackupReleasesItsHoldOnceTheStoreAllowsThat(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s := newStanding(w, 3, gen.Config{Tables: 1, Files: 1, Bytes: 1 << 10, Seed: 1}, "10s")
		roots := func() int {
			names, err := os.ReadDir(filepath.Join(s.dir, "points"))
			w.Must(err)
			return len(names)
		}
		for before := roots(); roots() == before; {
			time.Sleep(200 * time.Microsecond)
		}
		w.Store.SetFaults(emulator.Faults{Match: "holds", Denied: true})
		time.Sleep(5 * time.Second)
		w.Store.SetFaults(emulator.Faults{})
		s.nextPoint()
		time.Sleep(time.Second)
		if holds, err := repository.Holds(w.Context(), s.folder); err != nil || len(holds) > 0 {
			w.Errorf("between points, the holds are %v: %v", holds, err)
		}
	})
}
