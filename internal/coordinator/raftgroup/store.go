package raftgroup

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/coordinator/raftgroup/quorumpb"
	"github.com/longshore-db/longshore/internal/storage/engine"
)

// This package's keys in the log database begin with 'q'.
const (
	knowledgeKey  = "q/knowledge" // a Greeting with only the roster, the gone and forked replicas, and the disbanded groups
	checkpointKey = "q/checkpoint"
	displacedKey  = "q/displaced" // a Roster that an earlier release's `recover --catalog DIR` left for its next start
)

// store is what a coordinator keeps besides its Raft log. Nothing is visible before it is durable.
type store struct {
	db       *pebble.DB
	fs       vfs.FS
	dir      string // of checkpoint files
	onChange func()
	written  atomic.Int64

	mu     sync.Mutex // held to write
	closed bool
	known  atomic.Pointer[quorumpb.Greeting]
}

// FinishRebuildAdvice is for a catalog that an earlier release was still rebuilding. That release's `status` does not show when it has finished.
const FinishRebuildAdvice = "no data was changed: stop every process, start them all with the third release (dc4270b), " +
	"and upgrade again once its `longshore shards` shows every shard serving"

func openStore(db *pebble.DB, fs vfs.FS, data string, onChange func()) (*store, error) {
	s := &store{db: db, fs: fs, dir: fs.PathJoin(data, engine.CheckpointDir), onChange: onChange}
	s.known.Store(&quorumpb.Greeting{})
	displaced := &quorumpb.Roster{}
	if err := errors.Join(s.get(knowledgeKey, s.known.Load()), s.get(displacedKey, displaced)); err != nil {
		return s, err
	}
	if displaced.Gen != 0 {
		return s, errors.New("the third release began `recover --catalog` on this folder; " + FinishRebuildAdvice)
	}
	return s, nil
}

// close makes later writes, from calls that are still being served, fail.
func (s *store) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closed = true
}

// Roster returns the newest committed roster known, or nil.
func (s *store) Roster() *quorumpb.Roster { return s.known.Load().Roster }

// Gone returns the replicas that are known to be lost for good.
func (s *store) Gone() []uint64 { return s.known.Load().Gone }

// Forked returns the replica that this disk must not run although it is on the roster, or zero: see forkedSeat.
func (s *store) Forked() uint64 { return s.known.Load().Forked }

// learn takes in a committed roster and its group's gone replicas, and ignores another group's or a disbanded one's.
// Of two rosters with one gen, the later rebuild's is kept, or else the first: on every replica that is the first in the log.
func (s *store) learn(roster *quorumpb.Roster, gone []uint64) error {
	return s.take(roster, gone, false)
}

// hear is learn for a roster that has come from another coordinator, and not from the log.
func (s *store) hear(roster *quorumpb.Roster, gone []uint64) error { return s.take(roster, gone, true) }

func (s *store) take(roster *quorumpb.Roster, gone []uint64, heard bool) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	old := s.known.Load()
	if roster == nil || old.Roster != nil && old.Roster.Group != roster.Group || s.Disbanded(roster) {
		return nil
	}
	gone = slices.Compact(slices.Sorted(slices.Values(slices.Concat(old.Gone, gone))))
	if cmp.Or(cmp.Compare(roster.Gen, old.Roster.GetGen()), cmp.Compare(roster.Rebuilt, old.Roster.GetRebuilt())) <= 0 {
		if roster = old.Roster; len(gone) == len(old.Gone) {
			return nil
		}
	}
	known := &quorumpb.Greeting{Roster: roster, Gone: gone, Forked: old.Forked, Disbanded: old.Disbanded}
	if heard {
		known.Forked = cmp.Or(forkedSeat(old.Roster, roster), old.Forked)
	}
	return s.setKnown(known)
}

// setKnown needs mu.
func (s *store) setKnown(known *quorumpb.Greeting) error {
	if s.closed {
		return engine.ErrClosed
	}
	if err := s.put(knowledgeKey, known); err != nil {
		return err
	}
	s.known.Store(known)
	s.onChange()
	return nil
}

// get leaves message alone if key is not there.
func (s *store) get(key string, message proto.Message) error {
	value, closer, err := s.db.Get([]byte(key))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	}
	if err != nil {
		return fmt.Errorf("read %s: %w", key, err)
	}
	return errors.Join(proto.Unmarshal(value, message), closer.Close())
}

func (s *store) put(key string, message proto.Message) error {
	value, err := proto.Marshal(message)
	if err != nil {
		return err
	}
	return s.db.Set([]byte(key), value, pebble.Sync)
}
