package keptlog

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/longshore-db/longshore/internal/coordinator/raftgroup"
	"github.com/longshore-db/longshore/internal/keeper"
	"github.com/longshore-db/longshore/internal/keeper/keeperpb"
	"github.com/longshore-db/longshore/internal/replication"
	"github.com/longshore-db/longshore/internal/version"
)

// marker begins this package's Raft commands and checkpoints. The inner state's never begin with it:
// zero is neither a protobuf tag nor the length of a first record.
const marker = 0

var errOutOfOrder = errors.New("the catalog's log has moved on")

// State wraps the catalog for the coordinators' Raft group, and tracks its place in the keepers' log.
type State struct {
	inner  raftgroup.Content
	head   atomic.Pointer[keeperpb.Head]
	recent recent
	gate   *version.Gate // nil until UseGate

	mu      sync.Mutex        // held while inner and head may disagree; taken before the inner state's locks
	transit *keeperpb.Transit // replaced, never changed
	offered uint64            // the id of a checkpoint that was made here and still equals inner, or zero
}

// NewState wraps an empty state.
func NewState(inner raftgroup.Content) *State { return &State{inner: inner} }

// Head returns the state's place in the log, or nil if it has no keepers yet.
func (s *State) Head() *keeperpb.Head { return s.head.Load() }

// LastChange implements raftgroup.State. It is the head's lineage and index, or empty if there are no keepers yet.
func (s *State) LastChange() []byte {
	head := s.Head()
	if head == nil {
		return nil
	}
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, head.Lineage), head.Index)
}

// Includes implements raftgroup.State. Before there are keepers, no change counts: see Log.Begin.
func (s *State) Includes(change []byte) bool {
	if len(change) != 16 {
		return true
	}
	head, lineage, index := s.Head(), binary.BigEndian.Uint64(change), binary.BigEndian.Uint64(change[8:])
	return head.GetLineage() == lineage && head.GetIndex() >= index || slices.Contains(head.GetAncestors(), lineage)
}

// outcome is what Apply returns to the proposer.
type outcome struct {
	results []any // of the entries applied
	err     error
}

// Apply implements raftgroup.State.
func (s *State) Apply(index uint64, command []byte) (any, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(command) == 0 || command[0] != marker {
		if s.Head() != nil {
			return outcome{err: errOutOfOrder}, nil
		}
		s.offered = 0
		result, err := s.inner.Apply(index, command)
		return outcome{results: []any{result}}, err
	}
	if s.gate != nil {
		// A release without keepers cannot read the step. A full disk must not break the replica, so the next step tries again.
		_ = s.gate.Require(version.Keepers)
	}
	step := &keeperpb.Step{}
	if err := version.Decode(command[1:], step); err != nil {
		return nil, fmt.Errorf("catalog entry %d: %w", index, err)
	}
	switch {
	case step.Begin != nil:
		return outcome{err: s.begin(index, step.Begin, step.Transit)}, nil
	case step.Transit != nil:
		return outcome{err: s.receive(step.Transit, step.Load)}, nil
	}
	return s.applyRecords(step.Records)
}

// applyRecords skips a record that does not follow the head, so a repeated or misplaced one does no harm.
func (s *State) applyRecords(records []*keeperpb.Record) (o outcome, _ error) {
	for _, record := range records {
		head := s.Head()
		if !keeper.Follows(head, record) {
			o.err = errOutOfOrder
			continue
		}
		for i, entry := range record.Entries {
			result, err := s.inner.Apply(head.LastEntry+1+uint64(i), entry)
			if err != nil {
				return o, err
			}
			o.results = append(o.results, result)
		}
		s.recent.add(record)
		s.head.Store(keeper.Advance(head, record))
	}
	return o, nil
}

// offer captures the state as the checkpoint with the given id. A beginning that carries this
// checkpoint leaves the inner state in place, since its leader is using it.
func (s *State) offer(id uint64) (*keeperpb.Head, func(io.Writer) error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.offered = id
	return s.Head(), s.inner.Capture()
}

