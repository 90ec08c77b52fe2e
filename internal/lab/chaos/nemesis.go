package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/lab/chaos/damage"
	"github.com/longshore-db/longshore/internal/lab/chaos/history"
	"github.com/longshore-db/longshore/internal/lab/chaos/workload"
	"github.com/longshore-db/longshore/internal/lab/emulator"
	"github.com/longshore-db/longshore/internal/lab/links"
	"github.com/longshore-db/longshore/internal/lab/powercut"
	"github.com/longshore-db/longshore/internal/process/local"
)

const (
	ambushTime = 7500 * time.Millisecond
	// longestCalm is how long after restarts a table may take to serve.
	longestCalm = 30 * time.Second
)

// A nemesis carries out a schedule, and notices processes that die without its help.
type nemesis struct {
	*cluster
	schedule
	extras
	trial  trial
	admin  api.AdminClient
	record *workload.Recorder

	site      string      // begins what it records, if the run has two clusters
	storeLost atomic.Bool // for good, so faults leave it alone

	seed        uint64
	readyCopies uint32 // of the run's restores

	excuses  damage.Excuses
	broken   [2]links.Host // the ends of the path that the trial has broken
	rebooted sync.Map      // the names of the processes whose power was cut or whose disk was changed
	mostFill atomic.Int64  // the percentage that no small disk may reach now

	mu      sync.Mutex
	gone    map[string]bool   // lost or removed for good
	members []local.Process   // that should be running
	held    map[string]bool   // by a fault, which alone may stop or start them
	cuts    map[*fault][]link // in force
}

type link struct{ from, to []string }

// run carries out the schedule. A run proves nothing unless some write is acknowledged amid its faults. If they have
// left no gap for one, the last calm goes on until there is one, and the last round then strikes again.
func (n *nemesis) run(ctx context.Context, inflict func(context.Context, *fault) error) {
	parallel.Sleep(ctx, n.lead)
	for _, r := range n.rounds {
		n.runRound(ctx, r, inflict)
	}
	written := func() bool { return history.Count(n.record.Events()).Writes > 0 }
	if len(n.rounds) == 0 || written() {
		return
	}
	calm, cancel := context.WithTimeout(ctx, longestCalm)
	defer cancel()
	for parallel.Sleep(calm, 250*time.Millisecond) {
		if written() {
			n.runRound(ctx, n.rounds[len(n.rounds)-1], inflict)
			return
		}
	}
}

func (n *nemesis) runRound(ctx context.Context, r round, inflict func(context.Context, *fault) error) {
	var faults sync.WaitGroup
	for _, f := range r.faults {
		faults.Go(func() {
			if !parallel.Sleep(ctx, f.after) {
				return
			}
			if err := inflict(ctx, &f); err != nil {
				n.record.Addf(history.Failed, "the lab could not %s %s: %v", f.kind, f.aim, err)
			}
		})
	}
	faults.Wait()
	n.record.Addf(history.Note, "calm")
	parallel.Sleep(ctx, r.calm)
}

func (n *nemesis) inflict(ctx context.Context, f *fault) error {
	if f.kind == unservable {
		f.store = emulator.Faults{Unservable: float64(1+f.choice%4) / 10}
	}
	if f.kind == storeFault || f.kind == unservable {
		n.setStoreFaults(f.store)
		n.record.Addf(history.Fault, "%sstore %+v for %v", n.site, f.store, f.lasts)
		parallel.Sleep(ctx, f.lasts)
		n.setStoreFaults(n.usualFaults())
		return nil
	}
	if f.kind == forget {
		n.record.Addf(history.Fault, "forget every connection")
		n.network.Forget()
		return nil
	}
	if f.kind == swap {
		return n.swapAddresses(ctx, f)
	}
	targets := n.choose(ctx, f)
	began := func() { n.record.Addf(history.Fault, "%s%s %v (%s) for %v", n.site, f.kind, targets, f.aim, f.lasts) }
	wait := func() error {
		began()
		parallel.Sleep(ctx, f.lasts)
		return nil
	}
	if cuts := n.cutsFor(f, targets); f.kind == stutter {
		began()
		n.stutter(ctx, f, cuts)
		return nil
	} else if cuts != nil {
		n.setCuts(f, cuts...)
		defer n.setCuts(f)
		return wait()
	}
	targets = n.hold(targets)
	defer n.release(targets)
	n.excuse(f.kind, targets)
	switch {
	case len(targets) == 0:
		return nil
	case f.kind == pause:
		return errors.Join(each(targets, n.Pause), wait(), each(targets, n.Resume))
	case f.kind == kill:
		return n.crash(targets, func(string) error { return nil }, wait)
	case f.kind == powerCut:
		return n.crash(targets, func(dir string) error { return cutPower(dir, f.choice) }, wait)
	case f.kind == wipe:
		return n.crash(targets, wipeDisk, wait)
	case f.kind == corrupt:
		return n.crash(targets, func(dir string) error { return n.spoil(dir, f.choice) }, wait)
	case f.kind == freeze || f.kind == slowSyncs || f.kind == crashLoop:
		return n.impair(f, targets, wait)
	case f.kind == fill:
		return errors.Join(n.inData(targets, powercut.Fill), wait(), n.inData(targets, powercut.Free))
	case f.kind == rollBack:
		return errors.Join(n.crash(targets, saveImage, nil), wait(), n.crash(targets, restoreImage, nil))
	default:
		began()
		return n.ambush(ctx, f, targets[0])
	}
}

