package replication

import (
	"slices"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/replication/wire"
)

// playSleep runs a script on a group that may sleep, with no clients and no slow sweep. It is given the members' nodes, the leader's first.
func playSleep(t *testing.T, script func(w *world, r *simRecord, nodes []*simNode)) {
	t.Helper()
	playScript(t, 6, func(w *world, _ *simRecord) {
		r := w.catalog.record(2)
		w.shape.sleeps, w.shape.mixed, w.clients.stopped = true, false, true
		w.hurryFills(0)
		w.awaitWhole()
		w.mustServe(r.keys.lo)
		w.runFor(checkpointBeats * defaultBeat)
		// A follower may not have heard that a late one has the write too.
		leader := w.leaderFirst(r)[0]
		leader.process.execute(func() { g := w.replicaOn(r, leader); g.post(g.replica.tellLeader) })
		w.runFor(checkpointBeats * defaultBeat)
		w.setSweep(1 << 40)
		script(w, r, w.leaderFirst(r))
		w.setSweep(1)
	})
}

func (w *world) setSweep(every int64) {
	w.sweepEvery = every
	for _, n := range w.nodes {
		if n.process != nil {
			n.process.host.sleepers.every = every
		}
	}
}

func (w *world) replicaOn(r *simRecord, n *simNode) *Group {
	return w.machineOf(r, r.want.Members[slices.IndexFunc(r.want.Members, func(m Member) bool { return m.Node == n.name })]).handle
}

// mustSleep fails unless the replicas on some nodes fall asleep with no election, and stay so.
func (w *world) mustSleep(r *simRecord, term uint64, nodes ...*simNode) {
	w.runFor(30 * time.Second)
	for _, n := range nodes {
		if g := w.replicaOn(r, n); !g.Status().Asleep || g.Status().Term != term || !g.replica.nextAlarm().IsZero() {
			w.failf("%s does not sleep in term %d%s", n.name, term, w.describe())
		}
	}
}

// mustElect fails unless the group gets a leader with no request.
func (w *world) mustElect(r *simRecord) {
	if !w.runUntil(30*time.Second, func() bool { return w.leads(r) }) {
		w.failf("group %d has no leader%s", r.group, w.describe())
	}
}

func (w *world) request(r *simRecord, n *simNode) {
	n.process.execute(func() { _ = w.replicaOn(r, n).CheckLeader() })
}

func TestFollowersSleepUntilARequestReachesEither(t *testing.T) {
	for asked, name := range map[int]string{1: "one", 2: "the other"} {
		t.Run(name, func(t *testing.T) {
			playSleep(t, func(w *world, r *simRecord, nodes []*simNode) {
				term := w.replicaOn(r, nodes[0]).Status().Term
				w.crash(nodes[0])
				w.mustSleep(r, term, nodes[1:]...)
				w.request(r, nodes[asked])
				w.mustElect(r)
			})
		})
	}
}

func TestTheSlowSweepWakesASleepingGroup(t *testing.T) {
	playSleep(t, func(w *world, r *simRecord, nodes []*simNode) {
		term := w.replicaOn(r, nodes[0]).Status().Term
		w.crash(nodes[0])
		w.mustSleep(r, term, nodes[1:]...)
		w.setSweep(1)
		w.mustElect(r)
	})
}

func TestAGroupSleepsThroughACutAndItsEnd(t *testing.T) {
	playSleep(t, func(w *world, r *simRecord, nodes []*simNode) {
		term := w.replicaOn(r, nodes[0]).Status().Term
		w.isolate(nodes[0])
		if w.mustSleep(r, term, nodes[1:]...); w.replicaOn(r, nodes[0]).Status().Asleep {
			w.failf("a replica without a quorum shows as asleep")
		}
		w.heal()
		w.mustSleep(r, term, nodes...)
	})
}

func TestAnOrderWakesASleepingGroup(t *testing.T) {
	playSleep(t, func(w *world, r *simRecord, nodes []*simNode) {
		term := w.replicaOn(r, nodes[0]).Status().Term
		w.crash(nodes[0])
		w.mustSleep(r, term, nodes[1:]...)
		w.moveMember(r, nodes[0])
		w.mustElect(r)
	})
}

