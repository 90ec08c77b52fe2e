package replication

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/base/slowtest"
)

func TestAnEmptiedWitnessBesideAnAbsentMemberBlocksNothing(t *testing.T) {
	playScript(t, 6, func(w *world, r *simRecord) {
		away := w.shuffledMembers(r)[0]
		emptied := w.nodes[slices.IndexFunc(w.nodes, func(n *simNode) bool { return n.zone == away.zone && n != away })]
		w.keepAway(away)
		w.replaceDisk(emptied)
		w.powerCut()
		w.mustServe(r.keys.lo)
		away.absent = false
	})
}

func TestCleanStopsInQuickSuccessionWhileAZoneIsAway(t *testing.T) {
	stopInQuickSuccession(t, (*world).restartProcess)
}

func TestCleanRebootsInQuickSuccessionWhileAZoneIsAway(t *testing.T) {
	stopInQuickSuccession(t, (*world).restart)
}

// Each process is asked to stop as soon as the last has been proven, before that one has heard from it.
func stopInQuickSuccession(t *testing.T, restart func(*world, *simNode)) {
	playScript(t, 6, func(w *world, r *simRecord) {
		for _, n := range w.nodes {
			if n.zone == "0" {
				w.keepAway(n)
			}
		}
		for _, n := range slices.Concat(w.nodes, w.nodes) {
			if stopping := n.process; stopping != nil {
				stopCleanlyAnd(stopping, restart)
				if !w.runUntil(servesWithin, func() bool { return stopping.off && n.process.host.Proven() }) {
					w.failf("%s was not proven", n.name)
				}
			}
		}
		w.mustServe(r.keys.lo)
		for _, n := range w.nodes {
			n.absent = false
		}
	})
}

func TestACleanStopMakesARestartedWitnessSure(t *testing.T) {
	if proven, _ := stopCleanlyAfterAWitness(t, (*cluster).restartProcess); !proven {
		t.Error("a is not proven")
	}
}

// The witness may be a clone. Its original and the two that are absent could then hold a later stamp.
func TestAfterAWitnessRebootedAsTwoWereLostEvenACleanStopWaitsForOneOfThem(t *testing.T) {
	proven, awaitProofByFour := stopCleanlyAfterAWitness(t, (*cluster).restart)
	if proven {
		t.Fatal("a is proven by three witnesses, of which one may be a clone")
	}
	awaitProofByFour()
}

// stopCleanlyAfterAWitness loses two of a's witnesses, restarts a third and then a, and reports whether the three prove it.
// Its function brings a fourth back, and waits for the proof.
func stopCleanlyAfterAWitness(t *testing.T, restart func(*cluster, string)) (proven bool, awaitProofByFour func()) {
	c := newCluster(t, 6, longBeat)
	for _, node := range c.nodes {
		c.process(node).host.Repaired()
	}
	for _, node := range []string{"a", "d"} { // d needs its own to show that its last run has ended
		c.offerWitnesses(node)
		s := &c.process(node).host.stamps
		c.eventually(node+"'s witnesses are sure", func() (sure bool) {
			s.update(func() {
				s.reviewedAt = -1
				sure = s.witnessed >= s.changedAt && len(s.witnesses) > 0 && s.begun == s.stored &&
					!slices.ContainsFunc(s.sortedContactsLocked(), func(c *contact) bool { return c.ended < c.calls || !c.reply.GetSure() })
			})
			return sure
		})
	}
	a := c.process("a").host
	lostDisk := c.powerOff("c")
	c.powerOff("f")
	restart(c, "d")
	find := func(h *Host, witness string, due int64) (answered bool) {
		h.stamps.update(func() {
			w := h.stamps.contacts[witness]
			w.due, w.address, w.home = due, c.resolve(witness), c.resolve(witness)
			if answered = w.reply != nil; answered {
				w.reply.NotFirm = false // so that only the witness's run decides
			}
		})
		return answered
	}
	find(a, "d", math.MaxInt64)
	a.StepAside(t.Context())
	restart(c, "a")
	a = c.process("a").host
	c.eventually("three witnesses have answered", func() bool {
		return find(a, "b", 0) && find(a, "d", 0) && find(a, "e", 0)
	})
	return a.Proven(), func() {
		c.boot("c", lostDisk)
		c.eventually("a is proven", func() bool { return find(a, "c", 0) && a.Proven() })
	}
}

