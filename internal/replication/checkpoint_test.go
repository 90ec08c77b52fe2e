package replication

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
)

// counter lives in memory, and would count a command twice if it were given it twice.
type counter struct {
	count         uint64
	last, durable atomic.Uint64
}

func (m *counter) Apply(index uint64, _ []byte) (any, *Effect, error) {
	m.count++
	m.last.Store(index)
	return m.count, nil, nil
}

func (m *counter) Durable() uint64         { return m.durable.Load() }
func (m *counter) Capture() (Image, error) { return nil, errors.ErrUnsupported }
func (m *counter) Stage(context.Context, []byte, io.Reader) (Staged, error) {
	return nil, errors.ErrUnsupported
}

func TestACheckpointerResumesFromItsCheckpoint(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, manual)
	members, m := membersOn("a"), new(counter)
	g, err := c.process("a").host.Found(Founding{Group: 1, Replica: 1, Members: members, Machine: m, Fresh: true})
	c.check(err)
	add := func(want uint64) {
		t.Helper()
		c.eventually("it leads", func() bool { return g.Status().Leading })
		if got, err := g.Propose(t.Context(), []byte{1}); got != want {
			t.Fatalf("the count is %v (%v), want %d", got, err, want)
		}
	}
	base := func() (index uint64) {
		g.call(func() { index = g.replica.log.record.BaseIndex })
		return index
	}
	reopen := func(count, checkpoint uint64) {
		c.restart("a")
		m = &counter{count: count}
		m.durable.Store(checkpoint)
		g, err = c.process("a").host.Reopen(1, 1, m)
		c.check(err)
		g.Want(Want{Members: members})
	}
	add(1)
	first := m.last.Load()
	add(2)
	second := m.last.Load()
	m.durable.Store(first)
	add(3)
	c.eventually("the log is trimmed", func() bool { return base() == first })
	c.always("the log is kept from the checkpoint on", func() bool { return base() == first })

	reopen(2, second) // a checkpoint that the host never heard of
	add(4)
	c.eventually("the log is trimmed again", func() bool { return base() == second })
	add(5)

	reopen(0, 0)
	c.eventually("a lost checkpoint breaks it", func() bool { return g.Status().Phase == Broken })
}

// tally counts its commands in the group's State.
type tally struct{ counter }

func (m *tally) Apply(uint64, []byte) (any, *Effect, error) {
	m.count++
	return m.count, &Effect{State: binary.AppendUvarint(nil, m.count), Lazy: true}, nil
}

func TestALazyStateIsStoredWithItsOwnIndex(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, manual)
	type plain struct{ Machine } // which is no Checkpointer
	members := membersOn("a")
	g, err := c.process("a").host.Found(Founding{Group: 1, Replica: 1, Members: members, State: []byte{0}, Machine: plain{new(tally)}, Fresh: true})
	c.check(err)
	random, want := rand.New(rand.NewPCG(1, 1)), uint64(0)
	var indexes []uint64
	for range 12 {
		c.eventually("it leads", func() bool { return g.Status().Leading })
		for range 3 {
			want++
			if got, err := g.Propose(t.Context(), []byte{1}); got != want {
				t.Fatalf("the count is %v (%v), want %d", got, err, want)
			}
			g.call(func() { indexes = append(indexes, g.replica.log.applied) })
		}
		g.call(func() {
			g.replica.recordDurable(indexes[len(indexes)-1-random.IntN(3)])
			record := g.replica.log.record
			stored, _ := binary.Uvarint(record.State)
			if covered, _ := slices.BinarySearch(indexes, record.Applied+1); stored != uint64(covered) {
				t.Errorf("the record has the state after %d commands, and covers %d", stored, covered)
			}
		})
		c.restart("a")
		m := new(tally)
		m.count, _ = binary.Uvarint(c.process("a").host.Stored()[0].State)
		g, err = c.process("a").host.Reopen(1, 1, plain{m})
		c.check(err)
		g.Want(Want{Members: members})
	}
}
