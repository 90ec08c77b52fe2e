package replication

import "slices"

// This file has the single faults and changes that episodes are made of.

func stopClock(p *simProcess)      { p.clockStopped = true }
func crashInInstall(p *simProcess) { p.crashInInstall = true }

// stopCleanly begins what StepAside does, and restarts the process soon after.
func stopCleanly(p *simProcess) { stopCleanlyAnd(p, (*world).restart) }

func stopCleanlyAnd(p *simProcess, restart func(*world, *simNode)) {
	p.at(0, func() {
		p.host.stopping.Store(true)
		p.host.greet()
		for _, m := range p.machines {
			m.handle.post(func() {
				if l := m.handle.replica.leadership; l != nil {
					l.yielding, l.heartbeat = true, true
				}
			})
		}
	})
	var since uint64
	var end func()
	limit := p.w.clock + makeSureLimit*defaultBeat
	end = func() {
		if len(p.host.stamps.callUnsure(since)) > 0 && p.w.clock < limit {
			p.at(p.w.shape.latency, end)
			return
		}
		p.w.at(0, func() {
			if p.off {
				return
			}
			if !p.stalled {
				p.execute(p.host.runs.storeStop)
			}
			if !p.off {
				p.w.maybe(0.3, func() { p.w.copyDisk(p.simNode) })
				restart(p.w, p.simNode)
			}
		})
	}
	p.at(0, func() { since = p.host.stamps.check(func() {}) })
	p.at(p.w.upTo(defaultBeat), end)
}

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
	for _, other := range w.machines() {
		w.separate(n, other)
	}
}

func (w *world) heal() {
	w.logf("the faults end")
	clear(w.cuts)
	for _, n := range w.machines() {
		if n.process != nil {
			n.process.mend()
		}
	}
}

// healAll also calls off the crashes that are planned.
func (w *world) healAll() {
	w.heal()
	for _, n := range w.nodes {
		n.crashInResume = false
		if p := n.process; p != nil {
			p.writesLeft, p.crashInInstall = 0, false
		}
	}
}

func (w *world) bootAll() {
	for _, n := range w.machines() {
		w.boot(n)
	}
}

// restart reboots a node's machine.
func (w *world) restart(n *simNode) {
	w.crash(n)
	w.boot(n)
}

// restartProcess replaces a node's process. It loses what a power cut would, but its machine stays up.
func (w *world) restartProcess(n *simNode) {
	lockID := n.lockID
	w.crash(n)
	n.lockID = lockID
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
	n.skew = w.skew()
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
		n.erased = slices.Concat(n.erased, r.want.Members, r.want.Leaving)
		if i := slices.IndexFunc(r.want.Members, func(m Member) bool { return m.Node == n.name }); i >= 0 {
			w.replace(r, r.want.Members[i].ID, n.name)
		}
	}
}
