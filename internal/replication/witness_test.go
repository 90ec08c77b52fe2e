package replication

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/replication/wire"
)

// offerWitnesses lets a node choose among all the others, as of their present addresses.
func (c *cluster) offerWitnesses(node string, gone ...string) {
	var candidates []Candidate
	for _, other := range c.nodes {
		if other != node && !slices.Contains(gone, other) {
			candidates = append(candidates, Candidate{Name: other, Address: c.resolve(other)})
		}
	}
	c.process(node).host.SetCandidates("", candidates, gone)
}

// witnessAll returns once every node has stored its choice of witnesses, and they are sure of it.
func (c *cluster) witnessAll() {
	for _, node := range c.nodes {
		c.process(node).host.Repaired()
		c.offerWitnesses(node)
	}
	for _, p := range c.running() {
		c.eventually(p.node+" has witnesses", func() bool {
			s := &p.host.stamps
			s.mu.Lock()
			defer s.mu.Unlock()
			return s.allSureLocked()
		})
	}
}

// allSureLocked reports whether the disk has stored its witnesses and their present runs.
func (s *stamps) allSureLocked() bool {
	unsure := func(w *wire.Witness) bool { return !s.isSureLocked(s.contacts[w.Name]) }
	return len(s.witnesses) > 0 && s.witnessed >= s.changedAt && s.begun == s.stored && !slices.ContainsFunc(s.witnesses, unsure)
}

// relocateAll tells every node where the others now are, since each boot listens at a new address. A host tries
// a claim only once, so this keeps repeating them, as a node does with each attempt to reach a coordinator.
func (c *cluster) relocateAll() {
	running := c.running()
	claim := func() {
		for _, p := range running {
			for _, other := range running {
				if !p.off.Load() && !other.off.Load() {
					p.host.Relocate(other.node, other.addr)
				}
			}
		}
	}
	claim()
	var claims sync.WaitGroup
	c.t.Cleanup(claims.Wait)
	claims.Go(func() {
		for parallel.Sleep(c.t.Context(), callBeats*c.beat) {
			claim()
		}
	})
}

func TestAGroupServesAfterAPowerCutWithoutOneMember(t *testing.T) {
	c := three(t, 6)
	c.witnessAll()
	diskOfC := c.powerOff("c")
	c.put(1, "second")
	c.powerOff("a")
	c.boot("c", diskOfC)
	for _, node := range []string{"b", "d", "e", "f"} {
		c.restart(node)
	}
	c.relocateAll()
	c.expect(1, "second")
	c.put(1, "third")
}

// As above, but b's disk has lost the write, which only the absent a now holds.
func TestAnOldDiskIsNotProven(t *testing.T) {
	c := three(t, 6)
	c.witnessAll()
	old, diskOfC := c.copyDisk("b"), c.powerOff("c")
	c.put(1, "second")
	diskOfA := c.powerOff("a")
	c.powerOff("b")
	c.boot("b", old)
	c.boot("c", diskOfC)
	c.relocateAll()
	c.eventually("c is proven", c.process("c").host.Proven)
	c.awaitWaitingFor("b", "a")
	c.always("b is not proven, and nobody leads", func() bool { return !c.process("b").host.Proven() && c.noLeader("b", "c")() })
	c.boot("a", diskOfA)
	c.expect(1, "second")
}

// Beyond a cut, c and three witnesses could be at work with a clone of a or b.
func TestWithoutWitnessesAWriteOrAReadNeedsEveryMember(t *testing.T) {
	onSimulatedClock(t, func(t *testing.T) {
		c := three(t, 6, realBeat) // after a false alarm, the read would rightly wait for an election
		c.witnessAll()
		for _, node := range []string{"d", "e", "f"} {
			c.powerOff(node)
		}
		c.put(1, "second")
		c.expect(1, "second")
		c.powerOff("c")
		ctx, cancel := context.WithTimeout(t.Context(), 10*c.beat)
		defer cancel()
		if c.tryPropose(ctx, putCommand(2, "unwitnessed"), 2) == nil {
			t.Fatal("two members committed a write with no witnesses")
		}
		reading, cancel := context.WithTimeout(t.Context(), 10*c.beat)
		defer cancel()
		if c.replica("a", 1).handle.Read(reading) == nil || c.replica("b", 1).handle.Read(reading) == nil {
			t.Fatal("two members confirmed a read with no witnesses")
		}
		c.eventually("a names them", func() bool { return slices.Equal(c.process("a").host.MissingWitnesses(), []string{"c", "d", "e", "f"}) })

		c.offerWitnesses("a", "c", "d", "e", "f")
		c.offerWitnesses("b", "c", "d", "e", "f")
		c.expect(1, "second")
		c.put(1, "third")
	})
}