// begin starts a lineage. If there are last chunks, it starts from the checkpoint that they end.
func (s *State) begin(index uint64, b *keeperpb.Beginning, last *keeperpb.Transit) error {
	old := s.Head()
	if old.GetId() != b.PreviousId {
		return errOutOfOrder
	}
	if last != nil && last.Id != s.offered {
		if err := s.loadChunks(s.extended(last).Chunks); err != nil {
			return err
		}
	}
	s.transit = nil
	head := &keeperpb.Head{Lineage: b.Lineage, Index: 1, Id: b.Lineage, Keepers: b.Keepers, LastEntry: index}
	if old != nil {
		head.Ancestors, head.LastEntry = append(slices.Clip(old.Ancestors), old.Lineage), old.LastEntry
	}
	s.recent.clear()
	s.head.Store(head)
	return nil
}

// extended returns the checkpoint in transit with more chunks, or those alone if they begin another.
func (s *State) extended(more *keeperpb.Transit) *keeperpb.Transit {
	if s.transit.GetId() == more.Id {
		more.Chunks = slices.Concat(s.transit.Chunks, more.Chunks)
	}
	return more
}

// loadChunks replaces the inner state. It changes nothing if a chunk is missing.
func (s *State) loadChunks(chunks [][]byte) error {
	if err := readCheckpoint(chunks, s.inner.Load); err != nil {
		return fmt.Errorf("load a checkpoint of the catalog: %w", err)
	}
	return nil
}

// receive adds chunks to the checkpoint in transit. With a head, it then loads that checkpoint.
func (s *State) receive(more *keeperpb.Transit, head *keeperpb.Head) error {
	whole := s.extended(more)
	if s.transit = whole; head == nil {
		return nil
	}
	s.transit = nil
	if old := s.Head(); old.GetLineage() == head.Lineage && old.Index >= head.Index {
		return nil
	}
	if err := s.loadChunks(whole.Chunks); err != nil {
		return err
	}
	s.recent.clear()
	s.head.Store(head)
	return nil
}

// Capture implements raftgroup.State.
func (s *State) Capture() func(io.Writer) error {
	preamble, inner := s.capture()
	if preamble.Head == nil && preamble.Transit == nil {
		return inner
	}
	return func(w io.Writer) error {
		if _, err := w.Write([]byte{marker}); err != nil {
			return err
		}
		if _, err := protodelim.MarshalTo(w, preamble); err != nil {
			return err
		}
		return inner(w)
	}
}

func (s *State) capture() (*keeperpb.Preamble, func(io.Writer) error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return &keeperpb.Preamble{Head: s.Head(), Transit: s.transit}, s.inner.Capture()
}

// UseGate implements raftgroup.State.
func (s *State) UseGate(gate *version.Gate) {
	s.gate = gate
	s.inner.UseGate(gate)
}

// Preserve implements raftgroup.State.
func (s *State) Preserve(ctx context.Context, unapplied []replication.Command) error {
	return s.inner.Preserve(ctx, unapplied)
}

// Size implements raftgroup.State.
func (s *State) Size() int64 { return s.inner.Size() }

// Rewritten implements raftgroup.State.
func (s *State) Rewritten() int64 { return s.inner.Rewritten() }

// Load implements raftgroup.State.
func (s *State) Load(from io.Reader) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	r, preamble := bufio.NewReader(from), &keeperpb.Preamble{}
	if first, err := r.Peek(1); err == nil && first[0] == marker {
		_, _ = r.Discard(1) // which Peek has buffered
		if err := (protodelim.UnmarshalOptions{MaxSize: -1}).UnmarshalFrom(r, preamble); err != nil {
			return err
		}
	}
	if err := s.inner.Load(r); err != nil {
		return err
	}
	s.transit, s.offered = preamble.Transit, 0
	s.recent.clear()
	s.head.Store(preamble.Head)
	return nil
}
