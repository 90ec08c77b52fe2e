package replication

import (
	"errors"
	"slices"
	"strings"
	"time"
)

// This file does for a simulated process what a node does with the catalog's records.

func (p *simProcess) reopenAll() {
	for _, s := range p.host.Stored() {
		if s.Dataless {
			s.State = nil
		}
		m := p.newMachine(name{s.Group, s.Replica}, s.State)
		g, err := p.host.Reopen(s.Group, s.Replica, m.machine())
		must(err)
		p.adopt(m, g)
	}
}

func (p *simProcess) adopt(m *simMachine, g *Group) {
	m.handle = g
	p.machines = append(slices.DeleteFunc(slices.Clone(p.machines), func(o *simMachine) bool { return o.name == m.name }), m)
}

func (p *simProcess) machineOf(n name) *simMachine {
	if i := slices.IndexFunc(p.machines, func(m *simMachine) bool { return m.name == n }); i >= 0 {
		return p.machines[i]
	}
	return nil
}

func (p *simProcess) changed(g *Group) {
	p.w.checkLeader(g)
	if p.w.trace != nil {
		p.w.logf("%s %v: %+v", p.name, g.name, g.Status())
	}
	if !p.reconciling {
		p.reconciling = true
		p.at(4*p.w.delay(), func() {
			p.reconciling = false
			p.reconcile()
		})
	}
}

// reconcile does what a node does with the catalog's records.
func (p *simProcess) reconcile() {
	if p.w.borrowing && !p.reconciled && p.w.chance(0.8) {
		p.cutFromCatalog = true
		p.at(p.w.upTo(20*time.Second), func() { p.cutFromCatalog = false })
	}
	if p.reconciled = true; p.w.borrowing && p.cutFromCatalog && !p.introduced && !p.stalled {
		p.borrow()
	}
	if p.cutFromCatalog || p.stalled || !p.admitted() {
		return
	}
	for _, m := range p.machines {
		r, status := p.w.catalog.record(m.group), m.handle.Status()
		if r != nil && (hasMember(r.want.Members, m.replica) || hasMember(r.want.Leaving, m.replica) && !p.succeeded(r)) {
			p.tend(m, r, status)
			continue
		}
		must(m.handle.Destroy())
		p.machines = slices.DeleteFunc(slices.Clone(p.machines), func(o *simMachine) bool { return o == m })
	}
	for _, r := range p.w.catalog.records {
		// A leaving member is started too, since the group may need its vote to remove it.
		leaving := slices.DeleteFunc(slices.Clone(r.want.Leaving), func(m Member) bool { return slices.Contains(p.erased, m) })
		members := slices.Concat(r.want.Members, leaving)
		i := slices.IndexFunc(members, func(m Member) bool { return m.Node == p.name })
		if i >= 0 && !slices.ContainsFunc(p.machines, func(m *simMachine) bool { return m.group == r.group }) {
			p.join(name{r.group, members[i].ID}, r)
		}
	}
	if !p.introduced {
		p.introduced = true
		p.host.SetCandidates(p.zone, Shortlist(p.candidate(), mapped(p.w.nodes, (*simNode).candidate)), nil)
	}
	if !slices.ContainsFunc(p.w.catalog.records, p.mayHaveForgotten) {
		p.host.Repaired()
	}
}

func (n *simNode) candidate() Candidate {
	return Candidate{Name: n.name, Address: n.name, Zone: n.zone}
}

func mapped[T, U any](items []T, f func(T) U) (out []U) {
	for _, item := range items {
		out = append(out, f(item))
	}
	return out
}

// mayHaveForgotten reports whether a record names a replica here that has yet to recover, or may spawn one.
func (p *simProcess) mayHaveForgotten(r *simRecord) bool {
	return slices.ContainsFunc(slices.Concat(r.want.Members, r.want.Leaving), func(member Member) bool {
		m := p.machineOf(name{r.group, member.ID})
		return member.Node == p.name && (m == nil || m.handle.Status().Phase != Running || r.busy)
	})
}

// succeeded reports whether a record's leaving replica on this host has a successor here, which
// only a broken one gets.
func (p *simProcess) succeeded(r *simRecord) bool {
	return slices.ContainsFunc(r.want.Members, func(m Member) bool { return m.Node == p.name })
}

func (p *simProcess) found(r *simRecord, replica uint64, fresh bool) {
	f := *r.founding
	m := &simMachine{name: name{f.Group, replica}, p: p, keys: rangeOf(f.State)}
	if f.LogOnly = r.unfilled == replica; f.LogOnly {
		copy(m.values[:], strings.Repeat("?", len(m.values))) // which no client has written
	}
	m.store()
	must(p.host.config.SyncData())
	f.Replica, f.Machine, f.Fresh, f.Campaign = replica, m.machine(), fresh, replica == 1
	g, err := p.host.Found(f)
	must(err)
	p.adopt(m, g)
}

