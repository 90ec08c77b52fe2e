package replication

import (
	"slices"
	"time"
)

// play runs one seed: a few spells of faults, after each of which every group must become whole.
// In one spell at most one disk is old or empty, as the promises assume.
func (w *world) play() {
	w.clients.w, w.catalog.lastReplica, w.catalog.orders = w, 100, map[byte]uint64{}
	w.bootAll()
	w.found(keyRange{catalogKeys, simKeys})
	w.found(keyRange{0, catalogKeys - 1})
	w.found(keyRange{catalogKeys - 1, catalogKeys})
	w.clients.issue()
	w.runFor(w.upTo(2 * time.Second))
	for range 2 {
		pick(w, w.randomSpell, w.forgetfulSpell, w.forgetfulSpell, w.installSpell, w.absentSpell)()
		w.awaitWhole()
	}
	w.clients.finish()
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

// randomSpell mixes faults freely. Each spell uses only some kinds, which makes rare ones frequent.
func (w *world) randomSpell() {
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
		func() { w.restart(anyNode()) },
		w.powerCut,
		onAny(func(p *simProcess) { p.paused = true }, "is paused"),
		onAny(stopClock, "has its clock stopped"),
		onAny((*simProcess).stall, "has its disk stalled"),
		onAny(func(p *simProcess) { p.cutFromCatalog = true }, "is cut off from the catalog"),
		onAny(func(p *simProcess) { p.writesLeft = 1 + w.random.IntN(12) }, "will crash in a write"),
		onAny(func(p *simProcess) { p.full = true }, "has a full disk"),
		onAny(crashInInstall, "will crash in an install"),
		onAny(resetConnections, "loses its connections"),
		func() { w.move(w.anyRecord()) },
		func() { w.orderSplit(w.anyRecord()) },
		func() { w.orderMerge(w.anyRecord()) },
		func() { w.preferLeader(w.anyRecord()) },
	}
}

// forgetfulSpell aims at the rule for old disks. The victim and one other member make decisions
// that the third misses. The victim then forgets them, and is left with that third member.
func (w *world) forgetfulSpell() {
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

// installSpell makes a member crash while it catches up by a snapshot, and then loses another's disk.
func (w *world) installSpell() {
	r := w.anyRecord()
	members := w.shuffledMembers(r)
	w.crash(members[0])
	w.runFor(w.upTo(6 * time.Second))
	w.maybe(0.7, func() { pick(w, w.orderSplit, w.orderMerge)(r) })
	w.runFor(w.upTo(4 * time.Second))
	w.boot(members[0])
	w.afflict(members[0], "will crash in an install", crashInInstall)
	crashes := w.counts.crashes
	w.runUntil(3*time.Second, func() bool { return w.counts.crashes > crashes })
	w.maybe(0.7, func() { w.restart(members[1]) })
	w.maybe(0.7, func() { pick(w, w.rollBack, w.replaceDisk)(members[2]) })
	w.pause()
}

func stopClock(p *simProcess)      { p.clockStopped = true }
func crashInInstall(p *simProcess) { p.crashInInstall = true }

func resetConnections(p *simProcess) {
	for _, l := range p.links {
		if l.connection != nil {
			l.connection.reset()
		}
	}
}

func (w *world) afflict(n *simNode, what string, fault func(*simProcess)) {
	if n.process != nil {
		w.logf("%s %s", n.name, what)
		fault(n.process)
	}
}

func (w *world) anyRecord() *simRecord { return pick(w, w.catalog.records...) }

func (w *world) shuffledMembers(r *simRecord) (nodes []*simNode) {
	for _, i := range w.random.Perm(len(r.want.Members)) {
		nodes = append(nodes, w.node(r.want.Members[i].Node))
	}
	return nodes
}

func (w *world) move(r *simRecord) { w.moveMember(r, w.shuffledMembers(r)[0]) }

// moveMember moves a node's member to another node of its zone, and returns that node or nil.
func (w *world) moveMember(r *simRecord, from *simNode) *simNode {
	free := slices.DeleteFunc(slices.Clone(w.nodes), func(n *simNode) bool {
		return n.zone != from.zone || slices.ContainsFunc(slices.Concat(r.want.Members, r.want.Leaving), func(m Member) bool { return m.Node == n.name })
	})
	i := slices.IndexFunc(r.want.Members, func(m Member) bool { return m.Node == from.name })
	if len(free) == 0 || i < 0 {
		return nil
	}
	to := pick(w, free...)
	w.replace(r, r.want.Members[i].ID, to.name)
	return to
}

func (w *world) preferLeader(r *simRecord) {
	r.edit(func(want *Want) { want.Leader = pick(w, want.Members...).ID })
}

func (w *world) cut(from, to *simNode) {
	w.logf("%s cannot reach %s", from.name, to.name)
	w.cuts[[2]*simNode{from, to}] = true
}

func (w *world) separate(a, b *simNode) {
	w.cut(a, b)
	w.cut(b, a)
}

func (w *world) isolate(n *simNode) {
	for _, other := range w.nodes {
		w.separate(n, other)
	}
}

func (w *world) heal() {
	w.logf("the faults end")
	clear(w.cuts)
	for _, n := range w.nodes {
		if n.process != nil {
			n.process.mend()
		}
	}
}

// healAll also calls off the crashes that are planned.
func (w *world) healAll() {
	w.heal()
	for _, n := range w.nodes {
		if p := n.process; p != nil {
			p.writesLeft, p.crashInInstall = 0, false
		}
	}
}

func (w *world) bootAll() {
	for _, n := range w.nodes {
		w.boot(n)
	}
}

func (w *world) restart(n *simNode) {
	w.crash(n)
	w.boot(n)
}

func (w *world) powerCut() {
	for _, n := range w.nodes {
		w.crash(n)
	}
	w.bootAll()
}

func (w *world) copyDisk(n *simNode) {
	if n.process != nil {
		w.logf("%s has its disk copied", n.name)
		n.images = append(n.images, n.process.image())
	}
}

// rollBack stops a node and gives it an empty disk or a copy, usually the newest. That copy may be
// from a history which an earlier rollback has abandoned.
func (w *world) rollBack(n *simNode) {
	w.crash(n)
	w.counts.rollbacks++
	image := len(n.images) - 1
	if w.chance(0.3) {
		image = w.random.IntN(len(n.images)+1) - 1
	}
	w.logf("%s is rolled back to copy %d", n.name, image)
	if n.disk, n.old = (simImage{}), true; image >= 0 {
		n.disk = n.images[image]
	}
}

func (w *world) copyDisks() {
	for _, n := range w.nodes {
		w.copyDisk(n)
	}
}

// replaceDisk gives a node an empty disk, and its members new ids, as the real catalog does.
func (w *world) replaceDisk(n *simNode) {
	w.crash(n)
	w.logf("%s gets a new disk", n.name)
	n.disk, n.old = simImage{}, true
	for _, r := range w.catalog.records {
		if i := slices.IndexFunc(r.want.Members, func(m Member) bool { return m.Node == n.name }); i >= 0 {
			w.replace(r, r.want.Members[i].ID, n.name)
		}
	}
}
