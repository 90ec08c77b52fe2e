package replication

import (
	"slices"
	"time"
)

// This file runs two machines under one name. The pair counts as the one old disk that the promises allow.

// machines lists the nodes, and the twin if there is one.
func (w *world) machines() []*simNode {
	if w.twin == nil {
		return w.nodes
	}
	return append(slices.Clone(w.nodes), w.twin)
}

// route returns the machine at which a process finds a name. Of twins it is either, unless only one can be reached.
func (p *simProcess) route(name string) *simNode {
	w := p.w
	if w.twin == nil || w.twin.name != name {
		return w.node(name)
	}
	both := []*simNode{w.node(name), w.twin}
	if reached := slices.DeleteFunc(slices.Clone(both), func(n *simNode) bool {
		return n.process == nil || n.process.paused || !w.reaches(p.simNode, n)
	}); len(reached) > 0 {
		both = reached
	}
	return pick(w, both...)
}

// admitted lets a process start work, unless it is to wait while its twin seems to be at work.
func (p *simProcess) admitted() bool {
	if !p.host.Admitted() && (p.w.careless || !slices.ContainsFunc(p.w.machines(), func(n *simNode) bool {
		other := n.process
		return n.name == p.name && other != nil && other.host.Admitted() && !other.paused && !other.cutFromCatalog
	})) {
		p.host.Admit()
	}
	return p.host.Admitted()
}

// restartIfSuperseded does what an owner does, but may take its time.
func (p *simProcess) restartIfSuperseded() {
	if closed(p.host.Superseded()) && p.w.chance(0.3) {
		p.w.at(0, func() {
			if !p.off {
				p.w.logf("%s has been superseded", p.name)
				p.w.restart(p.simNode)
			}
		})
	}
}

func (p *simProcess) restartIfNeeded() {
	if len(p.host.NeedsRestart()) > 0 {
		p.w.at(0, func() {
			if !p.off {
				p.w.logf("%s needs a restart", p.name)
				p.w.restartProcess(p.simNode)
			}
		})
	}
}

// startTwin starts a second machine from a copy of a node's disk, usually the newest.
func (w *world) startTwin(n *simNode) {
	w.logf("%s gets a twin", n.name)
	w.counts.twins++
	n.old = true
	w.twin = &simNode{name: n.name, zone: n.zone, old: true, images: slices.Clone(n.images), erased: n.erased, skew: w.skew()}
	if w.twin.disk = n.images[len(n.images)-1]; w.chance(0.2) {
		w.twin.disk = pick(w, n.images...)
	}
	w.careless = w.chance(0.3)
	w.boot(w.twin)
}

// emptyTwin starts the second machine again with an empty disk, like a new node that has been given a used name.
func (w *world) emptyTwin() {
	w.crash(w.twin)
	w.twin.disk = simImage{}
	w.boot(w.twin)
}

// skew returns an error for a machine's clock.
func (w *world) skew() time.Duration { return pick(w, 0, 0, w.upTo(2*time.Minute)-time.Minute) }

// endTwins stops one of the two for good.
func (w *world) endTwins() {
	if i := slices.Index(w.nodes, w.node(w.twin.name)); w.chance(0.5) {
		w.nodes[i], w.twin = w.twin, w.nodes[i]
	}
	w.stopTwin()
}

// stopTwin stops the second machine for good.
func (w *world) stopTwin() {
	w.crash(w.twin)
	w.twin.absent, w.twin, w.careless = true, nil, false
}

// outrun reports whether a later run of a node is known somewhere. Its disk is then old, though it may not have heard yet.
// Without witnesses, a node that has no replicas calls nobody and so never hears.
func (w *world) outrun(n *simNode) bool {
	return slices.ContainsFunc(w.nodes, func(other *simNode) bool {
		return other.process != nil && other.process.host.runs.latest(n.name) > n.process.host.Lineage().Epoch
	})
}

// twinEpisode has two runs of one member work in turn or at once, each with one of the other members.
func (w *world) twinEpisode() {
	r := w.anyRecord()
	members := w.shuffledMembers(r)
	reshape := func() { pick(w, w.orderSplit, w.orderMerge, w.move, w.move, w.preferLeader)(r) }
	w.runFor(w.upTo(4 * time.Second))
	w.maybe(0.3, func() { // the copy is of a member that is joining
		if joiner := w.moveMember(r, members[0]); joiner != nil {
			members[0] = joiner
			w.runFor(w.upTo(time.Second))
		}
	})
	if w.copyDisk(members[0]); len(members[0].images) == 0 {
		return
	}
	w.maybe(0.3, w.pause)
	w.startTwin(members[0])
	for range 2 + w.random.IntN(3) {
		twins, others := []*simNode{members[0], w.twin}, slices.DeleteFunc(w.shuffledMembers(r), func(n *simNode) bool { return n == members[0] })
		w.random.Shuffle(2, func(i, j int) { twins[i], twins[j] = twins[j], twins[i] })
		w.heal()
		w.bootAll()
		pick(w, w.takeTurn, w.takeTurn, w.workApart)(twins, others)
		w.maybe(0.25, reshape)
		w.maybe(0.2, func() { w.strike(2, w.harmlessFaults()) })
		w.runFor(w.upTo(8 * time.Second))
	}
	w.endTwins()
}