// join starts a member that the disk lacks. A first member starts from the beginning if it can,
// since all of them may have crashed before they stored anything. So does a later one that is to hold only the log.
func (p *simProcess) join(n name, r *simRecord) {
	taken := slices.ContainsFunc(p.machines, func(o *simMachine) bool { return o.keys.overlaps(r.keys) })
	if r.founding != nil && (hasMember(r.founding.Members, n.replica) || r.unfilled == n.replica) && !taken {
		p.found(r, n.replica, false)
		return
	}
	if !p.w.shape.joinEarly && slices.ContainsFunc(p.machines, func(o *simMachine) bool { return o.keys.has(r.keys.lo) }) {
		return
	}
	m := &simMachine{name: n, p: p}
	if g, err := p.host.Join(n.group, n.replica, m.machine()); !errors.Is(err, ErrExists) {
		must(err)
		p.adopt(m, g)
	}
}

func (p *simProcess) tend(m *simMachine, r *simRecord, status Status) {
	w := p.w
	if errors.Is(status.Err, ErrInstall) || errors.Is(status.Err, ErrDataless) {
		w.logf("%s reloads %v", p.name, m.name)
		empty := p.newMachine(m.name, nil)
		g, err := m.handle.Reload(empty.machine())
		must(err)
		p.adopt(empty, g)
		return
	}
	p.resume(m)
	snapshot := r.unfilled == m.replica && r.fillsBy() != byAttaching && w.clock >= r.fillAt
	maySleep := w.shape.sleeps && r.group != catalogGroup && r.settled && !r.busy && r.unfilled == 0
	if m.given != r.want || m.damaged != p.damaged || m.snapshot != snapshot || m.maySleep != maySleep {
		want := *r.want
		m.maySleep, want.MaySleep = maySleep, maySleep
		m.snapshot, want.Snapshot = snapshot, snapshot
		m.given, m.damaged, want.Damaged = r.want, p.damaged, p.damaged
		m.handle.Want(want)
	}
	if status.Phase == Broken && hasMember(r.want.Members, m.replica) {
		if !p.old {
			w.failf("replica %v on %s broke on a sound disk: %v", m.name, p.name, status.Err)
		}
		w.replace(r, m.replica, p.name)
	}
	if status.LogOnly && !status.Dataless && status.Phase == Running && m.replica > 3 && !p.old {
		w.failf("replica %v has replaced a voter before it has its data", m.name)
	}
	p.fill(m, r, status)
	if !status.Leading {
		return
	}
	if status.Settled == r.want.Gen && !r.settled {
		r.settled = true
		r.edit(func(want *Want) { want.Leaving = nil })
		if !hasMember(r.want.Members, r.unfilled) {
			r.unfilled = 0
		}
	}
	if r.into != nil && m.frozen && r.order != nil {
		w.catalog.lastOrder++
		r.order, r.into.order = nil, append([]byte{simAbsorb, w.catalog.lastOrder, r.keys.hi, byte(r.group)}, m.values.of(r.keys)...)
	}
	if r.order != nil {
		_, _ = m.handle.submit(r.order, nil) // tried again at the next beat
	}
}

// fill gives a member that holds only the log its data once that is due, and tells the catalog when it has it.
func (p *simProcess) fill(m *simMachine, r *simRecord, status Status) {
	switch marked := r.unfilled == m.replica; {
	case marked && !status.LogOnly && status.Phase == Running:
		r.unfilled = 0
	case !status.LogOnly, status.Dataless:
	case !marked:
		m.handle.Break(errors.New("it has lost the data that it was given"))
	case p.w.clock >= r.fillAt && (r.fillsBy() == byAttaching || r.fillsBy() == byEither && p.w.chance(0.5) || p.w.lacksData(r)):
		m.handle.Fill(func([]byte) error {
			p.w.logf("%s fills %v", p.name, m.name)
			p.w.counts.fills++
			m.values = simValues{}
			m.store()
			m.checkpointBesideFill()
			return nil
		})
	}
}

// checkpointBesideFill runs a checkpoint in the middle of the round in which a member that holds only the log gets its data.
func (m *simMachine) checkpointBesideFill() {
	if m.handle.Status().LogOnly {
		m.p.host.checkpoint([]*Group{m.handle})
	}
}

// lacksData reports whether no member of a group could send a snapshot. The catalog then has a late replica load the backup.
func (w *world) lacksData(r *simRecord) bool {
	return !slices.ContainsFunc(slices.Concat(r.want.Members, r.want.Leaving), func(member Member) bool {
		if w.node(member.Node).process == nil {
			return true // it may return with the data
		}
		m := w.machineOf(r, member)
		return m != nil && m.handle.Status().Stored() && !m.handle.Status().LogOnly
	})
}

// The ways in which a member that holds only the log gets its data.
const (
	byAttaching = iota
	byEither
	_ // by a snapshot
	fillWays
)

func (r *simRecord) fillsBy() int { return int(r.fillAt % fillWays) }
