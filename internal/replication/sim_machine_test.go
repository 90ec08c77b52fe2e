package replication

import (
	"context"
	"errors"
	"io"
	"iter"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// The simulated key space has simKeys keys of four bytes each. The keys from catalogKeys on belong
// to a group that is a Checkpointer, as the coordinators' is, and that never splits or merges.
const (
	simKeys     = 5
	catalogKeys = 4
)

type simValues [simKeys * 4]byte

func (v *simValues) of(keys keyRange) []byte { return v[4*keys.lo : 4*keys.hi] }

// Commands start with their kind.
const (
	simPut    = 'p' // key, value
	simSplit  = 's' // order, key, child
	simFreeze = 'f'
	simAbsorb = 'a' // order, new end, right group, its values
)

// A simMachine keeps a range of keys, unsynced, in its process's data store. Its State is that
// range, and whether it is frozen for a merge.
type simMachine struct {
	name
	p                           *simProcess
	handle                      *Group
	given                       *Want
	damaged, snapshot, maySleep bool         // as they were last given
	waiting                     [simKeys]int // operations, by key

	keys   keyRange
	frozen bool
	values simValues

	// For a Checkpointer: the last command that it applied, and its checkpoint.
	index, durable uint64
}

type simCheckpointer struct{ *simMachine }

func (m simCheckpointer) Durable() uint64 { return m.durable }

// newMachine reads what the data store holds for a replica.
func (p *simProcess) newMachine(n name, state []byte) *simMachine {
	m := &simMachine{name: n, p: p}
	m.setState(state)
	if stored := p.data.values[string(n.key(0))]; stored != nil {
		m.durable = bigEndian.Uint64(stored[copy(m.values[:], stored):])
		m.index = m.durable
	}
	return m
}

func (m *simMachine) checkpoints() bool { return m.group == catalogGroup }

func (m *simMachine) machine() Machine {
	if m.checkpoints() {
		return simCheckpointer{m}
	} else if m.p.w.cramped {
		return crampedMachine{m}
	}
	return m
}

func (m *simMachine) setState(state []byte) { m.keys, m.frozen = rangeOf(state), len(state) > 2 }

func (m *simMachine) serves(key byte) bool { return m.keys.has(key) && !m.frozen }

func (m *simMachine) store() {
	value := bigEndian.AppendUint64(slices.Clone(m.values[:]), m.index)
	m.p.data.write(m.checkpoints(), simWrite{string(m.key(0)), value})
	m.durable = m.index
}

// KeysOf implements KeyedMachine.
func (*simMachine) KeysOf(command []byte) ([][]byte, bool) {
	if command[0] != simPut {
		return nil, false
	}
	return [][]byte{command[1:2]}, true
}

// Apply returns whether a put was in the machine's range.
func (m *simMachine) Apply(index uint64, command []byte) (any, *Effect, error) {
	w := m.p.w
	w.checkApplied(m.name, index, command)
	if m.checkpoints() && index <= m.index {
		w.failf("the Checkpointer %v was given entry %d after %d", m.name, index, m.index)
	}
	m.index = index
	switch kind := command[0]; {
	case kind == simPut && m.serves(command[1]):
		copy(m.values[4*command[1]:], command[2:])
		if !m.checkpoints() || w.chance(0.2) {
			m.store()
		}
		return true, nil, nil
	case kind == simFreeze && !m.frozen:
		return nil, m.effect(append(m.keys.state(), 1), func(*Group) {}), nil
	case kind == simSplit && w.catalog.due(m, command):
		left, right := keyRange{m.keys.lo, command[2]}, keyRange{command[2], m.keys.hi}
		child := &simMachine{name: name{uint64(command[3]), m.replica}, p: m.p, keys: right, values: m.values}
		child.store()
		effect := m.effect(left.state(), func(g *Group) {
			m.p.adopt(child, g)
			m.p.spawns++
			w.recordSplit(m.group, index, child.group, right)
		})
		effect.Spawn = &Spawn{Group: child.group, State: right.state(), Machine: child.machine()}
		return nil, effect, nil
	case kind == simAbsorb && w.catalog.due(m, command):
		copy(m.values[4*m.keys.hi:], command[4:])
		m.store()
		effect := m.effect(keyRange{m.keys.lo, command[2]}.state(), func(*Group) { w.recordMerge(m.group, index, uint64(command[3])) })
		effect.Absorb = uint64(command[3])
		return nil, effect, nil
	}
	return false, nil, nil
}

func (m *simMachine) effect(state []byte, done func(*Group)) *Effect {
	return &Effect{State: state, Done: func(child *Group) {
		m.setState(state)
		done(child)
	}}
}

func (m *simMachine) Capture() (Image, error) { return new(m.values), nil }

func (v *simValues) Send(_ context.Context, w io.Writer) error {
	_, err := w.Write(v[:])
	return err
}

func (v *simValues) Close() {}

type simStaged struct {
	m      *simMachine
	state  []byte
	values simValues
}

// holds reports whether the machine has some of a range, or has yet to absorb it. A node keeps the frozen half until then.
func (m *simMachine) holds(keys keyRange) bool {
	status := m.handle.Status()
	return m.keys.overlaps(keys) || status.Phase != Broken && m.keys != keyRange{} && slices.ContainsFunc(m.p.w.catalog.merges, func(merge simMerge) bool {
		return merge.group == m.group && merge.index > status.Applied && merge.keys.overlaps(keys)
	})
}

// Stage refuses a range that another replica on the host holds, as a node does.
func (m *simMachine) Stage(_ context.Context, state []byte, body io.Reader) (Staged, error) {
	if slices.ContainsFunc(m.p.machines, func(o *simMachine) bool { return o != m && o.holds(rangeOf(state)) }) {
		return nil, errors.New("the range is taken")
	}
	s := &simStaged{m: m, state: state}
	_, err := io.ReadFull(body, s.values[:])
	return s.preserve(), err
}

// StageOffer implements SizedMachine. A full disk takes some snapshots and not others.
func (m *simMachine) StageOffer(ctx context.Context, state []byte, body io.Reader, _ Offer) (Staged, error) {
	if m.p.full && m.p.w.chance(0.5) {
		return nil, errors.New("there is no room")
	}
	return m.Stage(ctx, state, body)
}

// A crampedMachine is a SizedMachine. In a cramped world, no disk has room for new commands for a part of the time.
type crampedMachine struct{ *simMachine }

func (m crampedMachine) TakeRoom(int64, bool) bool {
	const period, lack = 12 * time.Second, 5 * time.Second
	return !m.p.full && m.p.w.clock%period < period-lack
}

func (m crampedMachine) StageOffer(ctx context.Context, state []byte, body io.Reader, offer Offer) (Staged, error) {
	if offer.Dataless && m.p.w.chance(0.8) {
		_, err := m.Stage(ctx, state, body)
		return DatalessStaged(func(*pebble.Batch, iter.Seq[[]byte]) error {
			m.p.w.counts.dataless++
			return nil
		}), err
	}
	return m.simMachine.StageOffer(ctx, state, body, offer)
}

func (crampedMachine) ReturnRoom(int64) {}

var errInstallFailed = errors.New("the disk has failed an install")

func (s *simStaged) Install(index uint64) error {
	m, p := s.m, s.m.p
	p.w.counts.snapshots++
	p.w.logf("%s installs %v at %d", p.name, m.name, index)
	if p.crashInInstall && p.w.chance(0.3) {
		return errInstallFailed
	} else if p.crashInInstall {
		p.writesLeft = 1 + p.w.random.IntN(4)
	}
	m.values, m.index = s.values, index
	m.setState(s.state)
	m.store()
	m.checkpointBesideFill()
	return nil
}

func (s *simStaged) Discard() {}
