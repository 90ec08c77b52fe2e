package replication

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"time"
)

// A simNode is a machine, which outlives its processes.
type simNode struct {
	name, zone string
	process    *simProcess // nil while the power is off
	disk       simImage    // while the power is off
	images     []simImage  // copies that the disk may be rolled back to
	// old is set from a rollback until every group is whole again.
	old bool
	// absent keeps the power off.
	absent bool
	// crashInResume has the next install that is resumed go wrong too.
	crashInResume bool
	// erased is the members that were on a disk since replaced. A node starts only those of its present disk.
	erased []Member
	skew   time.Duration // of its clock
	lockID string        // "" once the machine has lost power
}

// A simProcess is one run of a Host, and that Host's environment.
type simProcess struct {
	*simNode
	w          *world
	host       *Host
	logs, data *simStore
	off        bool

	rounds []*simRound // spawned and not yet run
	links  []*simLink

	// Faults. A paused process does nothing, and one with a stalled disk runs no rounds.
	paused, stalled      bool
	stalledAt            int64
	postponed            []func()
	clockStopped         bool // it counts no beats, so it never gives up on a peer
	cutFromCatalog, full bool
	damaged              bool // its replicas say that they cannot read all their data
	writesLeft           int  // if above 0, the power goes at that step of a write
	crashInInstall       bool

	spawns                              int // of splits' new groups
	machines                            []*simMachine
	reconciling, reconciled, introduced bool
}

type simRound struct {
	name
	do        func() // nil once it has run
	scheduled bool
}

// powerCut is the panic that stops a process in the middle of a round.
type powerCut struct{}

func (w *world) boot(n *simNode) {
	if n.process != nil || n.absent {
		return
	}
	w.logf("%s boots", n.name)
	p := &simProcess{simNode: n, w: w}
	p.logs, p.data = openStore(n.disk.logs, p.countWrite), openStore(n.disk.data, p.countWrite)
	log := slog.New(slog.DiscardHandler)
	if w.trace != nil {
		log = slog.New(slog.NewTextHandler(w.trace, &slog.HandlerOptions{ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
			if a.Key == slog.TimeKey {
				a.Value = slog.DurationValue(w.clock)
			}
			return a
		}})).With("node", n.name)
	}
	n.lockID = cmp.Or(n.lockID, fmt.Sprint(w.counts.events))
	var err error
	p.host, err = newHost(Config{
		Name: n.name, LockID: n.lockID, Log: log, OnChange: p.changed,
		Full: func() bool { return p.full }, Grows: func(command []byte) bool { return len(command) > 0 && command[0] == simPut },
		SyncData: func() error { p.data.write(true); return nil },
	}, p, p.logs)
	if err != nil {
		w.failf("%s does not start: %v", n.name, err)
	}
	p.host.keptLog, p.host.replaySlice = w.shape.keptLog, w.shape.replaySlice
	if w.cramped {
		p.host.shortfall.Store(1)
	}
	p.host.sleepers.every = cmp.Or(w.sweepEvery, 10)
	if w.shape.fewTurns {
		p.host.turns.limits = [priorities]int{1, 1, 1}
		p.host.sweep.batch = 1
	}
	n.process = p
	p.execute(p.reopenAll)
	p.every(defaultBeat, func() {
		if !p.clockStopped {
			p.host.beat()
		}
		p.reconcile()
		p.restartIfSuperseded()
		p.restartIfNeeded()
	})
	p.every(frameEvery*defaultBeat, p.host.greet)
	p.every(4*defaultBeat, func() {
		if !p.stalled {
			p.host.checkpoint(p.host.checkpoints.take())
		}
	})
}

// crash cuts a node's power.
func (w *world) crash(n *simNode) {
	p := n.process
	if p == nil {
		return
	}
	w.logf("%s crashes", n.name)
	w.counts.crashes++
	n.disk, n.process, n.lockID, p.off = p.image(), nil, "", true
}

