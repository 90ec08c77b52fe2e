package node

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/node/shard"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/engine"
)

// Prefixes in the log database. A cluster key follows each.
const (
	// remnantPrefix, with a remnant's first key, holds its replica's id and its state.
	remnantPrefix = "nr"
	// pendingPrefix holds the last ShardWrite to a remnant's key that its data may lack.
	pendingPrefix = "nw"
	// mergedPrefix, with the gen at which a shard was frozen before the key, holds the last ShardWrite to that shard's
	// key from a log that had yet to absorb it. It counts for a remnant of that gen, which may be made before or after.
	mergedPrefix = "nm"
)

func mergedWrites(frozenGen uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte(mergedPrefix), frozenGen))
}

func prefixed(prefix string, key []byte) []byte { return append([]byte(prefix), key...) }

// A remnant is a span of pairs that has outlasted its replica's log. It neither votes nor serves.
//
// Its record is stored in the write that removes that log, and is deleted before any of its pairs are, unless a snapshot replaces
// them all at once. So a stored remnant's pairs and pending writes are always all that the replica had of its keys, or a later copy.
type remnant struct {
	replica uint64 // the id of the replica that it was part of
	state   *shard.State
	lease   *engine.Lease
	logEnd  logEnd
}

// A logEnd is the position of a log's last entry, or zero if that is not known. It tells which of several nodes' remnants is the latest.
type logEnd struct{ term, index uint64 }

func (m *remnant) store(b *pebble.Batch) error {
	value := append(binary.BigEndian.AppendUint64(nil, m.replica), m.state.Marshal()...)
	value, err := proto.MarshalOptions{}.MarshalAppend(value, &pb.ShardState{LogTerm: m.logEnd.term, LogIndex: m.logEnd.index})
	return errors.Join(err, b.Set(prefixed(remnantPrefix, m.state.Span.Start), value, nil))
}

// age says how late the remnant is.
func (m *remnant) age() *pb.KeptCopy {
	return &pb.KeptCopy{Gen: m.state.Gen, LogTerm: m.logEnd.term, LogIndex: m.logEnd.index}
}

// forget deletes the remnant's record and its pending writes.
func (m *remnant) forget(b *pebble.Batch) (err error) {
	for _, prefix := range []string{remnantPrefix, pendingPrefix} {
		err = errors.Join(err, b.DeleteRange(prefixed(prefix, m.state.Span.Start), prefixed(prefix, m.state.Span.End), nil))
	}
	return err
}

// remnants are those of one node. It is safe for concurrent use.
type remnants struct {
	engine *engine.Engine

	mu     sync.Mutex // held while the disk is written
	sorted []*remnant
}

// open claims the keys of the stored remnants.
func (s *remnants) open(e *engine.Engine) (err error) {
	s.engine = e
	if s.sorted, err = readRemnants(e.LogDB()); err != nil {
		return err
	}
	for _, m := range s.sorted {
		if m.lease, err = e.Claim(m.state.Span); err != nil {
			return err
		}
	}
	return nil
}

// readRemnants returns the stored remnants, in order and without leases.
func readRemnants(db *pebble.DB) (stored []*remnant, _ error) {
	err := scanValues(db, []byte(remnantPrefix), prefixed(remnantPrefix, bytes.Repeat([]byte{0xff}, keys.PrefixLen)), func(value []byte) error {
		m := new(remnant)
		size, err := binary.Decode(value, binary.BigEndian, &m.replica)
		if err != nil {
			return err
		}
		var fields pb.ShardState
		if err := proto.Unmarshal(value[size:], &fields); err != nil {
			return err
		}
		m.logEnd = logEnd{fields.LogTerm, fields.LogIndex}
		if m.state, err = shard.Unmarshal(value[size:]); err == nil {
			stored = append(stored, m)
		}
		return err
	})
	return stored, err
}

func scanValues(db *pebble.DB, from, to []byte, use func(value []byte) error) (err error) {
	it, err := db.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: to})
	if err != nil {
		return err
	}
	for it.First(); it.Valid() && err == nil; it.Next() {
		err = use(it.Value())
	}
	return errors.Join(err, it.Close())
}

func (s *remnants) write(fill func(*pebble.Batch) error) error {
	b := s.engine.LogDB().NewBatch()
	defer b.Close()
	if err := fill(b); err != nil {
		return err
	}
	return b.Commit(pebble.Sync)
}

// add takes a remnant that is stored.
func (s *remnants) add(m *remnant) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sorted = append(s.sorted, m)
	slices.SortFunc(s.sorted, func(a, b *remnant) int { return bytes.Compare(a.state.Span.Start, b.state.Span.Start) })
}

// addEmpty stores a remnant with no pairs. It fails if anything else holds keys of span.
func (s *remnants) addEmpty(span keys.Span, replica uint64) (err error) {
	m := &remnant{replica: replica, state: &shard.State{Span: span}}
	if m.lease, err = s.engine.Claim(span); err != nil {
		return err
	}
	if err = s.engine.SyncData(); err == nil { // so that no pairs which were deleted there return
		err = s.write(m.store)
	}
	if err != nil {
		return errors.Join(err, m.lease.Release())
	}
	s.add(m)
	return nil
}