// writeWithout cuts a follower off, and has the leader commit a write. No request reaches the followers, which would wake them.
func (w *world) writeWithout(r *simRecord, leader, follower *simNode) {
	w.isolate(follower)
	w.runFor(5 * time.Second)
	w.clients.only = leader
	w.mustServe(r.keys.lo)
	w.clients.only = nil
}

// The write would otherwise have one copy for as long as the group slept.
func TestAGroupDoesNotSleepWhileAMemberLacksAWrite(t *testing.T) {
	playSleep(t, func(w *world, r *simRecord, nodes []*simNode) {
		w.writeWithout(r, nodes[0], nodes[2])
		w.runFor(5 * time.Second)
		w.crash(nodes[0])
		w.runFor(5 * time.Second)
		w.heal()
		w.mustElect(r)
	})
}

// The two others restart meanwhile, and so forget that it lags.
func TestASleepingGroupWakesWhenAMemberReturnsThatLacksAWrite(t *testing.T) {
	playSleep(t, func(w *world, r *simRecord, nodes []*simNode) {
		w.writeWithout(r, nodes[0], nodes[2])
		w.runFor(2 * checkpointBeats * defaultBeat)
		term := w.replicaOn(r, nodes[0]).Status().Term
		w.restartSynced(nodes[:2]...)
		w.mustSleep(r, term, nodes[:2]...)
		w.heal()
		w.mustElect(r)
	})
}

// restartSynced restarts processes together, with all that they have written.
func (w *world) restartSynced(nodes ...*simNode) {
	for _, n := range nodes {
		n.process.execute(func() { n.process.host.store([]byte("x"), new(wire.Basis)) })
		w.crash(n)
	}
	w.bootAll()
}

func TestAReplicaThatIsWokenInVainNoLongerShowsAsAsleep(t *testing.T) {
	playSleep(t, func(w *world, r *simRecord, nodes []*simNode) {
		term := w.replicaOn(r, nodes[0]).Status().Term
		w.crash(nodes[0])
		w.mustSleep(r, term, nodes[1:]...)
		for _, n := range w.nodes { // the witnesses, which two votes need
			if !slices.Contains(nodes, n) {
				w.crash(n)
			}
		}
		w.request(r, nodes[1])
		w.runFor(2 * wakeLimit * defaultBeat)
		if w.leads(r) || w.replicaOn(r, nodes[1]).Status().Asleep || w.replicaOn(r, nodes[2]).Status().Asleep {
			w.failf("it has a leader, or shows as asleep%s", w.describe())
		}
	})
}

func TestAnUnchangedGroupIsSettledWithNoMessageOfItsOwn(t *testing.T) {
	playSleep(t, func(w *world, r *simRecord, nodes []*simNode) {
		term := w.replicaOn(r, nodes[0]).Status().Term
		w.restartSynced(nodes...)
		w.mustSleep(r, term, nodes...)
		for _, n := range nodes {
			if w.replicaOn(r, n).replica.lastSent != 0 {
				w.failf("the replica on %s has sent a message", n.name)
			}
		}
		w.mustServe(r.keys.lo)
	})
}

// That run may have had other witnesses, so those that the disk names prove nothing.
func TestASettlementTellsOfARunThatTheDiskDoesNotAccountFor(t *testing.T) {
	playSleep(t, func(w *world, r *simRecord, nodes []*simNode) {
		victim, present, absent := nodes[1], nodes[0], nodes[2]
		epoch := victim.process.host.Lineage().Epoch
		victim.process.execute(func() { victim.process.host.store([]byte("x"), new(wire.Basis)) })
		w.crash(victim)
		w.crash(absent)
		w.runFor(5 * time.Second)
		present.process.host.runs.meet(victim.name, &Lineage{Epoch: epoch + 1})
		w.boot(victim)
		if w.runFor(20 * time.Second); w.replicaOn(r, victim).Status().Phase != Recovering {
			w.failf("%s has recovered without %s%s", victim.name, absent.name, w.describe())
		}
	})
}

func TestASettlementForAnotherRunIsIgnored(t *testing.T) {
	p := watchedPeer()
	p.host.incarnation = 7
	for run, want := range []bool{6: false, 7: true} {
		p.takeSettlement(&wire.Envelope{Run: uint64(run), Settlement: &wire.Settlement{Groups: []uint64{1}, Digests: []uint64{2}}})
		if taken := p.settlement.digests != nil; taken != want {
			t.Errorf("a settlement for run %d: taken is %v", run, taken)
		}
	}
}
