package coordinator

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/coordinator/keptlog"
	"github.com/longshore-db/longshore/internal/keeper"
	"github.com/longshore-db/longshore/internal/keeper/keeperpb"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/memdisk"
)

var lives = flag.Uint64("lives", 100, "how many clusters' lives to simulate")

// The real log, catalog and rules for hellos go through a cluster's life. It grows from three nodes, which stop, return and lose their disks.
// The coordinators go back to snapshots of any age, and an operator forces recoveries. An answer must never lack an acknowledged change.
//
// Every other life goes past the promises: an operator gives up the nodes that the catalog waits for, and nodes go back with the
// coordinators. Even then no node is admitted whose changes the catalog lacks, and the catalog is silent once it has heard from one.
func TestSimulatedLivesOfACatalog(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := uint64(1); seed <= *lives && !t.Failed(); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				(&life{T: t, Rand: rand.New(rand.NewPCG(seed, 0)), pastPromises: seed%2 == 0}).run()
			})
		})
	}
}

// A life is one simulated cluster. Its steps take turns; package keptlog simulates leaders that overlap.
// Each change registers a node record, whose name stands for the change.
type life struct {
	*testing.T
	*rand.Rand
	pastPromises bool

	world        sync.RWMutex // held by the steps, except in wait; guards processes
	processes    []*simulated // three coordinators, and then the nodes
	longAbsent   string       // a node that runs only just after a rollback, if any
	snapshots    []snapshot
	acknowledged []string
	serial       uint64

	// The present run of the coordinators.
	scratch
	writer *keptlog.Writer // nil unless they lead
	resign context.CancelFunc
	term   uint64
	heard  map[*pb.Hello][]string // the changes that each hello's sender had acted on
}

type simulated struct {
	*keeperpb.Keeper
	fs     *vfs.MemFS
	db     *pebble.DB
	copies *keeper.Store
	down   bool

	// What a node has stored of its last orders.
	cluster, lineage, term, revision uint64
	acted                            []string
}

type snapshot struct {
	scratch
	processes []simulated
}

func (p *simulated) LogDB() *pebble.DB    { return p.db }
func (p *simulated) DiskID() uint64       { return p.Disk }
func (p *simulated) ReadFailed(err error) { panic(err) }

func (l *life) run() {
	l.world.Lock()
	defer l.stepDown()
	for range 6 {
		l.addProcess()
	}
	if l.resign = func() {}; l.IntN(2) == 0 {
		l.stopAndStart()
	}
	for l.restart(newScratch()); l.kept.Begin(l.Context(), l.bestKeepers()) != nil; {
		l.stopAndStart()
	}
	l.lead()
	l.snapshot()
	if l.IntN(2) == 0 {
		l.longAbsent, l.nodes()[2].down = l.nodes()[2].Name, true
	}
	steps := []func(){
		l.change, l.change, l.change, l.greet, l.greet, l.greet, l.appoint, l.stopAndStart, l.stopAndStart,
		l.grow, l.replaceDisk, l.snapshot, l.rollBack, l.rollBack, l.stepDown, l.followAdvice,
	}
	for range 80 {
		steps[l.IntN(len(steps))]()
		l.checkAnswer()
	}
}

func (l *life) nodes() []*simulated { return l.processes[3:] }

func (l *life) addProcess() {
	l.processes = append(l.processes, l.emptyProcess(fmt.Sprint("p", len(l.processes)), len(l.processes) < 3))
}

func (l *life) emptyProcess(name string, coordinator bool) *simulated {
	l.serial++
	k := &keeperpb.Keeper{Name: name, Address: name, Disk: l.serial, Coordinator: coordinator}
	return l.mount(simulated{Keeper: k, fs: vfs.NewCrashableMem()})
}

func (l *life) must(err error) {
	l.Helper()
	if err != nil {
		l.Fatal(err)
	}
}