func (p *simProcess) image() simImage {
	return simImage{p.logs.afterCrash(p.w), p.data.afterCrash(p.w)}
}

func (p *simProcess) countWrite() {
	if p.writesLeft--; p.writesLeft == 0 {
		panic(powerCut{})
	}
}

// at runs f in the process after d, or when it resumes if it is paused then.
func (p *simProcess) at(d time.Duration, f func()) {
	p.w.at(d, func() {
		switch {
		case p.off:
		case p.paused:
			p.postponed = append(p.postponed, f)
		default:
			p.execute(f)
		}
	})
}

func (p *simProcess) every(period time.Duration, f func()) {
	var repeat func()
	repeat = func() {
		p.at(period, repeat)
		f()
	}
	p.at(p.w.upTo(period), repeat)
}

// execute runs f, and then schedules whatever f has started or queued.
func (p *simProcess) execute(f func()) {
	defer func() {
		failure := recover()
		if failure != nil && failure != (powerCut{}) {
			panic(failure)
		}
		// What was sent or answered before the power went has left the process.
		p.w.clients.collect(p)
		p.sendAll()
		if failure != nil {
			p.w.crash(p.simNode)
			p.w.at(p.w.upTo(2*time.Second), func() { p.w.boot(p.simNode) })
		}
	}()
	f()
	p.scheduleRounds()
}

func (p *simProcess) scheduleRounds() {
	// The host wakes replicas in the order of a map, so that order must not matter.
	p.rounds = slices.DeleteFunc(p.rounds, func(r *simRound) bool { return r.do == nil })
	slices.SortStableFunc(p.rounds, func(a, b *simRound) int {
		return cmp.Or(cmp.Compare(a.group, b.group), cmp.Compare(a.replica, b.replica))
	})
	for _, r := range p.rounds {
		if !r.scheduled && !p.stalled {
			r.scheduled = true
			p.at(p.w.delay(), func() {
				if r.scheduled = false; !p.stalled {
					r.run()
				}
			})
		}
	}
}

func (r *simRound) run() {
	if do := r.do; do != nil {
		r.do = nil
		do()
	}
}

func (p *simProcess) stall() {
	if !p.stalled {
		p.stalled, p.stalledAt = true, p.host.beats.Load()
		p.host.writes.add(p.stalledAt, 1)
	}
}

// mend ends every fault of the process.
func (p *simProcess) mend() {
	if p.stalled {
		p.host.writes.add(p.stalledAt, -1)
	}
	p.paused, p.stalled, p.clockStopped, p.cutFromCatalog, p.full, p.damaged = false, false, false, false, false, false
	for _, f := range p.postponed {
		p.at(p.w.delay(), f)
	}
	p.postponed = nil
}

func (p *simProcess) now() time.Time { return time.Unix(1<<30, 0).Add(p.w.clock + p.skew) }

func (p *simProcess) random() uint64 { return p.w.random.Uint64() }

func (p *simProcess) after(d time.Duration, f func()) func() bool {
	stopped := false
	p.at(d, func() {
		if !stopped {
			f()
		}
	})
	return func() bool {
		stopped = true
		return true
	}
}

func (p *simProcess) spawn(n name, f func()) { p.rounds = append(p.rounds, &simRound{name: n, do: f}) }

// await runs the awaited replica's rounds at once, in place of blocking.
func (p *simProcess) await(n name, done <-chan struct{}) {
	for !closed(done) {
		i := slices.IndexFunc(p.rounds, func(r *simRound) bool { return r.name == n && r.do != nil })
		if i < 0 {
			p.w.failf("%s is deadlocked: it waits for replica %v, which is itself waiting", p.name, n)
		}
		p.rounds[i].run()
	}
}

func closed(done <-chan struct{}) bool {
	select {
	case <-done:
		return true
	default:
		return false
	}
}
