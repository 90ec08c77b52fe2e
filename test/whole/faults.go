package whole

import (
	"math/rand/v2"
	"time"

	"github.com/longshore-db/longshore/internal/lab/chaos/damage"
	"github.com/longshore-db/longshore/internal/lab/emulator"
	"github.com/longshore-db/longshore/internal/storage/memdisk"
)

// Faults are those that the promises say a cluster outlives. To add one, list it here: every seeded test then meets it.
var Faults = []Fault{
	{"kill", func(s *Strike) { s.Down(s.Aim(), (*Machine).Kill) }},
	{"stop", func(s *Strike) { s.Down(s.Aim(), (*Machine).Stop) }},
	{"power cut", func(s *Strike) { s.Down(s.Aim(), (*Machine).CutPower) }},
	{"torn power cut", tear},
	{"crash loop", crashLoop},
	{"crash in mid-work", func(s *Strike) { crashAmidWrites(s, false) }},
	{"crash in start-up", func(s *Strike) { crashAmidWrites(s, true) }},
	{"pause", func(s *Strike) { s.During(s.Aim(), func(m *Machine) func() { m.Pause(); return m.Resume }) }},

	{"partition", func(s *Strike) { s.Between(s.Network.Partition) }},
	{"mute", func(s *Strike) { s.Between(s.Network.Cut) }},
	{"deafen", func(s *Strike) { s.Between(func(aimed, rest []*Host) func() { return s.Network.Cut(rest, aimed) }) }},
	{"bridge", func(s *Strike) {
		s.Between(func(aimed, rest []*Host) func() { return s.Network.Partition(aimed, someOf(s.Random, rest)) })
	}},
	{"lose large packets", func(s *Strike) { s.Between(s.Network.CutLarge) }},
	{"forget connections", func(s *Strike) { s.Network.Forget(); s.Last("all") }},
	{"slow link", func(s *Strike) {
		rate := pick(s.Random, []int64{50 << 10, 200 << 10, 1 << 20})
		s.During(s.Aim(), func(m *Machine) func() { m.SetRate(rate); return func() { m.SetRate(0) } })
	}},

	{"nearly full disk", func(s *Strike) { s.During(s.Aim(), func(m *Machine) func() { return m.FillDisk(99) }) }},
	{"full disk", needsSlowDisks(func(s *Strike) { s.During(s.Aim(), func(m *Machine) func() { return m.FillDisk(100) }) })},
	{"slow disk", needsSlowDisks(func(s *Strike) {
		delay := pick(s.Random, []time.Duration{20 * time.Millisecond, 100 * time.Millisecond, 400 * time.Millisecond, 2 * time.Second})
		s.During(s.Aim(), func(m *Machine) func() { m.DelaySyncs(delay); return func() { m.DelaySyncs(0) } })
	})},
	{"frozen disk", needsSlowDisks(func(s *Strike) { s.During(s.Aim(), (*Machine).FreezeDisk) })},
	{"empty disk", func(s *Strike) { s.Down(s.Victim(), func(m *Machine) { m.ReplaceDisk("") }) }},
	{"old disk", rollBack},
	{"ambush", ambush},
	{"damaged file", spoil},

	{"store", func(s *Strike) {
		faults := pick(s.Random, storeFaults)
		s.Store.SetFaults(faults)
		s.Last(faults)
		s.Store.SetFaults(emulator.Faults{})
	}},
	{"no path to the store", func(s *Strike) {
		s.Between(func(aimed, _ []*Host) func() { return s.Network.Partition(aimed, []*Host{s.Store.Host}) })
	}},
}

// crashWithin is somewhat more changes and syncs than a process makes as it starts.
const crashWithin = 100

var storeFaults = []emulator.Faults{
	{Down: true}, {Denied: true}, {SlowDown: true}, {Errors: 0.5}, {Cuts: 0.5}, {Flips: 0.1}, {Unservable: 0.2}, {Stalls: 0.3, StallFor: 3 * time.Second},
}

