package chaos

import (
	"math/rand/v2"
	"time"

	"github.com/longshore-db/longshore/internal/lab/emulator"
)

// A kind is a way to hurt processes, or the store.
type kind string

const (
	kill      kind = "kill"
	powerCut  kind = "power cut" // a kill that loses what was not synced
	pause     kind = "pause"
	partition kind = "partition" // from every other process; clients still reach both sides
	deaf      kind = "deafen"    // they send, and hear nothing
	mute      kind = "mute"
	bridge    kind = "bridge" // cut off from half of the rest
	wipe      kind = "wipe"
	rollBack  kind = "roll back"
	corrupt   kind = "corrupt" // a file has a wrong byte, or is missing
	fill      kind = "fill"    // the disk has no room
	// ambush is the roll-back that tempts a group to forget: the victim and one zone take writes
	// without the other zone; then the first zone dies as the victim returns with an old disk.
	ambush     kind = "ambush"
	storeFault kind = "store"

	// These leave a process or the store up, but of little use. A seed has them among its extras.
	slowSyncs  kind = "slow syncs"
	crashLoop  kind = "crash loop"       // killed again soon after each start
	unservable kind = "unservable files" // the store refuses some files every time, and serves the rest

	// A seed has these only from its trial, or if Options.Faults names them.
	freeze  kind = "freeze"  // the disk's writes and syncs do not return
	forget  kind = "forget"  // every open connection falls silent
	swap    kind = "swap"    // two nodes restart at each other's addresses
	stutter kind = "stutter" // links stall briefly again and again, as when they lose packets
)

// An aim chooses processes when its fault begins.
type aim string

const (
	oneNode         aim = "a node"
	oneCoordinator  aim = "a coordinator"
	leader          aim = "the leading coordinator"
	oneZone         aim = "a zone"
	several         aim = "several"
	allNodes        aim = "every node"
	allCoordinators aim = "every coordinator"
	everything      aim = "everything"
)

type fault struct {
	kind         kind
	aim          aim
	after, lasts time.Duration // from the start of its round
	choice       uint64        // decides among the processes that fit the aim
	store        emulator.Faults
}

// A round is faults that overlap, and the calm that follows them.
type round struct {
	faults []fault
	calm   time.Duration
}

// A schedule is all that a seed decides about the cluster.
type schedule struct {
	nodes       int
	add         bool
	drain, lose bool          // a node is retired, or dies for good and is given up
	lead        time.Duration // from the submit to the first fault
	rounds      []round
	length      time.Duration
	// Disks are lost on one node and one coordinator only, so no group loses two.
	victim uint64
}

var (
	kinds      = []kind{kill, kill, powerCut, powerCut, powerCut, pause, pause, partition, partition, deaf, mute, bridge, wipe, rollBack, ambush, storeFault, corrupt, fill}
	extraKinds = []kind{slowSyncs, crashLoop, unservable}
	trialKinds = []kind{freeze, forget, swap, stutter}
	aims       = []aim{oneNode, oneNode, oneNode, oneCoordinator, leader, leader, leader, oneZone, oneZone, several, several, allNodes, allCoordinators, everything}

	storeFaults = []emulator.Faults{
		{Down: true}, {Denied: true}, {Errors: 0.5}, {Cuts: 0.5}, {Flips: 0.1}, {Stalls: 0.3, StallFor: 3 * time.Second},
	}
)

// newSchedule plans faults for at least the given time. If only is not empty, all are of those kinds.
func newSchedule(seed uint64, length time.Duration, only []kind) schedule {
	random := rand.New(rand.NewPCG(seed, 2))
	between := func(least, most int) time.Duration {
		return time.Duration(least+random.IntN(most-least)) * time.Millisecond
	}
	if len(only) == 0 {
		only = kinds
	}
	s := schedule{nodes: 3 + random.IntN(4), add: random.IntN(3) == 0, lead: between(0, 1200), victim: random.Uint64()}
	s.drain = s.nodes > 3 && random.IntN(3) == 0
	s.lose = s.nodes > 3 && !s.drain && random.IntN(3) == 0
	for s.length = s.lead; s.length < length; {
		r := round{calm: between(100, 900)}
		if len(s.rounds) == 0 {
			r.calm += time.Second // so that writes can be acknowledged amid even the worst faults
		}
		var lasts time.Duration
		for range 1 + random.IntN(4) {
			f := fault{
				kind: only[random.IntN(len(only))], aim: aims[random.IntN(len(aims))], choice: random.Uint64(),
				after: between(0, 1000), lasts: between(100, 1500), store: storeFaults[random.IntN(len(storeFaults))],
			}
			if random.IntN(6) == 0 { // long enough for a node to count as dead
				f.lasts = between(3000, 7000)
			}
			if len(r.faults) == 0 {
				f.after = 0
			}
			if f.kind == ambush {
				f.after, f.lasts = 0, ambushTime
				r.faults, lasts = []fault{f}, f.lasts
				break
			}
			r.faults, lasts = append(r.faults, f), max(lasts, f.after+f.lasts)
		}
		s.rounds, s.length = append(s.rounds, r), s.length+lasts+r.calm
	}
	return s
}