// Each host has lost three of its five witnesses, if the stalled ones count as lost.
func TestStalledWitnessesStillConfirmReads(t *testing.T) {
	onSimulatedClock(t, func(t *testing.T) {
		c := three(t, 6, realBeat)
		c.witnessAll()
		for _, node := range []string{"d", "e"} {
			p := c.process(node)
			p.stall.Lock()
			defer p.stall.Unlock()
			p.frozen.Store(true)
			c.eventually(node+" is stalled", p.host.stalled.Load)
		}
		c.powerOff("c")
		a := c.replica("a", 1).handle
		c.retry("a read", func(ctx context.Context) bool { return a.Read(ctx) == nil })
		ctx, cancel := context.WithTimeout(t.Context(), 4*c.beat)
		defer cancel()
		if _, err := a.Propose(ctx, putCommand(2, "unwitnessed")); err == nil {
			t.Error("a stamp counted as witnessed by disks that have not stored it")
		}
	})
}

// b and c vote for each other, which ends a's term, but too few witnesses can store their stamps.
func TestFollowersServeReadsWhileStalledWitnessesPreventAnElection(t *testing.T) {
	onSimulatedClock(t, func(t *testing.T) {
		c := three(t, 6, realBeat)
		c.witnessAll()
		for _, node := range []string{"d", "e"} {
			c.process(node).frozen.Store(true)
			c.eventually(node+" is stalled", c.process(node).host.stalled.Load)
		}
		c.powerOff("a")
		c.retry("a read", func(ctx context.Context) bool { return c.readRangeAt(ctx, "b", 1) == nil })
	})
}

func TestAStalledWitnessConfirmsOnlyTheLatestRun(t *testing.T) {
	h := &Host{config: Config{Name: "w"}, runs: runs{known: map[string][]uint64{"a": {5}}}}
	h.stalled.Store(true)
	for _, c := range []struct {
		epoch         uint64
		checks, wants bool
	}{{5, true, true}, {4, true, false}, {5, false, false}} {
		reply, err := h.note(&wire.NoteRequest{Disk: "a", Witness: "w", Lineage: &Lineage{Epoch: c.epoch}, Checks: c.checks})
		if (err == nil) != c.wants || reply.GetStalled() != c.wants {
			t.Errorf("%+v: %v, %v", c, reply, err)
		}
	}
}

func TestAWitnessRefusesANodeThatIsGone(t *testing.T) {
	c := three(t, 3)
	c.offerWitnesses("a", "b")
	run := c.process("b").host.Lineage()
	if _, err := c.process("a").host.note(&wire.NoteRequest{Disk: "b", Witness: "a", Lineage: run, Stamp: &wire.Stamp{Run: 2, Count: 1}}); err == nil {
		t.Error("a vouched for b, so b could go on serving with another node that was given up")
	}
}

func TestAWitnessRefusesAStampMeantForAnother(t *testing.T) {
	c := three(t, 3)
	if _, err := c.process("a").host.note(&wire.NoteRequest{Disk: "b", Witness: "c", Stamp: &wire.Stamp{Run: 2, Count: 1}}); err == nil {
		t.Error("a took the stamp, so one host at a reused address could count twice")
	}
}