// cover reports whether the remnants have every key of span.
func (s *remnants) cover(span keys.Span) bool { return len(s.gaps(span)) == 0 }

// overlap reports whether the remnants have any key of span.
func (s *remnants) overlap(span keys.Span) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(s.sorted, func(m *remnant) bool { return m.state.Span.Overlaps(span) })
}

// stored returns the bytes that the remnants' keys in span take on the disk, as far as they can be measured.
func (s *remnants) stored(span keys.Span) (total int64) {
	for _, m := range s.within(span) {
		size, _ := m.lease.Stored(m.state.Span.Intersect(span))
		total += size
	}
	return total
}

// within returns copies of the remnants that have keys of span.
func (s *remnants) within(span keys.Span) (copies []remnant) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, m := range s.sorted {
		if m.state.Span.Overlaps(span) {
			copies = append(copies, *m)
		}
	}
	return copies
}

// capture returns a view of the remnant that has all of span, and visits the writes to span that the view may lack.
func (s *remnants) capture(span keys.Span, use func(*pb.ShardWrite) error) (*engine.View, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	i := slices.IndexFunc(s.sorted, func(m *remnant) bool { return m.state.Span.Contains(span.Start) })
	if i < 0 || bytes.Compare(s.sorted[i].state.Span.End, span.End) < 0 {
		return nil, errOutlived
	}
	if err := s.sorted[i].eachWrite(s.engine.LogDB(), span, use); err != nil {
		return nil, err
	}
	return s.sorted[i].lease.View()
}

// ageAt returns the age of the remnant that has key, or nil.
func (s *remnants) ageAt(key []byte) *pb.KeptCopy {
	s.mu.Lock()
	defer s.mu.Unlock()
	if i := slices.IndexFunc(s.sorted, func(m *remnant) bool { return m.state.Span.Contains(key) }); i >= 0 {
		return s.sorted[i].age()
	}
	return nil
}

// gaps returns the keys of span that no remnant has.
func (s *remnants) gaps(span keys.Span) []keys.Span {
	if bytes.Compare(span.Start, span.End) >= 0 {
		return nil // without waiting for the disk
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.gapsLocked(span)
}

func (s *remnants) gapsLocked(span keys.Span) (gaps []keys.Span) {
	for _, m := range s.sorted {
		if !m.state.Span.Overlaps(span) {
			continue
		}
		if bytes.Compare(span.Start, m.state.Span.Start) < 0 {
			gaps = append(gaps, keys.Span{Start: span.Start, End: m.state.Span.Start})
		}
		if span.Start = m.state.Span.End; bytes.Compare(span.Start, span.End) >= 0 {
			return gaps
		}
	}
	return append(gaps, span)
}

// first returns copies of the first count remnants, or of all if there are fewer.
func (s *remnants) first(count int) (copies []remnant) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, m := range s.sorted[:min(count, len(s.sorted))] {
		copies = append(copies, *m)
	}
	return copies
}

func (s *remnants) exist() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.sorted) > 0
}

// divide cuts the remnants at the edges of span, so that each lies inside it or outside it. s.mu is held.
func (s *remnants) divide(span keys.Span) error {
	for _, key := range [][]byte{span.Start, span.End} {
		i := sort.Search(len(s.sorted), func(i int) bool { return bytes.Compare(s.sorted[i].state.Span.End, key) > 0 })
		if i == len(s.sorted) || bytes.Compare(s.sorted[i].state.Span.Start, key) >= 0 {
			continue
		}
		whole := s.sorted[i]
		left := &remnant{whole.replica, whole.state.Part(keys.Span{Start: whole.state.Span.Start, End: key}), whole.lease, whole.logEnd}
		right := &remnant{whole.replica, whole.state.Part(keys.Span{Start: key, End: whole.state.Span.End}), nil, whole.logEnd}
		err := s.write(func(b *pebble.Batch) error { return errors.Join(left.store(b), right.store(b)) })
		if err == nil {
			right.lease, err = whole.lease.Split(key)
		}
		if err != nil {
			return fmt.Errorf("divide a remnant: %w", err)
		}
		s.sorted = slices.Replace(s.sorted, i, i+1, left, right)
	}
	return nil
}

// eraseIf deletes the remnants of which doomed reports true. s.mu is held.
func (s *remnants) eraseIf(doomed func(*remnant) bool) error {
	for i, m := range slices.Backward(s.sorted) {
		if !doomed(m) {
			continue
		}
		err := s.write(m.forget)
		if err == nil {
			s.sorted = slices.Delete(s.sorted, i, i+1)
			err = m.lease.Release()
		}
		if err != nil {
			return fmt.Errorf("delete a remnant: %w", err)
		}
	}
	return nil
}

// erase deletes the keys of span.
func (s *remnants) erase(span keys.Span) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.divide(span); err != nil {
		return err
	}
	return s.eraseIf(func(m *remnant) bool { return m.state.Span.Overlaps(span) })
}

