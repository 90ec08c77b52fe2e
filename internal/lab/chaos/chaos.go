// Package chaos runs seeded fault tests on clusters of real processes.
//
// A run starts a cluster, lets package workload restore into it and use it, inflicts the faults that
// the seed schedules, heals them, and has package history check what the clients saw. The seed fixes
// the cluster, the data, the requests and the faults, but not how they interleave.
package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"time"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/lab/chaos/history"
	"github.com/longshore-db/longshore/internal/lab/chaos/races"
	"github.com/longshore-db/longshore/internal/lab/chaos/undo"
	"github.com/longshore-db/longshore/internal/lab/chaos/workload"
)

// DefaultDuration is how long the faults of a run last, at least.
const DefaultDuration = 12 * time.Second

// AnyReadyCopies is the value of Options.ReadyCopies that leaves the choice to the seed.
const AnyReadyCopies = math.MaxUint32

// Options describes a run.
type Options struct {
	Seed     uint64
	Duration time.Duration // of the faults
	Scale    int64         // multiplies the size of the main restore
	// Dir is where the run makes its folder. The default is the temporary folder.
	Dir string
	// Keep leaves the folder behind even if the run passes.
	Keep bool
	// Faults, if not empty, are the only kinds of fault, from FaultKinds.
	Faults []string
	// Plain leaves out the extras that a seed may choose, such as tiny files and a slow link.
	Plain bool
	// Trial is one of Trials, or AnyTrial. Anything else is none.
	Trial string
	// Large adds restores of files and shards so large that the loader treats them differently.
	Large bool
	// ReadyCopies is that of every restore: zero for the cluster's default, or AnyReadyCopies.
	ReadyCopies uint32
	// Commands races operators' commands against each other, instead of the usual workload and faults.
	Commands bool
	// Switch moves clients to a standby, with faults in both clusters, instead of the usual workload.
	Switch bool
	// Rollback rolls a tenant back in place again and again, instead of the usual workload.
	Rollback bool
	// Binary is the longshore program to test. The default is this executable.
	Binary string
	// Cluster is the folder of a running cluster, whose faults someone else injects. Its backups go
	// under the URL Store. Started, if set, is called when the faults should begin.
	Cluster, Store string
	Started        func()
}

// FaultKinds returns the names of the kinds of fault.
func FaultKinds() (names []string) {
	for _, k := range slices.Compact(slices.Concat(kinds, extraKinds, trialKinds)) {
		names = append(names, string(k))
	}
	return names
}

// Result is what a run found.
type Result struct {
	Seed    uint64  `json:"seed"`
	Passed  bool    `json:"passed"`
	Seconds float64 `json:"seconds"`
	Trial   string  `json:"trial,omitempty"`
	Move    string  `json:"move,omitempty"` // its kind, in a switch
	// ReadyCopies is zero for the cluster's default.
	ReadyCopies uint32 `json:"ready_copies,omitempty"`
	history.Tally
	Peaks
	workload.Paths
	LargePaths
	Commands   *races.Tally        `json:"commands,omitempty"`
	Rollbacks  *undo.Tally         `json:"rollbacks,omitempty"`
	Violations []history.Violation `json:"violations"`
	// Dir holds the history and the logs, if they were kept.
	Dir string `json:"dir,omitempty"`
}

// Run runs one seed. An error means that the run was interrupted or its record could not be kept.
func Run(ctx context.Context, o Options) (Result, error) {
	o.Duration = cmp.Or(o.Duration, DefaultDuration)
	dir, err := os.MkdirTemp(o.Dir, fmt.Sprintf("longshore-chaos-%d-", o.Seed))
	if err == nil {
		dir, err = filepath.Abs(dir)
	}
	if err != nil {
		return Result{}, err
	}
	if o.Commands {
		return raceCommands(ctx, o, dir)
	}
	if o.Switch {
		return switchClusters(ctx, o, dir)
	}
	if o.Rollback {
		return rollBackAmidFaults(ctx, o, dir)
	}
	record := workload.NewRecorder()
	record.Addf(history.Note, "seed %d, time 0 is %s", o.Seed, record.Began.Format(time.RFC3339Nano))
	config := workload.Config{Seed: o.Seed, Duration: o.Duration, Scale: o.Scale, Large: o.Large, ReadyCopies: o.readyCopies(), Record: record}
	var paths workload.Paths
	r := Result{ReadyCopies: config.ReadyCopies}
	if config.Paths = &paths; o.Cluster != "" {
		err = runExternal(ctx, o, config)
	} else {
		err = runLocal(ctx, o, config, dir, &r)
	}
	if ctx.Err() != nil {
		return Result{}, errors.Join(ctx.Err(), os.RemoveAll(dir))
	}
	if err != nil {
		record.Addf(history.Failed, "%v", err)
	}
	events := record.Events()
	r.Seed, r.Tally, r.Paths, r.Violations = o.Seed, history.Count(events), paths, history.Check(events)
	if len(r.Violations) == 0 {
		r.Violations = append([]history.Violation{}, r.Shortfalls()...)
	}
	if r.Passed, r.Seconds = len(r.Violations) == 0, record.Now().Seconds(); r.Passed && !o.Keep {
		return r, os.RemoveAll(dir)
	}
	r.Dir = dir
	return r, keep(dir, events)
}

