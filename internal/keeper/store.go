package keeper

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/keeper/keeperpb"
	"github.com/longshore-db/longshore/internal/version"
)

// This package's keys in the log database begin with 'k'. Numbers follow in big-endian order.
const (
	copyPrefix   = "km" // lineage: a Copy
	recordPrefix = "kr" // lineage, index: a Record
	chunkPrefix  = "kc" // checkpoint id, offset: bytes
	stagedPrefix = "ks" // checkpoint id: empty, while that checkpoint is arriving
)

func key(prefix string, numbers ...uint64) []byte {
	k := []byte(prefix)
	for _, n := range numbers {
		k = binary.BigEndian.AppendUint64(k, n)
	}
	return k
}

var (
	errOtherDisk = errors.New("the process has another disk than the one that kept the catalog")
	errStopped   = errors.New("the keeper has stopped")
)

// Disk is where a Store keeps its copies. *engine.Disk implements it.
type Disk interface {
	LogDB() *pebble.DB
	DiskID() uint64
	// ReadFailed reports that the database cannot be read.
	ReadFailed(error)
}

// Store holds a disk's copies, one for each lineage that it has kept. It shares the database of the Raft
// logs, and with it their syncs, their priority at the disk and their reserved space. It is safe for concurrent use.
type Store struct {
	// Versions, if set, marks the data folder before anything is stored.
	Versions *version.Gate
	// SetAside is reported by List: see keeperpb.Copies.
	SetAside bool
	// Run, if set, is named in every answer.
	Run *keeperpb.Run

	heartbeat atomic.Pointer[heartbeat] // the last from a leader that this keeper follows

	disk    Disk
	inUse   sync.RWMutex                              // shared by the calls that use the disk; Close takes it for good
	writing chan struct{}                             // holds a token during each write
	copies  atomic.Pointer[map[uint64]*keeperpb.Copy] // as synced; replaced, never changed
}

// Open reads a disk's copies, and deletes the checkpoints that were still arriving when it was last used.
func Open(disk Disk) (*Store, error) {
	s, err := Read(disk)
	if err != nil {
		return nil, err
	}
	discard := func(id uint64, _ []byte) error { return s.discard(id) }
	if err := s.scan(disk.LogDB(), key(stagedPrefix), key(stagedPrefix, math.MaxUint64, 0), discard); err != nil {
		return nil, fmt.Errorf("delete an unfinished copy of the catalog: %w", err)
	}
	return s, nil
}

// Read is Open for a disk that must not be changed.
func Read(disk Disk) (*Store, error) {
	s, db := &Store{disk: disk, writing: make(chan struct{}, 1)}, disk.LogDB()
	copies := map[uint64]*keeperpb.Copy{}
	s.copies.Store(&copies)
	err := s.scan(db, key(copyPrefix), key(copyPrefix, math.MaxUint64, 0), func(lineage uint64, value []byte) error {
		copies[lineage] = &keeperpb.Copy{}
		return proto.Unmarshal(value, copies[lineage])
	})
	if err != nil {
		return nil, fmt.Errorf("read the copies of the catalog: %w", err)
	}
	return s, nil
}

// Close waits for the calls that are using the disk, and makes later ones fail. The disk may then be closed.
// It is called once, by a process that calls its own Store from goroutines that it does not wait for.
func (s *Store) Close() { s.inUse.Lock() }

// scan visits the values in [from, to), each with the number that ends its key.
func (s *Store) scan(db pebble.Reader, from, to []byte, visit func(number uint64, value []byte) error) error {
	it, err := db.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: to})
	if err != nil {
		return err
	}
	for it.First(); it.Valid() && err == nil; it.Next() {
		err = visit(binary.BigEndian.Uint64(it.Key()[len(it.Key())-8:]), it.Value())
	}
	if failed := it.Close(); failed != nil {
		s.disk.ReadFailed(failed)
		return failed
	}
	return err
}

// List implements Service.
func (s *Store) List(context.Context) (*keeperpb.Copies, error) {
	return &keeperpb.Copies{Disk: s.disk.DiskID(), Copies: *s.copies.Load(), SetAside: s.SetAside, Run: s.Run}, nil
}