// takeTurn leaves the work to the first twin, perhaps without one of the other members.
func (w *world) takeTurn(twins, others []*simNode) {
	if w.chance(0.6) {
		w.afflict(twins[1], "is paused", func(p *simProcess) { p.paused = true })
	} else {
		w.afflict(twins[1], "has its clock stopped", stopClock)
		w.afflict(twins[1], "is cut off from the catalog", func(p *simProcess) { p.cutFromCatalog = true })
		w.isolate(twins[1])
	}
	w.maybe(0.5, func() { w.runFor(w.upTo(3 * time.Second)) })
	w.maybe(0.7, func() { pick(w, w.isolate, w.crash)(others[0]) })
}

// workApart puts each twin on a side of its own, with one other member. The rest are on either side, or reach both.
func (w *world) workApart(twins, others []*simNode) {
	w.afflict(twins[1], "is cut off from the catalog", func(p *simProcess) { p.cutFromCatalog = true })
	sides := [2][]*simNode{{twins[0], others[0]}, {twins[1], others[1]}}
	bias := pick(w, 0, 0, 0.3, 1)
	for _, n := range w.nodes {
		if !slices.Contains(slices.Concat(sides[:]...), n) && w.chance(0.7) {
			side := &sides[0]
			if w.chance(bias) {
				side = &sides[1]
			}
			*side = append(*side, n)
		}
	}
	for _, a := range sides[0] {
		for _, b := range sides[1] {
			w.separate(a, b)
		}
	}
}

// forkEpisode runs a member from an empty disk while few others hear of it, and then from a copy of its first disk,
// whose witnesses may have missed that whole run.
func (w *world) forkEpisode() {
	members := w.shuffledMembers(w.anyRecord())
	victim, behind, holder := members[0], members[1], members[2]
	w.runFor(w.upTo(4 * time.Second))
	w.copyDisk(victim)
	w.crash(victim)
	first := victim.disk
	w.rollBack(victim)
	w.maybe(0.7, func() { victim.disk = w.earliest[victim.name] })
	for _, n := range w.nodes {
		if !slices.Contains(members, n) {
			w.separate(victim, n)
		}
	}
	w.boot(victim)
	w.runFor(w.upTo(6 * time.Second))
	w.isolate(behind)
	w.runFor(w.upTo(8 * time.Second))
	w.crash(holder)
	w.crash(victim)
	victim.disk = first
	clear(w.cuts)
	w.separate(victim, behind)
	w.boot(victim)
	w.runFor(w.upTo(2 * time.Second))
	clear(w.cuts)
	w.runFor(w.upTo(10 * time.Second))
}

// witnessTwinEpisode has a member's stamps taken by a clone of one of its witnesses, while the original is cut off with
// two more. The member then returns with an older disk, and only those three are left to judge it.
func (w *world) witnessTwinEpisode() {
	if !w.hasWitnesses() {
		return
	}
	w.awaitWhole()
	members := w.shuffledMembers(w.anyRecord())
	victim, behind, holder := members[0], members[1], members[2]
	witnesses := mapped(victim.process.host.Witnesses(), w.node)
	w.random.Shuffle(len(witnesses), func(i, j int) { witnesses[i], witnesses[j] = witnesses[j], witnesses[i] })
	// No group may have two old disks.
	i := slices.IndexFunc(witnesses, func(n *simNode) bool { return !w.shareAGroup(n, victim) })
	if i < 0 {
		return
	}
	original := witnesses[i]
	far, near := []*simNode{original, behind}, []*simNode{holder}
	room := 2
	if slices.Contains(witnesses, behind) {
		room--
	}
	for _, n := range witnesses {
		switch {
		case slices.Contains(far, n) || n == holder:
		case room > 0:
			far, room = append(far, n), room-1
		default:
			near = append(near, n)
		}
	}

	w.copyDisk(victim)
	w.maybe(0.4, func() { // at first the original is still in touch
		w.setApart(far[1:]...)
		w.pause()
		w.maybe(0.3, func() { w.copyDisk(victim) })
		clear(w.cuts)
	})
	w.cloneNow(original)
	w.maybe(0.2, w.emptyTwin)
	w.setApart(far...)
	w.afflict(original, "is cut off from the catalog", func(p *simProcess) { p.cutFromCatalog = true })
	w.runFor(w.upTo(10 * time.Second))
	w.maybe(0.2, func() { w.restart(victim); w.pause() })
	w.maybe(0.3, func() { // it reboots, and recovers from every member if it is not proven
		w.crash(victim)
		w.boot(victim)
		w.maybe(0.7, func() { w.copyDisk(victim) })
		delete(w.cuts, [2]*simNode{victim, behind})
		delete(w.cuts, [2]*simNode{behind, victim})
		w.runFor(w.upTo(4 * time.Second))
		w.separate(victim, behind)
		w.runFor(w.upTo(8 * time.Second))
	})
	w.maybe(0.2, func() { w.copyDisk(victim); w.pause() })

	for _, n := range near {
		w.crash(n)
	}
	w.stopTwin()
	w.rollBack(victim)
	clear(w.cuts)
	w.boot(victim)
	w.runFor(w.upTo(15 * time.Second))
}

func (w *world) shareAGroup(a, b *simNode) bool {
	return slices.ContainsFunc(w.catalog.records, func(r *simRecord) bool {
		nodes := mapped(slices.Concat(r.want.Members, r.want.Leaving), func(m Member) *simNode { return w.node(m.Node) })
		return slices.Contains(nodes, a) && slices.Contains(nodes, b)
	})
}