// mount returns a process on a copy of p's disk.
func (l *life) mount(p simulated) *simulated {
	var err error
	p.fs = memdisk.Clone(p.fs, vfs.CrashCloneCfg{})
	p.db, err = pebble.Open("", &pebble.Options{FS: memdisk.Live(p.fs), MemTableSize: 64 << 10, Logger: quietPebble{pebble.DefaultLogger}})
	l.must(err)
	l.Cleanup(func() { l.must(p.db.Close()) })
	p.copies, err = keeper.Open(&p)
	l.must(err)
	if l.serial++; p.Coordinator {
		p.copies.Run = &keeperpb.Run{Id: l.serial, Lock: p.Name} // even a rollback keeps the lock
	}
	return &p
}

type quietPebble struct{ pebble.Logger }

func (quietPebble) Infof(string, ...any) {}

func (l *life) grow() {
	for range min(1+l.IntN(4), 9-len(l.nodes())) {
		l.addProcess()
	}
}

func (l *life) stopAndStart() {
	share := []float64{0, 0, 0.3, 0.3, 0.5, 1}[l.IntN(6)]
	for _, n := range l.nodes() {
		n.down = l.Float64() < share || n.Name == l.longAbsent
	}
}

func (l *life) replaceDisk() {
	for range 1 + l.IntN(2) {
		i := l.IntN(1 + l.IntN(len(l.nodes()))) // mostly an old one
		l.nodes()[i] = l.emptyProcess(l.nodes()[i].Name, false)
	}
}

func (l *life) copyOf(s scratch) scratch {
	var image bytes.Buffer
	copied := newScratch()
	l.must(errors.Join(s.state.Capture()(&image), copied.state.Load(&image)))
	return copied
}

func (l *life) snapshot() {
	s := snapshot{scratch: l.copyOf(l.scratch)}
	for i, p := range l.processes {
		s.processes = append(s.processes, *p)
		s.processes[i].fs = memdisk.Clone(p.fs, vfs.CrashCloneCfg{})
	}
	l.snapshots = append(l.snapshots, s)
}

// rollBack puts the coordinators on a snapshot. The nodes that were added since may be slow to start, and others may lose their disks.
func (l *life) rollBack() {
	s := l.snapshots[l.IntN(len(l.snapshots))]
	nodesToo, laterOnesDown, losses := l.pastPromises && l.IntN(3) == 0, l.IntN(2) == 0, l.IntN(2)*l.IntN(4)
	for i, p := range l.processes {
		if i >= len(s.processes) {
			p.down = p.down || laterOnesDown
		} else if p.Coordinator || nodesToo {
			l.processes[i] = l.mount(s.processes[i])
		} else if l.IntN(3) < losses && p.Name != l.longAbsent {
			l.processes[i] = l.emptyProcess(p.Name, false)
		} else {
			p.down = false
		}
	}
	if l.restart(l.copyOf(s.scratch)); l.IntN(3) > 0 {
		l.greet()
	}
}

func (l *life) stepDown() {
	l.resign()
	l.writer = nil
	l.wait(func() {})
}

// wait calls into the log, and lets the leader's goroutines run until they are idle.
func (l *life) wait(call func()) {
	l.world.Unlock()
	defer l.world.Lock()
	call()
	time.Sleep(200 * time.Millisecond)
	synctest.Wait()
}

func (l *life) restart(s scratch) {
	l.stepDown()
	l.scratch, l.heard, s.contacts = s, map[*pb.Hello][]string{}, newContacts()
	s.kept = &keptlog.Log{State: s.state, Raft: soleCoordinator{s.state}, Excuses: s.contacts.excuse, Outdated: s.checkNotOutdated}
	s.kept.Reach = func(k *keeperpb.Keeper) keeper.Service { return simulatedLink{l: l, disk: k.Disk} }
}

type soleCoordinator struct{ *keptlog.State }

func (soleCoordinator) Group() uint64 { return 1 }

func (c soleCoordinator) Propose(_ context.Context, command []byte) (any, error) {
	return c.Apply(1, command)
}