// trim deletes all but the keys that are needed, and returns those that it set out to delete. needed returns
// those of a span that came from a replica.
func (s *remnants) trim(needed func(span keys.Span, replica uint64) []keys.Span) (gone []keys.Span, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var kept keys.Set
	for _, m := range s.sorted {
		for _, span := range needed(m.state.Span, m.replica) {
			kept.Add(span)
		}
	}
	for _, span := range kept {
		if err := s.divide(span); err != nil {
			return nil, err
		}
	}
	err = s.eraseIf(func(m *remnant) bool {
		doomed := !kept.Overlaps(m.state.Span)
		if doomed {
			gone = append(gone, m.state.Span)
		}
		return doomed
	})
	return gone, err
}

// take returns the keys of span as one remnant, with its pending writes in its durable data. That stays
// stored, and the caller must forget it or add it again.
func (s *remnants) take(span keys.Span) (*remnant, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.gapsLocked(span)) > 0 {
		return nil, errors.New("some of its keys are no longer on this disk")
	}
	if err := s.divide(span); err != nil {
		return nil, err
	}
	i := slices.IndexFunc(s.sorted, func(m *remnant) bool { return m.state.Span.Overlaps(span) })
	var err error
	for _, part := range s.sorted[i:] {
		if err == nil && part.state.Span.Overlaps(span) {
			err = s.applyWrites(part)
		}
	}
	if err == nil {
		err = s.engine.SyncData()
	}
	if err != nil {
		return nil, fmt.Errorf("apply its last writes: %w", err)
	}
	m := s.sorted[i]
	for !bytes.Equal(m.state.Span.End, span.End) {
		if err := m.lease.Join(s.sorted[i+1].lease); err != nil {
			return nil, err
		}
		m.state = m.state.Joined(s.sorted[i+1].state)
		s.sorted = slices.Delete(s.sorted, i+1, i+2)
	}
	s.sorted = slices.Delete(s.sorted, i, i+1)
	return m, nil
}

// takeParts returns the remnants of span's keys, and the gaps between them. They stay stored, and the caller must forget
// them or add them again. Their pending writes are moved into their data, so that none is ever applied to a later copy.
func (s *remnants) takeParts(span keys.Span) (parts []*remnant, gaps []keys.Span, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.divide(span); err != nil {
		return nil, nil, err
	}
	inside := func(m *remnant) bool { return m.state.Span.Overlaps(span) }
	for _, m := range s.sorted {
		if !inside(m) {
			continue
		}
		if err := s.moveWrites(m); err != nil {
			return nil, nil, fmt.Errorf("apply a remnant's last writes: %w", err)
		}
		parts = append(parts, m)
	}
	gaps = s.gapsLocked(span)
	s.sorted = slices.DeleteFunc(s.sorted, inside)
	return parts, gaps, nil
}

// moveWrites durably applies a remnant's pending writes, and then deletes them.
func (s *remnants) moveWrites(m *remnant) error {
	span, pending := m.state.Span, false
	err := m.eachWrite(s.engine.LogDB(), span, func(w *pb.ShardWrite) error {
		pending = true
		return m.write(w)
	})
	if err != nil || !pending {
		return err
	}
	if err := s.engine.SyncData(); err != nil {
		return err
	}
	return s.write(func(b *pebble.Batch) (err error) {
		for _, prefix := range m.writePrefixes() {
			err = errors.Join(err, b.DeleteRange(prefixed(prefix, span.Start), prefixed(prefix, span.End), nil))
		}
		return err
	})
}

func (m *remnant) writePrefixes() []string { return []string{pendingPrefix, mergedWrites(m.state.Gen)} }

// applyWrites gives a remnant's data the writes that it may lack.
func (s *remnants) applyWrites(m *remnant) error {
	return m.eachWrite(s.engine.LogDB(), m.state.Span, m.write)
}

func (m *remnant) write(w *pb.ShardWrite) error {
	return m.lease.Write(keys.Write{Key: w.Key, Value: w.Value, Delete: w.Delete})
}

// eachWrite visits the writes to span that the remnant's data may lack. Of two to one key, the later comes last.
func (m *remnant) eachWrite(db *pebble.DB, span keys.Span, use func(*pb.ShardWrite) error) error {
	for _, prefix := range m.writePrefixes() {
		err := scanValues(db, prefixed(prefix, span.Start), prefixed(prefix, span.End), func(value []byte) error {
			w := new(pb.ShardWrite)
			if err := proto.Unmarshal(value, w); err != nil {
				return err
			}
			return use(w)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// forgetMergedWrites deletes all the writes that followed merges, unless needed says that a remnant may yet want them.
func (s *remnants) forgetMergedWrites(needed func() bool) error {
	from, to := []byte(mergedPrefix), []byte(mergedWrites(math.MaxUint64))
	stored := errors.New("there are some")
	if err := scanValues(s.engine.LogDB(), from, to, func([]byte) error { return stored }); !errors.Is(err, stored) {
		return err
	}
	if needed() {
		return nil
	}
	return s.write(func(b *pebble.Batch) error { return b.DeleteRange(from, to, nil) })
}