func TestChoosingWitnesses(t *testing.T) {
	// A name's letter is its zone. The host is in zone a.
	for _, test := range []struct{ name, candidates, away, current, want string }{
		{"six nodes", "a2 b1 b2 c1 c2", "", "", "a2 b1 b2 c1 c2"},
		{"five nodes", "b1 b2 c1 c2", "", "", ""},
		{"zones are spread", "a2 a3 b1 b2 b3 c1 c2 c3", "", "", "a2 b1 b2 c1 c2"},
		{"a zone of one node", "a2 a3 b1 b2 c1", "", "", ""},
		{"two zones protect nothing, so any five do", "a2 a3 b1 b2 b3", "", "", "a2 a3 b1 b2 b3"},
		{"a node is away", "a2 a3 b1 b2 b3 c1 c2 c3", "b1", "", "a2 b2 b3 c1 c2"},
		{"one node away is no reason to crowd a zone", "a2 b1 b2 c1 c2 c3", "b1", "", "a2 b1 b2 c1 c2"},
		{"a zone is away", "a2 a3 b1 b2 b3 c1 c2 c3", "b1 b2 b3", "", "a2 b1 b2 c1 c2 c3"},
		{"an absent witness gives way to one that answers", "a2 b1 b2 b3 c1 c2", "b1", "a2 b1 b2 c1 c2", "a2 b2 b3 c1 c2"},
		{"but not to another that is absent", "a2 b1 b2 b3 c1 c2 c3", "b1 b2 b3", "a2 b2 b3 c1 c2", "a2 b2 b3 c1 c2 c3"},
		{"a host whose zone does not count", "b1 b2 b3 c1 c2 c3", "", "", "b1 b2 b3 c1 c2"},
	} {
		zone := "a"
		if strings.HasSuffix(test.name, "does not count") {
			zone = ""
		}
		var candidates []Candidate
		for name := range strings.FieldsSeq(test.candidates) {
			candidates = append(candidates, Candidate{Name: name, Zone: name[:1]})
		}
		usable := func(name string) bool { return !strings.Contains(test.away, name) }
		chosen := chooseWitnesses(zone, candidates, usable, func(name string) bool { return strings.Contains(test.current, name) })
		got := strings.Join(slices.Sorted(slices.Values(mapped(chosen, func(c Candidate) string { return c.Name }))), " ")
		if got != test.want {
			t.Errorf("%s: got %q, want %q", test.name, got, test.want)
		}
	}
}

func TestWitnessingIsSpreadOverALargeCluster(t *testing.T) {
	var all []Candidate
	for i := range 150 {
		all = append(all, Candidate{Name: fmt.Sprint("node-", i), Address: fmt.Sprint(i), Zone: fmt.Sprint(i % 3)})
	}
	load := map[string]int{}
	for _, self := range all {
		chosen := chooseWitnesses(self.Zone, Shortlist(self, all), func(string) bool { return true }, func(string) bool { return false })
		if len(chosen) != witnessCount || slices.Contains(chosen, self) {
			t.Fatalf("%s chose %v", self.Name, chosen)
		}
		for _, c := range chosen {
			if load[c.Name]++; load[c.Name] > 3*witnessCount {
				t.Fatalf("%s witnesses %d disks", c.Name, load[c.Name])
			}
		}
	}
}

// A process that has been removed goes on claiming its old name, which is now another's.
func TestAHostGoesBackToAWitnessThatARemovedProcessStoodInFor(t *testing.T) {
	c := three(t, 6)
	c.witnessAll()
	a, successor := c.process("a").host, c.process("e")
	answeredBy := func(p *process) func() bool {
		return func() (answered bool) {
			a.stamps.update(func() {
				contact := a.stamps.contacts["e"]
				answered = contact.answering && contact.reply.Run == p.host.incarnation
			})
			return answered
		}
	}
	removed := c.boot("e", vfs.NewCrashableMem())
	defer successor.shutDown()
	successor.off.Store(true)
	c.eventually("a tries the claimed address", func() bool {
		a.Relocate("e", removed.addr)
		return answeredBy(removed)()
	})
	successor.off.Store(false)
	removed.host.Retire()
	c.eventually("a goes back", func() bool {
		a.Relocate("e", removed.addr)
		return answeredBy(successor)()
	})
}
