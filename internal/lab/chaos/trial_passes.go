package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/lab/chaos/history"
	"github.com/longshore-db/longshore/internal/lab/chaos/workload"
	"github.com/longshore-db/longshore/internal/lab/emulator"
	"github.com/longshore-db/longshore/internal/process/local"
)

// passes is a restore that is paused while its open tables have late replicas.
type passes struct {
	*nemesis
	w           *workload.Workload
	random      *rand.Rand
	readyCopies uint32
	cancelled   bool
}

// strikes are the faults that open tables are promised to outlive. Seeds take them in turn.
var strikes = []func(*passes, context.Context) error{
	(*passes).loseDisk, (*passes).loseZone, (*passes).loseStore, (*passes).cancel, (*passes).cutAllPower, (*passes).loseTwoDisks,
}

// strikeBetweenPasses pauses a restore between its passes, and inflicts one of the strikes. Power then fails
// while the remaining late replicas are being filled. Every open table must keep its writes, and get three copies.
func (n *nemesis) strikeBetweenPasses(ctx context.Context, random *rand.Rand, w *workload.Workload) error {
	p := &passes{nemesis: n, w: w, random: random, readyCopies: n.readyCopies}
	if p.readyCopies != 1 {
		p.readyCopies = 2
	}
	if err := errors.Join(w.Settle(ctx), n.awaitAllLive(ctx)); err != nil {
		return err
	}
	parallel.Sleep(ctx, witnessTime)
	if err := w.PauseBetweenPasses(ctx, p.readyCopies); err != nil {
		return err
	}
	if err := strikes[n.seed%uint64(len(strikes))](p, ctx); err != nil {
		return err
	}
	if !p.cancelled {
		if err := w.ResumeLate(ctx); err != nil {
			return err
		}
	}
	parallel.Sleep(ctx, upTo(random, 2*time.Second))
	if err := errors.Join(p.cutPowerOf(p.someOf(local.Node)[:1+random.IntN(n.nodes)]), w.ServeAfterRestarts(ctx), w.AwaitCopies(ctx)); err != nil || p.cancelled {
		return err
	}
	return w.FinishLate(ctx)
}

// someOf returns the processes of a role, in random order.
func (p *passes) someOf(role string) []string {
	names := p.matching(func(process local.Process) bool { return process.Role == role })
	p.random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	return names
}

// serve fails unless every table serves, and takes writes. With one copy, shards may first have to be loaded again.
func (p *passes) serve(ctx context.Context) error {
	serve := p.w.Serve
	if p.readyCopies == 1 {
		serve = p.w.ServeAfterRestarts
	}
	return errors.Join(serve(ctx), p.w.WriteLate(ctx))
}

// without keeps processes down until every table has served. With two copies, that must not take the store.
func (p *passes) without(ctx context.Context, names []string, change func(dir string) error) error {
	defer p.release(p.hold(names))
	p.store.SetFaults(emulator.Faults{Down: p.readyCopies > 1})
	defer p.store.SetFaults(emulator.Faults{})
	return p.crash(names, change, func() error { return p.serve(ctx) })
}

func (p *passes) loseDisk(ctx context.Context) error {
	victim := p.someOf(local.Node)[:1]
	p.excuse(wipe, victim)
	p.record.Addf(history.Fault, "wipe %v between the passes, until every table has served", victim)
	if err := p.without(ctx, victim, wipeDisk); err != nil {
		return err
	}
	return p.awaitAllLive(ctx)
}

func (p *passes) loseZone(ctx context.Context) error {
	zone := fmt.Sprint("zone-", p.random.IntN(zones)+1)
	p.record.Addf(history.Fault, "kill %s between the passes, until every table has served", zone)
	return p.without(ctx, p.matching(func(process local.Process) bool { return process.Zone == zone }), nil)
}

// loseStore keeps the store down until the open tables have three copies.
func (p *passes) loseStore(ctx context.Context) error {
	p.record.Addf(history.Fault, "the store is down between the passes, until no replica is late")
	p.store.SetFaults(emulator.Faults{Down: true})
	defer p.store.SetFaults(emulator.Faults{})
	return errors.Join(p.w.ResumeLate(ctx), p.w.Serve(ctx), p.w.AwaitCopies(ctx))
}

func (p *passes) cancel(ctx context.Context) error {
	p.record.Addf(history.Fault, "cancel the job between the passes")
	p.cancelled = true
	return p.w.CancelLate(ctx)
}

func (p *passes) cutAllPower(ctx context.Context) error {
	return errors.Join(p.cutPowerOf(slices.Concat(p.someOf(local.Node), p.someOf(local.Coordinator))), p.w.ServeAfterRestarts(ctx), p.w.WriteLate(ctx))
}

func (p *passes) cutPowerOf(names []string) error {
	defer p.release(p.hold(names))
	choice := p.random.Uint64()
	p.record.Addf(history.Fault, "power cut %v", names)
	return p.crash(names, func(dir string) error { return cutPower(dir, choice) }, nil)
}

// loseTwoDisks wipes two nodes at a time when every replica has every write, so that recovery must lose none.
func (p *passes) loseTwoDisks(ctx context.Context) error {
	if err := p.w.Quiesce(ctx); err != nil {
		return err
	}
	victims := p.hold(p.someOf(local.Node)[:2])
	defer p.release(victims)
	p.excuse(wipe, victims)
	p.record.Addf(history.Fault, "wipe %v between the passes, and recover their shards", victims)
	return errors.Join(p.crash(victims, wipeDisk, nil), p.w.RecoverShards(ctx), p.awaitAllLive(ctx))
}
