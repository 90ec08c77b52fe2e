package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/lab/chaos/history"
	"github.com/longshore-db/longshore/internal/lab/chaos/move"
	"github.com/longshore-db/longshore/internal/lab/chaos/workload"
	"github.com/longshore-db/longshore/internal/lab/emulator"
	"github.com/longshore-db/longshore/internal/process/local"
)

// switchClusters is Run for Options.Switch.
func switchClusters(ctx context.Context, o Options, dir string) (Result, error) {
	record := workload.NewRecorder()
	kind := move.KindOf(o.Seed)
	record.Addf(history.Note, "seed %d, %v, time 0 is %s", o.Seed, kind, record.Began.Format(time.RFC3339Nano))
	err := runSwitch(ctx, o, dir, kind, record)
	return conclude(ctx, o, Result{Move: kind.String()}, dir, "switch", record, err, filepath.Join(dir, "old"), filepath.Join(dir, "new"))
}

// conclude completes the result of a run whose clients do their own checks, and which has ended with failure. sites are its clusters' folders.
func conclude(ctx context.Context, o Options, r Result, dir, promise string, record *workload.Recorder, failure error, sites ...string) (_ Result, err error) {
	if ctx.Err() != nil {
		return Result{}, errors.Join(ctx.Err(), os.RemoveAll(dir))
	} else if failure != nil {
		record.Addf(history.Failed, "%v", failure)
	}
	events := record.Events()
	r.Seed, r.Seconds, r.Tally, r.Violations = o.Seed, record.Now().Seconds(), history.Count(events), []history.Violation{}
	for _, e := range events {
		if e.Op == history.Failed {
			r.Violations = append(r.Violations, history.Violation{Promise: promise, Text: e.String()})
		}
	}
	if r.Passed = len(r.Violations) == 0; r.Passed && !o.Keep {
		return r, os.RemoveAll(dir)
	}
	for _, site := range sites {
		err = errors.Join(err, keep(site, nil))
	}
	r.Dir = dir
	return r, errors.Join(err, workload.Save(dir, events))
}

// newNemesis returns one with a seed's faults, and as yet no cluster.
func newNemesis(o Options, seed uint64, record *workload.Recorder) *nemesis {
	var only []kind
	for _, name := range o.Faults {
		only = append(only, kind(name))
	}
	n := &nemesis{schedule: newSchedule(seed, o.Duration, only), record: record, seed: seed, gone: map[string]bool{}, held: map[string]bool{}, cuts: map[*fault][]link{}}
	if len(only) == 0 && !o.Plain {
		n.schedule = withExtraFaults(n.schedule, seed)
	}
	return n
}

// runSwitch gives each cluster its own faults and its own server of one store.
func runSwitch(ctx context.Context, o Options, dir string, k move.Kind, record *workload.Recorder) (err error) {
	var sides []*nemesis
	for i, name := range []string{"old", "new"} {
		seed, folder := 2*o.Seed+uint64(i), filepath.Join(dir, name)
		n := newNemesis(o, seed, record)
		n.site = name + ": "
		if err := errors.Join(os.MkdirAll(filepath.Join(dir, "store"), 0o700), os.Mkdir(folder, 0o700), os.Symlink("../store", filepath.Join(folder, "store"))); err != nil {
			return err
		}
		if n.cluster, err = startCluster(ctx, folder, o.Binary, n.nodes, false, seed); err != nil {
			return fmt.Errorf("start the %s cluster: %w", name, err)
		}
		defer func() { err = errors.Join(err, n.close()) }()
		n.members, sides = n.started, append(sides, n)
	}
	source, standby := sides[0], sides[1]
	m, err := move.Prepare(ctx, move.Config{
		Old: move.Site{Cluster: source.Dir(), Store: source.storeURL}, New: move.Site{Cluster: standby.Dir(), Store: standby.storeURL},
		LocalStore: "file://" + source.storeDir, Seed: o.Seed, Duration: 2 * o.Duration, Record: record,
	})
	if err != nil {
		return err
	}
	defer m.Close()
	defer source.noticeDamage()
	defer standby.noticeDamage()
	if err := moveAmidFaults(ctx, o, m, k, source, standby); err != nil || !k.Back {
		return err
	}
	standby.storeLost.Store(false)
	standby.setStoreFaults(emulator.Faults{})
	if err := m.Reverse(ctx, func() error { return each(source.all(), source.Start) }); err != nil {
		return err
	}
	return moveAmidFaults(ctx, o, m, move.Kind{Planned: true}, standby, source)
}

// moveAmidFaults begins a move in the second half of the faults.
func moveAmidFaults(ctx context.Context, o Options, m *move.Move, k move.Kind, source, standby *nemesis) (err error) {
	admins, record := m.Admins(), m.Record
	m.Start(ctx)
	endSource, endStandby := source.strikeUntil(ctx, admins[0]), standby.strikeUntil(ctx, admins[1])
	defer endSource(0)
	defer endStandby(0)
	parallel.Sleep(ctx, o.Duration/2+upTo(rand.New(rand.NewPCG(o.Seed, 31)), o.Duration/2))
	if k.Calm {
		endStandby(0)
		if err := m.AwaitCalm(ctx); err != nil {
			return err
		}
	}
	if k.Planned {
		err = m.Planned(ctx, k.Calm)
	} else {
		if k.StoreLost {
			record.Addf(history.Fault, "the standby loses the store for good")
			standby.storeLost.Store(true)
			standby.setStoreFaults(emulator.Faults{})
		}
		endSource(0)
		record.Addf(history.Fault, "the source is destroyed")
		if err := each(source.all(), source.Kill); err != nil {
			return err
		}
		err = m.Lost(ctx, k.StoreLost, k.Calm)
	}
	if err != nil {
		return err
	}
	endSource(0)
	endStandby(3 * time.Second)
	parallel.Sleep(ctx, time.Second)
	return m.Finish(ctx)
}

func (n *nemesis) all() []string { return n.matching(func(local.Process) bool { return true }) }

// strikeUntil carries out the schedule and watches for crashes. end waits so long, and then mends the faults that are left.
func (n *nemesis) strikeUntil(ctx context.Context, admin api.AdminClient) (end func(after time.Duration)) {
	n.admin = admin
	striking, stop := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() { n.watch(striking) })
	running.Go(func() {
		for _, r := range n.rounds {
			if striking.Err() == nil {
				n.runRound(striking, r, n.inflict)
			}
		}
	})
	return func(after time.Duration) {
		parallel.Sleep(striking, after)
		stop()
		running.Wait()
	}
}