// readyCopies gives half of the seeds the default, and a quarter each 1 and 3.
func (o Options) readyCopies() uint32 {
	if o.ReadyCopies != AnyReadyCopies {
		return o.ReadyCopies
	}
	return []uint32{0, 0, 1, 3}[rand.New(rand.NewPCG(o.Seed, 24)).IntN(4)]
}

func (o Options) extras(nodes int) extras {
	if o.Plain {
		return extras{}
	}
	return newExtras(o.Seed, nodes)
}

func runExternal(ctx context.Context, o Options, config workload.Config) error {
	config.Cluster, config.Store, config.LocalStore = o.Cluster, o.Store, o.Store
	e := o.extras(0)
	config.Tiny, config.First, config.Grouped = e.Tiny, e.First, e.Grouped
	w, err := workload.Prepare(ctx, config)
	if err != nil {
		return err
	}
	defer w.Close()
	w.Start(ctx)
	config.Record.Addf(history.Fault, "someone else's, for %v", o.Duration)
	if o.Started != nil {
		o.Started()
	}
	parallel.Sleep(ctx, o.Duration)
	w.Finish(ctx, nil)
	return nil
}

// runLocal fills in the parts of r that the history does not give.
func runLocal(ctx context.Context, o Options, config workload.Config, dir string, r *Result) (err error) {
	var only []kind
	for _, name := range o.Faults {
		only = append(only, kind(name))
	}
	t := o.trial()
	s := t.adapt(newSchedule(o.Seed, o.Duration, only), o.Seed)
	if !o.Plain && len(only) == 0 {
		s = withExtraFaults(s, o.Seed)
	}
	r.Trial, config.Grow, config.SlowFailover, config.LateBytes = t.name, t.grow, t.slowFailover, t.lateBytes
	c, err := startCluster(ctx, dir, o.Binary, s.nodes, t.storeLinked, o.Seed)
	if err != nil {
		return fmt.Errorf("start the cluster: %w", err)
	}
	defer func() { err = errors.Join(err, c.close()) }()
	config.Cluster, config.Store, config.LocalStore, config.Duration = c.Dir(), c.storeURL, "file://"+c.storeDir, s.length
	e := o.extras(s.nodes)
	config.Tiny, config.First, config.Grouped = e.Tiny, e.First, e.Grouped
	config.Unlimited = e.SlowLink // under a rate limit, no node counts as slow
	w, err := workload.Prepare(ctx, config)
	if err != nil {
		return err
	}
	defer w.Close()

	n := &nemesis{
		cluster: c, schedule: s, extras: e, trial: t, admin: w.Admin, record: config.Record, seed: o.Seed, readyCopies: config.ReadyCopies,
		members: c.started, gone: map[string]bool{}, held: map[string]bool{}, cuts: map[*fault][]link{},
	}
	running, stop := context.WithCancel(ctx)
	var watchers sync.WaitGroup
	watchers.Go(func() {
		n.watch(running)
		stop()
	})
	n.mostFill.Store(clientFill)
	watchers.Go(func() { r.Peaks = n.watchResources(running, memoryLimit(o.Binary)) })
	c.store.SetCaps(w.StoreRate(), 0)
	endExtras := n.hinder(w.NodesRate())
	w.Start(running)
	if s.add {
		w.Go(running, "adding a node", func(ctx context.Context, random *rand.Rand) error { return n.addNode(ctx, random, w) })
	}
	if s.drain {
		w.Go(running, "removing a node", n.removeNode)
	}
	if s.lose {
		w.Go(running, "giving up a node", n.loseNode)
	}
	alone := n.startTrial(running, o.Seed, w)
	n.run(running, n.inflict)
	endExtras()
	c.store.SetCaps(0, 0)
	if w.Finish(running, alone) && t.last != nil {
		err = t.last(n, running, w)
	}
	stop()
	watchers.Wait()
	r.LargePaths = c.largePaths()
	n.noticeDamage()
	return err
}

// keep writes a run's history, and removes what is large and says little.
func keep(dir string, events []history.Event) error {
	err := workload.Save(dir, events)
	copies, _ := filepath.Glob(filepath.Join(dir, "cluster", "*-[0-9].[di]*")) // .durable and .image
	for _, path := range append(copies, filepath.Join(dir, "store"), filepath.Join(dir, "network")) {
		err = errors.Join(err, os.RemoveAll(path))
	}
	return err
}

var crashLine = regexp.MustCompile(`(?m)^(panic|fatal error|WARNING: DATA RACE|longshore|Error).*$`)

// lastWords returns what a log says about why its process ended.
func lastWords(path string) string {
	log, _ := os.ReadFile(path)
	if found := crashLine.FindAll(log, -1); len(found) > 0 {
		return string(found[len(found)-1])
	}
	return string(log[max(0, len(log)-300):])
}