// lead reports whether the coordinators lead, after an election if need be.
func (l *life) lead() bool {
	if l.writer != nil && l.writer.Context().Err() == nil {
		return true
	}
	l.stepDown()
	var ctx context.Context
	ctx, l.resign = context.WithCancel(l.Context())
	l.term = l.Uint64() | 1
	if !l.try(func() (err error) { l.writer, err = l.kept.Open(ctx, false); return err }) {
		holders := l.holders()
		l.try(func() error { return l.kept.CatchUp(l.Context(), holders) })
		return false
	}
	head := l.state.Head()
	if head.Lineage == l.catalog.Lineage() {
		return true
	}
	return l.commit(&pb.Command{Kind: &pb.Command_Found{Found: 7}}, beginLineage(l.catalog, head.Lineage, len(head.Ancestors) > 0))
}

// try reports whether a call succeeds soon. Otherwise the leadership ends.
func (l *life) try(call func() error) bool {
	var err error
	defer time.AfterFunc(2*time.Second, l.resign).Stop()
	if l.wait(func() { err = call() }); err != nil {
		l.stepDown()
	}
	return err == nil
}

func (l *life) commit(commands ...*pb.Command) bool {
	entry, err := proto.Marshal(&pb.Batch{Term: l.term, UnixMs: time.Now().UnixMilli(), Commands: commands})
	l.must(err)
	return l.try(func() error { _, err := l.writer.Propose(entry); return err })
}

func (l *life) changes() (names []string) {
	for _, n := range l.catalog.Nodes() {
		names = append(names, n.Name)
	}
	return names
}

func (l *life) lacks(changes []string) bool {
	return slices.ContainsFunc(changes, func(name string) bool { return l.catalog.Node(name) == nil })
}

func (l *life) change() {
	l.serial++
	if l.checkAnswer() && l.commit(&pb.Command{Kind: &pb.Command_Register{Register: &pb.NodeRecord{Name: fmt.Sprint("change ", l.serial)}}}) {
		l.acknowledged = l.changes()
	}
}

// checkAnswer reports whether the catalog answers.
func (l *life) checkAnswer() bool {
	if !l.lead() || !l.try(func() error { return l.writer.Confirm(l.Context()) }) {
		return false
	}
	if !l.pastPromises && l.lacks(l.acknowledged) {
		l.Fatalf("a catalog answered with %q, after %q had been acknowledged", l.changes(), l.acknowledged)
	}
	for _, h := range l.contacts.all() {
		if h.Lineage == l.catalog.Lineage() && l.lacks(l.heard[h]) {
			l.Fatalf("a catalog answered with %q, after a hello from a node that had acted on %q", l.changes(), l.heard[h])
		}
	}
	return true
}

// greet has most running nodes say hello, and gives its orders to each that is admitted.
func (l *life) greet() {
	for _, n := range l.nodes() {
		if n.down || l.IntN(4) == 0 {
			continue
		}
		if h := l.hello(n); l.writer != nil && checkLineage(h, l.catalog) == nil {
			if l.lacks(n.acted) {
				l.Fatalf("a catalog with %q admitted a node that had acted on %q", l.changes(), n.acted)
			}
			c := l.catalog
			n.cluster, n.lineage, n.term, n.revision, n.acted = c.Cluster(), c.Lineage(), c.Term(), c.Revision(), l.changes()
		}
	}
}

func (l *life) hello(n *simulated) *pb.Hello {
	kept, err := n.copies.Describe(l.Context(), &keeperpb.Target{Disk: n.Disk, Lineage: n.lineage})
	l.must(err)
	h := &pb.Hello{
		Name: n.Name, Address: n.Address, Disk: n.Disk, Cluster: n.cluster, Lineage: n.lineage,
		SeenGen: n.revision, HeardTerm: n.term, ActedTerm: n.term, HeardRevision: n.revision, KeptIndex: kept.GetChosen().GetIndex(),
	}
	l.heard[h] = n.acted
	if l.contacts.note(h); l.outdatedBy(h) {
		l.stepDown()
	}
	return h
}

