package chaos

import (
	"math/rand/v2"
	"time"

	"github.com/longshore-db/longshore/internal/lab/chaos/history"
	"github.com/longshore-db/longshore/internal/lab/emulator"
	"github.com/longshore-db/longshore/internal/process/local"
)

// slowdown is how many times less than its part of the restore a slow link carries.
const slowdown = 5

// extras steer a run into paths of the loader that faults alone seldom reach. They have their own
// stream of choices, so the rest of a seed is the same with and without them.
type extras struct {
	Tiny     bool // a second restore, of files so small that they are rewritten
	Stalls   bool // some of the store's bodies stall at all times, and are hedged
	SlowLink bool // one node is slow, and its work is scattered again
	slow     uint64
	First    bool // the main restore wants its largest table first
	Grouped  bool // the main and the cancelled restore open their tables in groups
}

func newExtras(seed uint64, nodes int) extras {
	random := rand.New(rand.NewPCG(seed, 3))
	return extras{
		Tiny: random.IntN(2) == 0, Stalls: random.IntN(4) == 0,
		SlowLink: random.IntN(3) == 0 && nodes > zones, // with fewer, work has nowhere to go
		slow:     random.Uint64(), First: random.IntN(2) == 0,
		Grouped: seed%5 == 4, // groups change the data, so not by a draw that would change the seeds that once failed
	}
}

// withExtraFaults adds a fault of one of the extraKinds to two rounds in three, and leaves the rest of the schedule as it is.
func withExtraFaults(s schedule, seed uint64) schedule {
	random := rand.New(rand.NewPCG(seed, 23))
	for i, r := range s.rounds {
		if random.IntN(3) > 0 && r.faults[0].kind != ambush { // an ambush needs its processes to itself
			s.rounds[i].faults = append(r.faults, drawFault(extraKinds[random.IntN(len(extraKinds))], random))
		}
	}
	return s
}

// usualFaults is how the store behaves between its faults.
func (e extras) usualFaults() emulator.Faults {
	if !e.Stalls {
		return emulator.Faults{}
	}
	return emulator.Faults{Stalls: 0.02, StallFor: 5 * time.Second}
}

// hinder applies the extras to a restore that brings the nodes rate bytes a second in all, and
// returns what ends them. They are recorded as notes, as a run must have real faults besides.
func (n *nemesis) hinder(rate int64) (end func()) {
	n.record.Addf(history.Note, "extras %+v", n.extras)
	n.store.SetFaults(n.usualFaults())
	nodes := n.matching(func(p local.Process) bool { return p.Role == local.Node })
	slow := nodes[n.slow%uint64(len(nodes))]
	if n.SlowLink {
		n.record.Addf(history.Note, "%s has a slow link", slow)
		n.hosts[slow].SetRate(rate / int64(slowdown*len(nodes)))
	}
	return func() {
		n.store.SetFaults(emulator.Faults{})
		n.hosts[slow].SetRate(0)
	}
}