func (n *nemesis) setStoreFaults(faults emulator.Faults) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.storeLost.Load() {
		faults = emulator.Faults{Down: true}
	}
	n.store.SetFaults(faults)
}

func (n *nemesis) ambush(ctx context.Context, f *fault, victim string) error {
	self := n.Processes()[slices.IndexFunc(n.Processes(), func(p local.Process) bool { return p.Name == victim })]
	var others []string
	for zone := range zones {
		if name := fmt.Sprint("zone-", zone+1); name != self.Zone {
			others = append(others, name)
		}
	}
	peers := func(zone string) []string {
		return n.hold(n.matching(func(p local.Process) bool { return p.Role == self.Role && p.Zone == zone }))
	}
	ahead, behind := peers(others[f.choice%2]), peers(others[1-f.choice%2])
	defer n.release(slices.Concat(ahead, behind))
	pause := func(share int) func() error {
		return func() error { parallel.Sleep(ctx, ambushTime*time.Duration(share)/100); return nil }
	}
	return errors.Join(
		n.crash([]string{victim}, saveImage, nil), pause(15)(),
		n.crash(behind, nil, func() error {
			return errors.Join(pause(35)(), each(ahead, n.Kill), n.crash([]string{victim}, restoreImage, nil))
		}),
		pause(50)(), each(ahead, n.Start))
}

// crash kills processes at once, changes their data folders, waits, and starts them again.
func (n *nemesis) crash(names []string, change func(dir string) error, wait func() error) error {
	n.noticeCrashes(names)
	err := each(names, n.Kill)
	if change != nil {
		for _, name := range names {
			n.rebooted.Store(name, true)
		}
		err = errors.Join(err, each(names, func(name string) error { return change(n.DataDir(name)) }))
	}
	if wait != nil {
		err = errors.Join(err, wait())
	}
	time.Sleep(50 * time.Millisecond) // A killed process gives up its lock just before its port.
	return errors.Join(err, each(names, n.Start))
}

// allRebooted reports whether every coordinator has lost its power or its disk. Outside Linux, every restart counts as a reboot.
func (n *nemesis) allRebooted() bool {
	return runtime.GOOS != "linux" || len(n.matching(func(p local.Process) bool {
		_, rebooted := n.rebooted.Load(p.Name)
		return p.Role == local.Coordinator && !rebooted
	})) == 0
}

// inData calls do with the data folder of each process.
func (n *nemesis) inData(names []string, do func(dir string) error) error {
	return each(names, func(name string) error { return do(n.DataDir(name)) })
}

func each(names []string, do func(string) error) error {
	errs := make([]error, len(names))
	var group sync.WaitGroup
	for i, name := range names {
		group.Go(func() { errs[i] = do(name) })
	}
	group.Wait()
	return errors.Join(errs...)
}

func (n *nemesis) matching(match func(local.Process) bool) (names []string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, p := range n.members {
		if match(p) {
			names = append(names, p.Name)
		}
	}
	return names
}

