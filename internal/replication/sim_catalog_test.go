package replication

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// catalogGroup is the group whose machine is a Checkpointer.
const catalogGroup = 1

// simCatalog stands in for the coordinators. It never fails, though a process may be cut off from it.
type simCatalog struct {
	records              []*simRecord
	lastGroup, lastOrder byte
	lastReplica          uint64
	// orders holds the index at which each split or merge took effect.
	orders map[byte]uint64
	merges []simMerge
}

// A simMerge is the entry by which a group took over some keys.
type simMerge struct {
	group, index uint64
	keys         keyRange
}

type simRecord struct {
	group   uint64
	want    *Want // replaced, never changed
	keys    keyRange
	settled bool
	// unfilled is the member that holds only the log, or 0. It gets its data from fillAt on.
	unfilled uint64
	fillAt   time.Duration
	founding *Founding  // until it has been split or merged
	order    []byte     // a command that the leader is to commit
	into     *simRecord // the left neighbour that it is being merged into
	busy     bool       // it is being split or merged
}

func (c *simCatalog) record(group uint64) *simRecord {
	for _, r := range c.records {
		if r.group == group {
			return r
		}
	}
	return nil
}

// due reports whether a machine should carry out a split or merge, which only the first copy of
// the order in the log does. A real machine tells that from a number in its State.
func (c *simCatalog) due(m *simMachine, order []byte) bool {
	if _, ok := c.orders[order[1]]; !ok {
		c.orders[order[1]] = m.index
	}
	return c.orders[order[1]] == m.index
}

// found starts a group with one member in each zone.
func (w *world) found(keys keyRange) {
	c := &w.catalog
	c.lastGroup++
	var members []Member
	for _, i := range w.random.Perm(len(w.nodes)) {
		if !slices.ContainsFunc(members, func(m Member) bool { return w.node(m.Node).zone == w.nodes[i].zone }) {
			members = append(members, Member{uint64(len(members) + 1), w.nodes[i].name})
		}
	}
	r := &simRecord{group: uint64(c.lastGroup), keys: keys, want: &Want{Gen: 1, Members: members, Zones: map[string]string{}}, settled: true}
	for _, n := range w.nodes {
		r.want.Zones[n.name] = n.zone
	}
	c.records = append(c.records, r)
	if r.group != catalogGroup && w.chance(0.3) {
		r.unfilled, r.fillAt = 3, w.upTo(time.Minute)
	}
	r.founding = &Founding{Group: r.group, Gen: 1, Members: members, State: keys.state()}
	if w.shape.appoints {
		r.founding.Appointed = 1
	}
	for _, member := range members {
		p := w.node(member.Node).process
		p.execute(func() { p.found(r, member.ID, true) })
	}
}

// hurryFills has every member that holds only the log get its data within d.
func (w *world) hurryFills(d time.Duration) {
	for _, r := range w.catalog.records {
		r.fillAt = min(r.fillAt, w.clock+d)
	}
}

func (r *simRecord) edit(change func(*Want)) {
	want := *r.want
	change(&want)
	r.want = &want
}

// replace orders a member moved to a node, under a new id.
func (w *world) replace(r *simRecord, replica uint64, node string) {
	i := slices.IndexFunc(r.want.Members, func(m Member) bool { return m.ID == replica })
	if i < 0 || len(r.order) > 0 && r.order[0] == simSplit {
		return
	}
	w.catalog.lastReplica++
	w.counts.moves++
	if id := w.catalog.lastReplica; id%2 == 0 && r.group != catalogGroup && r.founding != nil && !r.busy && r.unfilled == 0 {
		r.unfilled, r.fillAt = id, w.clock+w.upTo(10*time.Second)
	}
	r.settled = false
	r.edit(func(want *Want) {
		want.Gen++
		want.Leaving = append(slices.Clone(want.Leaving), want.Members[i])
		want.Members = slices.Clone(want.Members)
		want.Members[i] = Member{w.catalog.lastReplica, node}
	})
	w.logf("group %d is to be %v, without %v", r.group, r.want.Members, r.want.Leaving)
}

