package replication

import (
	"slices"
	"time"
)

// play runs one seed: a few episodes of faults, after each of which every group must become whole.
// In one episode at most one disk is old or empty, as the promises assume.
func (w *world) play() {
	w.begin()
	w.runFor(w.upTo(2 * time.Second))
	for range 2 {
		w.anyEpisode()()
		w.awaitWhole()
	}
	w.clients.finish()
}

func (w *world) anyEpisode() func() {
	return pick(w, w.randomEpisode, w.forgetfulEpisode, w.forgetfulEpisode, w.splitEpisode, w.installEpisode, w.absentEpisode, w.twinEpisode, w.twinEpisode, w.forkEpisode,
		w.witnessTwinEpisode, func() { w.forgetfulWitnessEpisode(w.chance(0.3)) })
}

// begin starts the nodes, three groups and the clients.
func (w *world) begin() {
	w.clients.w, w.catalog.lastReplica, w.catalog.orders = w, 100, map[byte]uint64{}
	w.bootAll()
	w.found(keyRange{catalogKeys, simKeys})
	w.found(keyRange{0, catalogKeys - 1})
	w.found(keyRange{catalogKeys - 1, catalogKeys})
	w.earliest = map[string]simImage{}
	for _, n := range w.nodes {
		w.earliest[n.name] = n.process.image()
	}
	w.clients.issue()
}

// awaitWhole ends every fault, and waits for the repairs.
func (w *world) awaitWhole() {
	w.healAll()
	w.bootAll()
	if !w.runUntil(2*time.Minute, w.whole) {
		w.failf("the groups never became whole%s", w.describe())
	}
	if !w.runUntil(time.Minute, w.witnessed) {
		w.failf("some disk never had sure witnesses")
	}
	for _, n := range w.nodes {
		n.old = false
	}
}

// pause lets a random time pass, which is as often a few messages long as a few elections.
func (w *world) pause() {
	w.runFor(w.upTo(pick(w, 10*w.shape.latency, time.Second, 6*time.Second)))
}

// maybe injects a fault with probability p.
func (w *world) maybe(p float64, fault func()) {
	if w.chance(p) {
		fault()
	}
}

// randomEpisode mixes faults freely. Each episode uses only some kinds, which makes rare ones frequent.
func (w *world) randomEpisode() {
	victim := pick(w, w.nodes...)
	kinds := append(w.harmlessFaults(), func() { w.rollBack(victim) }, func() { w.copyDisk(victim) })
	w.strike(12, kinds)
}

func (w *world) strike(times int, kinds []func()) {
	kinds = append(slices.DeleteFunc(kinds, func(func()) bool { return w.chance(0.4) }), w.heal, w.bootAll)
	for range times {
		pick(w, kinds...)()
		w.pause()
	}
}

// harmlessFaults lists the faults and changes that lose no synced write.
func (w *world) harmlessFaults() []func() {
	anyNode := func() *simNode { return pick(w, w.nodes...) }
	onAny := func(fault func(*simProcess), what string) func() {
		return func() { w.afflict(anyNode(), what, fault) }
	}
	return []func(){
		func() { w.isolate(anyNode()) },
		func() { w.cut(anyNode(), anyNode()) },
		func() { w.separate(anyNode(), anyNode()) },
		func() { w.crash(anyNode()) },
		func() { pick(w, w.restart, w.restartProcess)(anyNode()) },
		w.powerCut,
		onAny(func(p *simProcess) { p.paused = true }, "is paused"),
		onAny(stopClock, "has its clock stopped"),
		onAny((*simProcess).stall, "has its disk stalled"),
		onAny(func(p *simProcess) { p.cutFromCatalog = true }, "is cut off from the catalog"),
		onAny(func(p *simProcess) { p.writesLeft = 1 + w.random.IntN(12) }, "will crash in a write"),
		onAny(func(p *simProcess) { p.full = true }, "has a full disk"),
		onAny(func(p *simProcess) { p.damaged = true }, "has damaged data"),
		onAny(crashInInstall, "will crash in an install"),
		onAny(stopCleanly, "is asked to stop"),
		onAny(resetConnections, "loses its connections"),
		func() { w.move(w.anyRecord()) },
		func() { w.orderSplit(w.anyRecord()) },
		func() { w.orderMerge(w.anyRecord()) },
		func() { w.preferLeader(w.anyRecord()) },
	}
}