func (n *nemesis) choose(ctx context.Context, f *fault) []string {
	role := local.Node
	if f.aim == oneCoordinator || f.aim == leader || f.aim == allCoordinators {
		role = local.Coordinator
	}
	ofRole := n.matching(func(p local.Process) bool { return p.Role == role })
	if f.kind == wipe || f.kind == corrupt || f.kind == rollBack || f.kind == ambush {
		return []string{ofRole[n.victim%zones]}
	}
	switch f.aim {
	case allNodes, allCoordinators:
		return ofRole
	case everything:
		return n.all()
	case oneZone:
		return n.matching(func(p local.Process) bool { return p.Zone == fmt.Sprint("zone-", f.choice%zones+1) })
	case several:
		random := rand.New(rand.NewPCG(f.choice, 0))
		return n.matching(func(local.Process) bool { return random.IntN(5) < 2 })
	case leader:
		ctx, cancel := context.WithTimeout(ctx, 300*time.Millisecond)
		defer cancel()
		reply, _ := n.admin.ListNodes(ctx, &api.ListNodesRequest{}) // With no leader, any will do.
		if i := slices.IndexFunc(reply.GetNodes(), (*api.Node).GetLeader); i >= 0 {
			return []string{reply.Nodes[i].Name}
		}
	case oneNode, oneCoordinator:
	}
	return []string{ofRole[f.choice%uint64(len(ofRole))]}
}

// cutsFor returns the links that a fault cuts, or nil if it is not the network's.
func (n *nemesis) cutsFor(f *fault, targets []string) []link {
	random := rand.New(rand.NewPCG(f.choice, 1))
	rest := n.matching(func(p local.Process) bool {
		whole := f.aim == allNodes || f.aim == allCoordinators || f.aim == everything // cut off from each other too
		return (whole || !slices.Contains(targets, p.Name)) && (f.kind != bridge || random.IntN(2) == 0)
	})
	return map[kind][]link{
		partition: {{targets, rest}, {rest, targets}},
		stutter:   {{targets, rest}, {rest, targets}},
		bridge:    {{targets, rest}, {rest, targets}},
		deaf:      {{rest, targets}},
		mute:      {{targets, rest}},
	}[f.kind]
}

// stutter stalls one direction at a time, for about as long as TCP takes to send a lost packet again, once or twice.
func (n *nemesis) stutter(ctx context.Context, f *fault, cuts []link) {
	ctx, cancel := context.WithTimeout(ctx, f.lasts)
	defer cancel()
	for random := rand.New(rand.NewPCG(f.choice, 2)); ctx.Err() == nil; parallel.Sleep(ctx, upTo(random, 100*time.Millisecond)) {
		n.setCuts(f, cuts[random.IntN(len(cuts))])
		parallel.Sleep(ctx, upTo(random, 600*time.Millisecond))
		n.setCuts(f)
	}
}

func (n *nemesis) setCuts(f *fault, cuts ...link) {
	hosts := func(names []string) (list []links.Host) {
		for _, name := range names {
			list = append(list, n.hosts[name])
		}
		return list
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.cuts[f] = cuts
	n.network.Heal()
	for _, cuts := range n.cuts {
		for _, l := range cuts {
			n.network.Cut(hosts(l.from), hosts(l.to))
		}
	}
}

// hold returns those of the processes that no other fault holds.
func (n *nemesis) hold(names []string) (got []string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, name := range names {
		if !n.held[name] {
			n.held[name], got = true, append(got, name)
		}
	}
	return got
}

func (n *nemesis) release(names []string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, name := range names {
		delete(n.held, name)
	}
}

// noticeCrashes records which of the processes are not running, and reports whether any is.
func (n *nemesis) noticeCrashes(names []string) (any bool) {
	for _, name := range names {
		if pid, err := n.Pid(name); err == nil && pid == 0 {
			n.record.Addf(history.Failed, "%s%s exited by itself: %s", n.site, name, lastWords(n.LogFile(name)))
			any = true
		}
	}
	return any
}

// watch returns when a process has crashed, or ctx ends.
func (n *nemesis) watch(ctx context.Context) {
	for crashed := false; !crashed && parallel.Sleep(ctx, 250*time.Millisecond); {
		n.mu.Lock()
		for _, p := range n.members {
			crashed = crashed || !n.held[p.Name] && n.noticeCrashes([]string{p.Name})
		}
		n.mu.Unlock()
	}
}
