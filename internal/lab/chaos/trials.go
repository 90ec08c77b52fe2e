package chaos

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/longshore-db/longshore/internal/lab/chaos/workload"
)

// AnyTrial is the value of Options.Trial that leaves the choice to the seed, which may choose none.
const AnyTrial = "any"

// A trial tests one kind of lasting trouble. The trouble first adds to the seed's faults. Once those have
// healed it strikes alone, when the promises allow much stricter checks. Trials have their own stream of
// choices, so a seed's other faults are the same with and without one.
type trial struct {
	name string
	// kind, if set, is the kind of one more fault in each round.
	kind kind
	// evenZones runs two nodes in each zone, and none of the seed's changes of members.
	evenZones bool
	// storeLinked puts the store in the network, so that the paths to it can fail.
	storeLinked bool
	// grow makes sure that a client writes large values, and that shards split and merge.
	grow bool
	// slowFailover marks faults that are noticed late by design: a disk that stops answering, and a node
	// that falls silent again and again.
	slowFailover bool
	// lateBytes is the size of the backup that alone restores, if it restores one.
	lateBytes int64

	// beside, if set, starts with the seed's faults. alone runs after them, when the jobs have ended.
	beside, alone func(*nemesis, context.Context, *rand.Rand, *workload.Workload) error
	// last, if set, follows the last checks of the data, and so may destroy it.
	last func(*nemesis, context.Context, *workload.Workload) error
}

const lateBytes = 24 << 20

// forgetRecovery covers the promised wait of about 4 s after connections are forgotten.
const forgetRecovery = 5 * time.Second

var trials = []trial{
	{name: "small disks", evenZones: true, lateBytes: 4 * lateBytes, beside: (*nemesis).shrinkDisks, alone: (*nemesis).restoreOnSmallDisks},
	{name: "frozen disk", kind: freeze, evenZones: true, grow: true, slowFailover: true, lateBytes: lateBytes, alone: (*nemesis).restoreBesideFailingNode},
	{name: "slow syncs", kind: slowSyncs, evenZones: true, grow: true, slowFailover: true, lateBytes: lateBytes, alone: (*nemesis).restoreBesideFailingNode},
	{name: "crash loop", kind: crashLoop, evenZones: true, grow: true, lateBytes: lateBytes, alone: (*nemesis).restoreBesideFailingNode},
	{name: "rot", evenZones: true, lateBytes: lateBytes, alone: (*nemesis).rotUnreadFile},
	{name: "zone outage", evenZones: true, grow: true, slowFailover: true, lateBytes: lateBytes, alone: (*nemesis).loseZones},
	{name: "absent process", evenZones: true, lateBytes: lateBytes, alone: (*nemesis).restoreWithoutOne},
	{name: "between passes", evenZones: true, lateBytes: lateBytes, alone: (*nemesis).strikeBetweenPasses},
	{name: "broken path", storeLinked: true, lateBytes: lateBytes, beside: (*nemesis).breakPathSometime, alone: (*nemesis).restoreOverBrokenPath},
	{name: largePackets, storeLinked: true, lateBytes: lateBytes, beside: (*nemesis).breakPathSometime, alone: (*nemesis).restoreOverBrokenPath},
	{name: "forgotten connections", kind: forget, storeLinked: true, lateBytes: lateBytes, alone: (*nemesis).restoreAfterForgetting},
	{name: "swapped addresses", kind: swap, lateBytes: lateBytes, alone: (*nemesis).restoreAfterSwap},
	{name: "packet loss", kind: stutter},
	{name: "recovery points", grow: true, beside: (*nemesis).addPoints},
	{name: "replacements", evenZones: true, alone: (*nemesis).replaceInTurn},
	{name: "space", grow: true, last: (*nemesis).awaitSpace},
}

// Trials returns the names of the trials.
func Trials() (names []string) {
	for _, t := range trials {
		names = append(names, t.name)
	}
	return names
}

// trial returns the run's trial, or the zero trial if it has none.
func (o Options) trial() trial {
	i := slices.Index(Trials(), o.Trial)
	if o.Trial == AnyTrial && !o.Plain && len(o.Faults) == 0 {
		const withoutTrial = 3 // shares of the seeds, to one for each trial
		i = rand.New(rand.NewPCG(o.Seed, 20)).IntN(len(trials)+withoutTrial) - withoutTrial
	}
	if i < 0 {
		return trial{}
	}
	return trials[i]
}

// adapt returns the seed's schedule with what the trial changes in it.
func (t trial) adapt(s schedule, seed uint64) schedule {
	if t.evenZones {
		s.nodes, s.add, s.drain, s.lose = 2*zones, false, false, false
	}
	random := rand.New(rand.NewPCG(seed, 21))
	for i, r := range s.rounds {
		if t.kind == "" || r.faults[0].kind == ambush { // an ambush needs its processes to itself
			continue
		}
		s.rounds[i].faults = append(r.faults, drawFault(t.kind, random))
	}
	if t.kind == forget { // a run must have a calm in which writes can be acknowledged
		s.rounds[len(s.rounds)-1].calm += forgetRecovery
	}
	return s
}

// drawFault returns a fault to add to a round.
func drawFault(k kind, random *rand.Rand) fault {
	return fault{
		kind: k, aim: aims[random.IntN(len(aims))], choice: random.Uint64(),
		after: upTo(random, time.Second), lasts: 100*time.Millisecond + upTo(random, 3*time.Second),
	}
}

func upTo(random *rand.Rand, most time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(most)))
}

// startTrial starts what the trial adds to the seed's faults, and returns the part that runs alone, or nil.
func (n *nemesis) startTrial(ctx context.Context, seed uint64, w *workload.Workload) func(context.Context) error {
	t := n.trial
	if t.beside != nil {
		w.Go(ctx, t.name, func(ctx context.Context, random *rand.Rand) error { return t.beside(n, ctx, random, w) })
	}
	if t.alone == nil {
		return nil
	}
	return func(ctx context.Context) error { return t.alone(n, ctx, rand.New(rand.NewPCG(seed, 22)), w) }
}