func (w *world) orderSplit(r *simRecord) {
	if c := &w.catalog; r.settled && !r.busy && r.unfilled == 0 && r.keys.hi-r.keys.lo > 1 {
		c.lastGroup++
		c.lastOrder++
		r.busy, r.order = true, []byte{simSplit, c.lastOrder, (r.keys.lo + r.keys.hi) / 2, c.lastGroup}
		w.logf("group %d is to split off %d", r.group, c.lastGroup)
	}
}

func (w *world) orderMerge(left *simRecord) {
	for _, r := range w.catalog.records {
		if r.keys.lo == left.keys.hi && r.group != catalogGroup && !r.busy && !left.busy && r.unfilled+left.unfilled == 0 {
			left.busy, r.busy, r.into, r.order = true, true, left, []byte{simFreeze}
			w.logf("group %d is to absorb %d", left.group, r.group)
		}
	}
}

func (w *world) recordSplit(parent, index, child uint64, keys keyRange) {
	if r := w.catalog.record(parent); w.carriesOut(r, index) {
		w.counts.splits++
		r.keys.hi = keys.lo
		want := &Want{Gen: 1, Members: r.want.Members, Zones: r.want.Zones}
		w.catalog.records = append(w.catalog.records, &simRecord{group: child, keys: keys, want: want})
	}
}

func (w *world) recordMerge(left, index, right uint64) {
	if r := w.catalog.record(left); w.carriesOut(r, index) {
		w.counts.merges++
		w.catalog.merges = append(w.catalog.merges, simMerge{left, index, w.catalog.record(right).keys})
		r.keys.hi = w.catalog.record(right).keys.hi
		w.catalog.records = slices.DeleteFunc(w.catalog.records, func(r *simRecord) bool { return r.group == right })
	}
}

// carriesOut reports whether the entry at index is a record's open order, and closes that order.
func (w *world) carriesOut(r *simRecord, index uint64) bool {
	if r == nil || len(r.order) < 2 || w.catalog.orders[r.order[1]] != index {
		return false
	}
	w.logf("group %d has carried out %q", r.group, r.order[0])
	r.order, r.busy, r.founding = nil, false, nil
	return true
}

// whole reports whether every group has just its members, running and equal, under one leader.
func (w *world) whole() bool {
	for _, r := range w.catalog.records {
		var leader *simMachine
		for _, member := range r.want.Members {
			m := w.machineOf(r, member)
			if m == nil || r.busy || !r.settled || r.unfilled != 0 && w.clock >= r.fillAt {
				return false
			}
			status := m.handle.Status()
			if status.Phase != Running || status.Settled != r.want.Gen || status.Leader.ID == 0 || status.LogOnly && r.unfilled == 0 || m.keys != r.keys {
				return false
			}
			if status.Leading {
				leader = m
			}
		}
		if leader == nil || slices.ContainsFunc(r.want.Members, func(member Member) bool {
			return w.machineOf(r, member).handle.Status().Applied != leader.handle.Status().Applied
		}) {
			return false
		}
	}
	return true
}

func (w *world) machineOf(r *simRecord, member Member) *simMachine {
	if p := w.node(member.Node).process; p != nil {
		return p.machineOf(name{r.group, member.ID})
	}
	return nil
}

func (w *world) describe() string {
	var text strings.Builder
	for _, r := range w.catalog.records {
		fmt.Fprintf(&text, "\ngroup %d %v wants %v without %v at gen %d, order %q", r.group, r.keys, r.want.Members, r.want.Leaving, r.want.Gen, r.order)
		for _, member := range slices.Concat(r.want.Members, r.want.Leaving) {
			if m := w.machineOf(r, member); m != nil {
				l := m.handle.replica.log
				fmt.Fprintf(&text, "\n  %v %v %+v log %v floor %v commit %d", member, m.keys, m.handle.Status(), l.last(), l.floor(), l.hard.commit)
			}
		}
	}
	return text.String()
}
