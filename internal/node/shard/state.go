// Package shard is the pure core of a shard's state machine: which keys a
// replica may serve, and how an order from the catalog changes that. It holds
// no pairs and does no I/O.
package shard

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
)

// Reasons for which a shard refuses a request.
var (
	ErrOutside = errors.New("the key is in another shard")
	ErrFenced  = errors.New("the table was dropped or renamed")
	ErrFrozen  = errors.New("the shard is being merged")
	// ErrSwitching is only for reads.
	ErrSwitching = errors.New("the shard has yet to hear that the table's rollback has ended")
)

// State is the same on every replica at the same log position. It is never
// changed in place.
type State struct {
	// Span's Start is fixed for the shard's life: a split or merge moves its End.
	Span keys.Span
	// Gen is that of the newest order applied, or 0 if there has been none.
	Gen uint64
	// FrozenFor is the shard that is to absorb this one, or 0. The pairs of a
	// frozen shard do not change until its Gen does, or that shard has refused it.
	FrozenFor uint64
	// RefusedGen rules out absorbing a neighbour that was frozen at that gen or before.
	RefusedGen uint64
	// UnmergedGens says that the shard has absorbed none at the last so many gens, up to Gen. So 0 claims nothing.
	UnmergedGens uint64
	fences       fences
	// switching has the fences that were ordered for a switch, and are still their tables' highest.
	switching fences
	// patched is the highest fence that a patch's write has raised.
	patched uint64
}

// First returns the state with which a shard's group begins.
func First(span keys.Span, tables []*pb.Fence) *State {
	var runs []run
	for _, f := range tables {
		runs = append(runs, runFor(f))
	}
	return &State{Span: span, fences: fences{}.raise(runs)}
}

// Admit returns why the shard refuses key, of a table known at version, or nil.
func (s *State) Admit(key []byte, version uint64) error {
	table, _ := keys.Decode(key)
	switch {
	case version < s.fences.at(table):
		return ErrFenced
	case !s.Span.Contains(key):
		return ErrOutside
	case s.FrozenFor != 0:
		return ErrFrozen
	}
	return nil
}

// AdmitRead is Admit for a read. Until a shard has passed the fence of a switch, a late write of that may still change a pair.
// A write at a later version needs no such care, since it raises the fence itself.
func (s *State) AdmitRead(key []byte, version uint64) error {
	if err := s.Admit(key, version); err != nil || len(s.switching) == 0 {
		return err
	}
	if table, _ := keys.Decode(key); s.Switching(table) && version > s.fences.at(table) {
		return ErrSwitching
	}
	return nil
}

// FrozenGen returns the gen at which the shard is frozen, or 0. s may be nil.
func (s *State) FrozenGen() uint64 {
	if s == nil || s.FrozenFor == 0 {
		return 0
	}
	return s.Gen
}

// Tables returns the tables in span that are known to exist, with or without pairs.
func (s *State) Tables(span keys.Span) (tables []uint64) {
	for _, r := range s.fences.within(span) {
		for table := r.first; table < r.end && r.version != pb.Tombstone; table++ {
			tables = append(tables, table)
		}
	}
	return tables
}

// Fences returns the shard's fences, in order.
func (s *State) Fences() (all []*pb.Fence) {
	for _, r := range s.fences {
		all = append(all, &pb.Fence{Table: r.first, More: r.end - r.first - 1, Version: r.version})
	}
	return all
}

// Dropped returns the keys of the shard's dropped tables, in runs.
func (s *State) Dropped() (spans []keys.Span) {
	for _, r := range s.fences.within(s.Span) {
		if r.version == pb.Tombstone {
			spans = append(spans, keys.TablesSpan(r.first, r.end-r.first))
		}
	}
	return spans
}

// Buries reports whether key is of a table that has been dropped.
func (s *State) Buries(key []byte) bool {
	table, _ := keys.Decode(key)
	return s.fences.at(table) == pb.Tombstone
}

// Switching reports whether a table may be half changed, in this shard or in another.
func (s *State) Switching(table uint64) bool {
	version := s.switching.at(table)
	return version != 0 && version == s.fences.at(table)
}

// Patched reports whether a table's last write was of the shard's last patch, and that has a version above ended.
func (s *State) Patched(table, ended uint64) bool {
	return s.patched > ended && s.patched == s.fences.at(table)
}

// HasTombstones reports whether any table in the span has been dropped.
func (s *State) HasTombstones() bool {
	return slices.ContainsFunc(s.fences, func(r run) bool { return r.version == pb.Tombstone })
}

// Outlived reports whether s proves that the shard with the state o is no more.
// A shard never gives up its first key, so a later owner of that key has
// absorbed it, or the gap that it left.
func (s *State) Outlived(o *State) bool { return s.Gen > o.Gen && s.Span.Contains(o.Span.Start) }

// Part returns the state of the keys of span, which are among those of s, once they have no log. It is not frozen.
func (s *State) Part(span keys.Span) *State {
	return &State{Span: span, Gen: s.Gen, fences: s.fences.within(span), switching: s.switching.within(span), patched: s.patched}
}

// PartWith is Part for keys that s has from an earlier state, with all the fences of both.
func (s *State) PartWith(earlier *State) *State {
	part := s.Part(earlier.Span.Intersect(s.Span))
	part.fences, part.switching = higher(part.fences, earlier.fences.within(part.Span)), higher(part.switching, earlier.switching.within(part.Span))
	part.patched = max(part.patched, earlier.patched)
	return part
}

// Joined returns the Part that is made of s and the one that begins where s ends.
func (s *State) Joined(right *State) *State {
	return &State{
		Span: keys.Span{Start: s.Span.Start, End: right.Span.End}, Gen: max(s.Gen, right.Gen),
		fences: higher(s.fences, right.fences), switching: higher(s.switching, right.switching), patched: max(s.patched, right.patched),
	}
}

// Marshal returns the stored form of s.
func (s *State) Marshal() []byte {
	data, err := proto.Marshal(&pb.ShardState{
		Start: s.Span.Start, End: s.Span.End, Gen: s.Gen, FrozenFor: s.FrozenFor, RefusedGen: s.RefusedGen,
		UnmergedGens: s.UnmergedGens, Fences: s.fences.pack(), Switching: s.switching.pack(), Patched: s.patched,
	})
	if err != nil {
		panic(err) // the message has no field that can fail
	}
	return data
}

// Unmarshal reads what Marshal wrote.
func Unmarshal(data []byte) (*State, error) {
	var m pb.ShardState
	if err := proto.Unmarshal(data, &m); err != nil {
		return nil, fmt.Errorf("read a shard's state: %w", err)
	}
	if len(m.Start) < keys.PrefixLen || len(m.End) < keys.PrefixLen || bytes.Compare(m.Start, m.End) >= 0 || len(m.Fences)%3 != 0 || len(m.Switching)%3 != 0 {
		return nil, errors.New("read a shard's state: its span or fences are malformed")
	}
	return &State{
		Span: keys.Span{Start: m.Start, End: m.End}, Gen: m.Gen, FrozenFor: m.FrozenFor, RefusedGen: m.RefusedGen,
		UnmergedGens: m.UnmergedGens, fences: unpack(m.Fences), switching: unpack(m.Switching), patched: m.Patched,
	}, nil
}