func (l *life) holders() (holders []keptlog.Holder) {
	for _, p := range l.processes {
		if list, err := p.copies.List(l.Context()); err == nil && !p.down {
			holders = append(holders, keptlog.Holder{Keeper: p.Keeper, Copies: list.Copies, Follows: p.lineage})
		}
	}
	return holders
}

func (l *life) bestKeepers() []*keeperpb.Keeper {
	var candidates []keptlog.Candidate
	for _, h := range l.holders() {
		candidates = append(candidates, keptlog.Candidate{Keeper: h.Keeper})
	}
	return keptlog.Choose(l.state.Head().GetKeepers(), candidates)
}

func (l *life) appoint() {
	if l.lead() {
		keepers := l.bestKeepers()
		l.try(func() error { _, err := l.writer.Appoint(keepers, time.Second); return err })
	}
}

// followAdvice acts as the operator of a catalog that lacks keepers.
func (l *life) followAdvice() {
	var lacking *keptlog.Shortfall
	if l.wait(func() { lacking = l.kept.Reachable(l.Context()) }); lacking == nil {
		return
	}
	if l.pastPromises && l.IntN(3) > 0 {
		for _, k := range lacking.Missing {
			l.contacts.giveUp(k.Disk)
		}
		return
	}
	l.force()
}

// force recovers the catalog from the processes that run. The manual asks that the others stay stopped, so here they lose their disks.
func (l *life) force() {
	l.stepDown()
	holders, keepers := l.holders(), l.bestKeepers()
	r, _ := keptlog.PlanRecovery(l.state.Head(), holders, nil)
	if r == nil {
		return // there are several catalogs
	}
	copied := l.scratch
	if !l.try(func() error {
		if r.Source != nil {
			copied = newScratch()
			l.must(keptlog.ReadCopy(l.Context(), copied.state, r, l.kept.Reach))
		}
		return l.kept.Force(l.Context(), r, copied.state, keepers)
	}) {
		return
	}
	l.acknowledged = l.changes()
	for i, p := range l.processes {
		if p.down {
			l.processes[i] = l.emptyProcess(p.Name, false)
		}
	}
	l.lead()
	l.wait(func() { l.kept.CloseAncestors(l.Context(), holders) })
	l.snapshot()
}

// A simulatedLink reaches a disk's keeper while a running process has that disk.
type simulatedLink struct {
	keeper.Service // nil, for List
	l              *life
	disk           uint64
}

func callKeeper[T any](link simulatedLink, call func(*keeper.Store) (*T, error)) (*T, error) {
	link.l.world.RLock()
	defer link.l.world.RUnlock()
	for _, p := range link.l.processes {
		if p.Disk == link.disk && !p.down {
			return call(p.copies)
		}
	}
	return nil, errors.New("no answer")
}

func (k simulatedLink) Describe(ctx context.Context, t *keeperpb.Target) (*keeperpb.Copy, error) {
	return callKeeper(k, func(s *keeper.Store) (*keeperpb.Copy, error) { return s.Describe(ctx, t) })
}

func (k simulatedLink) Promise(ctx context.Context, r *keeperpb.PromiseRequest) (*keeperpb.PromiseReply, error) {
	return callKeeper(k, func(s *keeper.Store) (*keeperpb.PromiseReply, error) { return s.Promise(ctx, r) })
}

func (k simulatedLink) Append(ctx context.Context, r *keeperpb.AppendRequest) (*keeperpb.Copy, error) {
	return callKeeper(k, func(s *keeper.Store) (*keeperpb.Copy, error) { return s.Append(ctx, r) })
}

func (k simulatedLink) Install(ctx context.Context, t *keeperpb.Target, parts keeper.Parts) (*keeperpb.Copy, error) {
	return callKeeper(k, func(s *keeper.Store) (*keeperpb.Copy, error) { return s.Install(ctx, t, parts) })
}

func (k simulatedLink) Fetch(ctx context.Context, r *keeperpb.FetchRequest, yield func(*keeperpb.Part) error) error {
	_, err := callKeeper(k, func(s *keeper.Store) (*keeperpb.FetchRequest, error) { return r, s.Fetch(ctx, r, yield) })
	return err
}