// needsSlowDisks makes a fault do nothing in a stock build, where the seed's other faults then stay the same.
func needsSlowDisks(inflict func(*Strike)) func(*Strike) {
	if SlowDisks {
		return inflict
	}
	return func(*Strike) {}
}

// tear cuts the power so that a part of what was not synced survives.
func tear(s *Strike) {
	targets, losses := s.Aim(), map[*Machine]memdisk.Loss{}
	for _, m := range targets {
		losses[m] = memdisk.Loss{Names: s.Random.IntN(2) == 0, Blocks: 0.5, Random: split(s.Random)}
	}
	s.Down(targets, func(m *Machine) { m.end(nil, losses[m]) })
}

// crashLoop kills processes again soon after each start.
func crashLoop(s *Strike) {
	targets := s.Hold(s.Aim())
	s.Begin(targets)
	for end := time.Now().Add(min(s.Lasts, 15*time.Second)); time.Now().Before(end); time.Sleep(upTo(s.Random, 3*time.Second)) {
		targets.Each((*Machine).Kill)
		targets.Each((*Machine).Start)
	}
}

// crashAmidWrites has each process killed, or its power cut, at some write to its disk, and so again after each start.
func crashAmidWrites(s *Strike, restartFirst bool) {
	targets, randoms := s.Hold(s.Aim()), map[*Machine]*rand.Rand{}
	for _, m := range targets {
		randoms[m] = split(s.Random)
	}
	s.Begin(targets)
	end := time.Now().Add(min(s.Lasts, 15*time.Second))
	targets.Each(func(m *Machine) {
		if restartFirst {
			m.Kill()
		}
		for random := randoms[m]; time.Now().Before(end); {
			torn := memdisk.Loss{Names: random.IntN(2) == 0, Blocks: 0.5, Random: split(random)}
			cancel := m.CrashAt(1+random.IntN(crashWithin), pick(random, []memdisk.Loss{{}, memdisk.PowerCut, torn}))
			m.Start()
			for again := true; again; again = m.Running() && time.Now().Before(end) {
				time.Sleep(200 * time.Millisecond)
			}
			cancel()
		}
		m.Start()
	})
}

// rollBack restarts a process on an earlier snapshot of its disk.
func rollBack(s *Strike) {
	s.During(s.Victim(), func(m *Machine) func() {
		image := m.CopyDisk()
		return func() { m.ReplaceDisk(image); m.Start() }
	})
}

// ambush is the roll-back that tempts a group to forget. The victim and one zone take writes without
// the other zone. Then the first zone dies, as the victim returns with an old disk and the other zone with it.
func ambush(s *Strike) {
	for _, victim := range s.Hold(s.Victim()) {
		peers := s.Machines().Where(func(m *Machine) bool { return m.Role == victim.Role && m.Zone != victim.Zone })
		zone := pick(s.Random, peers).Zone
		ahead := peers.Where(func(m *Machine) bool { return m.Zone == zone })
		ahead, behind := s.Hold(ahead), s.Hold(peers.Without(ahead))
		s.Begin([]Machines{{victim}, ahead, behind})
		image := victim.CopyDisk()
		behind.Each((*Machine).Kill)
		time.Sleep(min(s.Lasts, 5*time.Second))
		ahead.Each((*Machine).Kill)
		victim.ReplaceDisk(image)
		append(behind, victim).Each((*Machine).Start)
		time.Sleep(s.Lasts)
		ahead.Each((*Machine).Start)
	}
}

// spoil changes one byte of a stopped process's file, or deletes the file.
func spoil(s *Strike) {
	s.Down(s.Victim(), func(m *Machine) {
		m.Kill()
		m.Excuse(damage.DamagedFile)
		if what, err := damage.Spoil(m.Data, s.Random); err != nil {
			s.Error(err)
		} else {
			s.Notef("%s", what)
		}
	})
}