// Describe implements Service.
func (s *Store) Describe(_ context.Context, target *keeperpb.Target) (*keeperpb.Copy, error) {
	held, err := s.held(target)
	if err != nil {
		return nil, err
	}
	return s.withRun(s.withActiveLeader(held, target)), nil
}

func (s *Store) withRun(held *keeperpb.Copy) *keeperpb.Copy {
	if s.Run != nil {
		held = proto.CloneOf(held)
		held.Run = s.Run
	}
	return held
}

func (s *Store) held(target *keeperpb.Target) (*keeperpb.Copy, error) {
	if target.GetDisk() != s.disk.DiskID() {
		return nil, errOtherDisk
	}
	if c := (*s.copies.Load())[target.Lineage]; c != nil {
		return c, nil
	}
	return &keeperpb.Copy{}, nil
}

// update syncs the copy that change returns together with what it adds to the batch. Updates run one at a time.
func (s *Store) update(ctx context.Context, target *keeperpb.Target, change func(*keeperpb.Copy, *pebble.Batch) (*keeperpb.Copy, error)) (*keeperpb.Copy, error) {
	if !s.inUse.TryRLock() {
		return nil, errStopped
	}
	defer s.inUse.RUnlock()
	select {
	case s.writing <- struct{}{}:
		defer func() { <-s.writing }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	old, err := s.held(target)
	if err != nil {
		return nil, err
	}
	b := s.disk.LogDB().NewBatch()
	defer b.Close()
	next, err := change(old, b)
	if err != nil || b.Empty() && proto.Equal(next, old) {
		return s.withRun(old), err
	}
	if err := put(b, key(copyPrefix, target.Lineage), next); err != nil {
		return nil, err
	}
	if s.Versions != nil {
		if err := s.Versions.Require(version.Keepers); err != nil {
			return nil, err
		}
	}
	if err := b.Commit(pebble.Sync); err != nil {
		return nil, err
	}
	copies := maps.Clone(*s.copies.Load())
	copies[target.Lineage] = next
	s.copies.Store(&copies)
	return s.withRun(next), nil
}

func put(b *pebble.Batch, key []byte, message proto.Message) error {
	value, err := proto.Marshal(message)
	if err != nil {
		return err
	}
	return b.Set(key, value, nil)
}

// Promise implements Service.
func (s *Store) Promise(ctx context.Context, r *keeperpb.PromiseRequest) (_ *keeperpb.PromiseReply, err error) {
	reply := &keeperpb.PromiseReply{}
	reply.Copy, err = s.update(ctx, r.Target, func(old *keeperpb.Copy, _ *pebble.Batch) (*keeperpb.Copy, error) {
		next := AfterPromise(old, r)
		if reply.Granted = next != nil; !reply.Granted {
			return old, nil
		}
		if old.Last.GetIndex() != r.Next {
			return next, nil
		}
		return next, s.records(s.disk.LogDB(), r.Target.Lineage, r.Next, r.Next, func(record *keeperpb.Record) error {
			reply.Proposed = record
			return nil
		})
	})
	return reply, err
}

// records visits the stored records with indexes from first to last.
func (s *Store) records(db pebble.Reader, lineage, first, last uint64, visit func(*keeperpb.Record) error) error {
	return s.scan(db, key(recordPrefix, lineage, first), key(recordPrefix, lineage, max(first, last+1)), func(_ uint64, value []byte) error {
		record := &keeperpb.Record{}
		if err := proto.Unmarshal(value, record); err != nil {
			return err
		}
		return visit(record)
	})
}

// Append implements Service.
func (s *Store) Append(ctx context.Context, r *keeperpb.AppendRequest) (*keeperpb.Copy, error) {
	return s.update(ctx, r.Target, func(old *keeperpb.Copy, b *pebble.Batch) (*keeperpb.Copy, error) {
		next, stored := AfterAppend(old, r)
		for _, record := range stored {
			if err := put(b, key(recordPrefix, r.Target.Lineage, record.Index), record); err != nil {
				return nil, err
			}
		}
		return next, nil
	})
}

// Install implements Service. Each chunk is synced by itself, so that a log write never waits behind more than one.
func (s *Store) Install(ctx context.Context, target *keeperpb.Target, parts Parts) (installed *keeperpb.Copy, err error) {
	if !s.inUse.TryRLock() {
		return nil, errStopped
	}
	defer s.inUse.RUnlock()
	checkpoint := &keeperpb.Checkpoint{Id: rand.Uint64() | 1}
	defer func() {
		if installed.GetCheckpoint().GetId() != checkpoint.Id && checkpoint.Bytes > 0 {
			err = errors.Join(err, s.discard(checkpoint.Id))
		}
	}()
	var head *keeperpb.Head
	err = parts(func(part *keeperpb.Part) error {
		if head = part.GetHead(); head != nil {
			return nil
		}
		_, err := s.update(ctx, target, func(old *keeperpb.Copy, b *pebble.Batch) (*keeperpb.Copy, error) {
			at := key(chunkPrefix, checkpoint.Id, uint64(checkpoint.Bytes))
			checkpoint.Bytes += int64(len(part.GetChunk()))
			return old, errors.Join(b.Set(key(stagedPrefix, checkpoint.Id), nil, nil), b.Set(at, part.GetChunk(), nil))
		})
		return err
	})
	if err != nil {
		return nil, err
	}
	if head == nil || head.Lineage != target.GetLineage() {
		return nil, errors.New("the checkpoint did not end with its head")
	}
	checkpoint.Head = head
	return s.update(ctx, target, func(old *keeperpb.Copy, b *pebble.Batch) (*keeperpb.Copy, error) {
		next := AfterInstall(old, checkpoint)
		if next == nil {
			return old, nil
		}
		return next, errors.Join(
			deleteChunks(b, old.Checkpoint.GetId()),
			b.Delete(key(stagedPrefix, checkpoint.Id), nil),
			b.DeleteRange(key(recordPrefix, head.Lineage, 0), key(recordPrefix, head.Lineage, head.Index+1), nil))
	})
}

// discard deletes a checkpoint that no copy names. If a crash undoes that, Open does it again.
func (s *Store) discard(id uint64) error {
	db := s.disk.LogDB()
	return errors.Join(deleteChunks(db, id), db.Delete(key(stagedPrefix, id), pebble.NoSync))
}

func deleteChunks(w pebble.Writer, id uint64) error {
	return w.DeleteRange(key(chunkPrefix, id, 0), key(chunkPrefix, id, math.MaxUint64), pebble.NoSync)
}

// Fetch implements Service.
func (s *Store) Fetch(ctx context.Context, r *keeperpb.FetchRequest, yield func(*keeperpb.Part) error) error {
	if !s.inUse.TryRLock() {
		return errStopped
	}
	defer s.inUse.RUnlock()
	var snapshot *pebble.Snapshot
	held, err := s.update(ctx, r.Target, func(old *keeperpb.Copy, _ *pebble.Batch) (*keeperpb.Copy, error) {
		snapshot = s.disk.LogDB().NewSnapshot()
		return old, nil
	})
	if err != nil {
		return err
	}
	defer snapshot.Close()
	after, last := r.After, held.Chosen.GetIndex()
	if r.Unchosen {
		last = held.Last.GetIndex()
	}
	if checkpoint := held.Checkpoint; after < checkpoint.GetHead().GetIndex() {
		err := s.scan(snapshot, key(chunkPrefix, checkpoint.Id, 0), key(chunkPrefix, checkpoint.Id, math.MaxUint64), func(_ uint64, chunk []byte) error {
			return yield(&keeperpb.Part{Kind: &keeperpb.Part_Chunk{Chunk: slices.Clone(chunk)}})
		})
		if err == nil {
			err = yield(&keeperpb.Part{Kind: &keeperpb.Part_Head{Head: checkpoint.Head}})
		}
		if err != nil {
			return err
		}
		after = checkpoint.Head.Index
	}
	return s.records(snapshot, r.Target.Lineage, after+1, last, func(record *keeperpb.Record) error {
		return yield(&keeperpb.Part{Kind: &keeperpb.Part_Record{Record: record}})
	})
}