// The episode that loses a zone restarts a node once the hosts' own state says that it may. This holds that to the clock:
// the promised second, and another for the proof after a reboot. Requests have the witnesses called sooner than on idle
// nodes, but they also keep a call under way, which hangs if it meets the crash.
func TestNodesMayCrashSoonAfterEachOtherWhileAZoneIsAway(t *testing.T) {
	slowtest.SkipIfShort(t)
	for what, c := range map[string]struct {
		restart func(*world, *simNode)
		gap     time.Duration
	}{
		"processes": {(*world).restartProcess, time.Second},
		"machines":  {(*world).restart, 2 * time.Second},
	} {
		for state, idle := range map[string]bool{"idle": true, "busy": false} {
			t.Run(state+" "+what, func(t *testing.T) {
				playScript(t, 6, func(w *world, r *simRecord) {
					w.clients.stopped = idle
					w.setApart(w.zone("0")...)
					w.runFor(5 * time.Second)
					for _, n := range slices.Concat(w.zone("1"), w.zone("2")) {
						c.restart(w, n)
						w.runFor(c.gap)
					}
					w.mustServe(r.keys.lo)
				})
			})
		}
	}
}

func TestASecondZoneMayFailAsSoonAsTheFirstIsBack(t *testing.T) {
	slowtest.SkipIfShort(t)
	playScript(t, 9, func(w *world, r *simRecord) {
		w.setApart(w.zone("0")...)
		w.runFor(30 * time.Second)
		clear(w.cuts)
		w.setApart(w.zone("1")...)
		w.mustServe(r.keys.lo)
	})
}

func TestASecondZoneMayFailAsSoonAsTheFirstIsBackWithoutADeadNode(t *testing.T) {
	slowtest.SkipIfShort(t)
	playScript(t, 9, func(w *world, r *simRecord) {
		members := w.shuffledMembers(r)
		dead := w.nodes[slices.IndexFunc(w.nodes, func(n *simNode) bool { return n.zone == "0" && !slices.Contains(members, n) })]
		w.keepAway(dead)
		w.runFor(time.Minute)
		w.setApart(w.zone("0")...)
		w.runFor(time.Minute)
		clear(w.cuts)
		w.setApart(w.zone("1")...)
		w.mustServe(r.keys.lo)
		dead.absent = false
	})
}

// A restore replaces a dead node's replicas after 3 s, and may succeed just after that.
func TestAZoneMayFailSoonAfterANodeOfAnotherDied(t *testing.T) {
	playScript(t, 9, func(w *world, r *simRecord) {
		members := w.shuffledMembers(r)
		dead := w.nodes[slices.IndexFunc(w.nodes, func(n *simNode) bool { return n.zone == "0" && !slices.Contains(members, n) })]
		w.crash(dead)
		w.runFor(6 * time.Second) // a simulated call takes 2 s to fail
		w.setApart(w.zone("1")...)
		w.mustServe(r.keys.lo)
	})
}

func TestAWitnessMayFailDuringALongOutageOfAZone(t *testing.T) {
	slowtest.SkipIfShort(t)
	playScript(t, 9, func(w *world, r *simRecord) {
		w.setApart(w.zone("0")...)
		w.runFor(30 * time.Second)
		w.isolate(w.nodes[slices.IndexFunc(w.nodes, func(n *simNode) bool { return n.zone == "1" && !slices.Contains(w.shuffledMembers(r), n) })])
		w.mustServe(r.keys.lo)
	})
}