// forgetfulEpisode aims at the rule for old disks. The victim and one other member make decisions
// that the third misses. The victim then forgets them, and is left with that third member.
func (w *world) forgetfulEpisode() {
	r := pick(w, w.anyRecord(), w.catalog.records[1]) // which is the most likely to split
	members := w.shuffledMembers(r)
	victim, behind, holder := members[0], members[1], members[2]
	reshape := func() { pick(w, w.orderSplit, w.orderSplit, w.orderMerge, w.move, w.preferLeader)(r) }
	w.maybe(0.9, w.copyDisks)
	w.maybe(0.6, func() {
		reshape()
		w.runFor(w.upTo(3 * time.Second))
	})
	w.maybe(0.2, func() { // the victim is a member that joined after its disk was copied
		w.copyDisks()
		if joiner := w.moveMember(r, victim); joiner != nil {
			victim = joiner
			w.runFor(w.upTo(5 * time.Second))
		}
	})
	w.maybe(0.4, func() { w.afflict(behind, "has its clock stopped", stopClock) })
	w.maybe(0.9, func() { w.isolate(behind) })
	w.maybe(0.2, reshape)
	w.runFor(w.upTo(7 * time.Second))
	w.maybe(0.2, func() { w.copyDisk(victim); w.pause() })

	w.rollBack(victim)
	w.maybe(0.6, func() { w.crash(holder) })
	w.maybe(0.3, func() { w.rollBackWitness(victim) })
	w.maybe(0.15, w.powerCut)
	clear(w.cuts)
	pick(w, w.isolate, w.crash, func(n *simNode) { w.separate(n, behind) }, func(n *simNode) { w.separate(n, behind) })(holder)
	w.maybe(0.6, func() { w.boot(holder) })
	w.boot(victim)
	w.runFor(w.upTo(10 * time.Second))
	w.maybe(0.3, func() { w.strike(4, append(w.harmlessFaults(), func() { w.rollBack(victim) })) })
}

// splitEpisode rolls a disk back to before a split, so that it starts the new group a second time. The only
// other member that holds that group's writes crashes at that moment.
func (w *world) splitEpisode() {
	r := w.catalog.records[1]
	members := w.shuffledMembers(r)
	victim, behind, holder := members[0], members[1], members[2]
	w.copyDisk(victim)
	w.orderSplit(r)
	w.runFor(w.upTo(4 * time.Second))
	w.isolate(behind)
	w.runFor(w.upTo(8 * time.Second))
	w.rollBack(victim)
	w.restart(holder)
	clear(w.cuts)
	w.separate(holder, behind)
	w.boot(victim)
	for end := w.clock + 8*time.Second; w.clock < end && victim.process != nil && victim.process.spawns == 0; {
		w.runFor(w.shape.latency)
	}
	w.crash(holder)
	w.runFor(w.upTo(10 * time.Second))
}

// installEpisode makes a member crash while it catches up by a snapshot, and then loses another's disk.
func (w *world) installEpisode() {
	r := w.anyRecord()
	members := w.shuffledMembers(r)
	w.crash(members[0])
	w.runFor(w.upTo(6 * time.Second))
	w.maybe(0.7, func() { pick(w, w.orderSplit, w.orderMerge)(r) })
	w.runFor(w.upTo(4 * time.Second))
	w.boot(members[0])
	w.afflict(members[0], "will crash in an install", crashInInstall)
	members[0].crashInResume = w.chance(0.3)
	crashes := w.counts.crashes
	w.runUntil(3*time.Second, func() bool { return w.counts.crashes > crashes })
	w.maybe(0.7, func() { w.restart(members[1]) })
	w.maybe(0.7, func() { pick(w, w.rollBack, w.replaceDisk)(members[2]) })
	w.pause()
}