func TestAProcessMayCrashAsItTakesASixthWitness(t *testing.T) {
	slowtest.SkipIfShort(t)
	playScript(t, 7, func(w *world, r *simRecord) {
		members := w.shuffledMembers(r)
		n := members[slices.IndexFunc(members, func(n *simNode) bool { return n.zone == "1" })]
		w.runFor(w.upTo(candidateBeats * defaultBeat))
		w.setApart(w.zone("2")...)
		for end := w.clock + time.Minute; len(n.process.host.stamps.witnesses) == witnessCount; w.runFor(time.Millisecond / 10) {
			if w.clock > end {
				w.failf("%s never took a sixth witness", n.name)
			}
		}
		for s := &n.process.host.stamps; s.stored < s.changedAt; {
			w.runFor(time.Millisecond / 10)
		}
		w.restartProcess(n)
		if !w.runUntil(servesWithin, n.process.host.Proven) {
			w.failf("%s was not proven", n.name)
		}
	})
}

func TestLackingCountsEachSetOfWitnesses(t *testing.T) {
	for witnesses, want := range map[string]string{"abcXY": "", "abXYZ": "XYZ", "abcXYZ": "", "abcXYZabcXY": "", "abcXYZabXYZ": "XYZ", "abcXYZabcXYZ": ""} {
		lacking := Lacking(strings.Split(witnesses, ""), func(string) bool { return false }, func(name string) bool { return name < "a" })
		if got := strings.Join(lacking, ""); got != want {
			t.Errorf("%s lacks %q, want %q", witnesses, got, want)
		}
	}
}

// That is the step which the status of the cluster advises.
func TestOneMoreNodeInASmallZoneGivesEveryNodeWitnesses(t *testing.T) {
	all := mapped(strings.Fields("a1 a2 a3 b1 b2 c1 d1"), func(name string) Candidate { return Candidate{Name: name, Address: name, Zone: name[:1]} })
	for _, self := range all {
		if !CanBeWitnessed(self.Zone, Shortlist(self, all)) {
			t.Errorf("%s has none", self.Name)
		}
	}
}

// A node must take writes while any other zone is lost. Those who then know of them are the nodes that are left. One of those
// may later be absent, and the node's whole zone or any one other node may be rolled back with it. Somebody must still remember.
func TestAllNodesHaveWitnessesInEveryLayoutThatAllowsProofs(t *testing.T) {
	for layout := range 6 * 6 * 6 * 6 * 6 {
		var all []Candidate
		sizes := map[string]int{}
		for zone, rest := 'a', layout; rest > 0; zone, rest = zone+1, rest/6 {
			for i := range rest % 6 {
				name := fmt.Sprint(string(zone), i)
				all = append(all, Candidate{Name: name, Address: name, Zone: string(zone)})
				sizes[string(zone)]++
			}
		}
		if len(all) < FewestWitnessed {
			continue
		}
		possible, witnessed := true, true
		for _, self := range all {
			witnessed = witnessed && CanBeWitnessed(self.Zone, Shortlist(self, all))
			for lost, size := range sizes {
				remember := len(all) - size - 2 - max(sizes[self.Zone]-1, 1)
				possible = possible && (len(sizes) < 3 || lost == self.Zone || remember > 0)
			}
		}
		if witnessed != possible {
			t.Fatalf("with zones of %v, proofs are possible: %t", sizes, possible)
		}
	}
}

func TestOnlyACallThatMayHangOnAnEarlierRunIsGivenUp(t *testing.T) {
	playScript(t, 6, func(w *world, _ *simRecord) {
		s := &w.nodes[0].process.host.stamps
		c := s.contacts[s.witnesses[0].Name]
		for _, answering := range []bool{false, true} {
			s.update(func() { c.due = 0 })
			call := c.calls
			c.answering = answering
			if s.callNewRun(c.name, c.reply.Run+1); (c.calls != call) != answering {
				w.failf("answering: %t, but call %d was followed by %d", answering, call, c.calls)
			}
		}
	})
}
