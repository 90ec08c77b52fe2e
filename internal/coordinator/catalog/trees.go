package catalog

import (
	"bytes"
	"encoding/binary"
	"iter"

	"github.com/google/btree"

	"github.com/longshore-db/longshore/internal/pb"
)

// These trees hold each record's key beside its pointer. A search that followed the pointers would miss the cache at every step.

const treeDegree = 32

// An idTree holds records in the order of their ids.
type idTree[T any] struct{ *btree.BTreeG[withID[T]] }

type withID[T any] struct {
	id     uint64
	record *T
}

func newIDTree[T any]() idTree[T] {
	return idTree[T]{btree.NewG(treeDegree, func(a, b withID[T]) bool { return a.id < b.id })}
}

// clone copies no record, and the result may be read while t changes.
func (t idTree[T]) clone() idTree[T] { return idTree[T]{t.Clone()} }

func (t idTree[T]) get(id uint64) *T {
	found, _ := t.Get(withID[T]{id: id})
	return found.record
}

func (t idTree[T]) put(id uint64, record *T) { t.ReplaceOrInsert(withID[T]{id, record}) }

func (t idTree[T]) delete(id uint64) { t.Delete(withID[T]{id: id}) }

// from yields the records from an id on.
func (t idTree[T]) from(id uint64) iter.Seq[*T] {
	return func(yield func(*T) bool) {
		t.AscendGreaterOrEqual(withID[T]{id: id}, func(item withID[T]) bool { return yield(item.record) })
	}
}

// A shardTree holds shards in the order of their start keys.
type shardTree struct{ *btree.BTreeG[withStart] }

type withStart struct {
	table uint64 // the first bytes of start
	start []byte
	shard *pb.Shard
}

func startingAt(key []byte) withStart {
	var table [8]byte
	copy(table[:], key)
	return withStart{table: binary.BigEndian.Uint64(table[:]), start: key}
}

func newShardTree() shardTree {
	return shardTree{btree.NewG(treeDegree, func(a, b withStart) bool {
		return a.table < b.table || a.table == b.table && bytes.Compare(a.start, b.start) < 0
	})}
}

// clone copies no record, and the result may be read while t changes.
func (t shardTree) clone() shardTree { return shardTree{t.Clone()} }

// put returns the record that had the same start, or nil.
func (t shardTree) put(s *pb.Shard) *pb.Shard {
	item := startingAt(s.Start)
	item.shard = s
	old, _ := t.ReplaceOrInsert(item)
	return old.shard
}

func (t shardTree) delete(s *pb.Shard) { t.Delete(startingAt(s.Start)) }

// from yields the shards that start at key or later.
func (t shardTree) from(key []byte) iter.Seq[*pb.Shard] {
	return func(yield func(*pb.Shard) bool) {
		t.AscendGreaterOrEqual(startingAt(key), func(item withStart) bool { return yield(item.shard) })
	}
}

// backFrom yields the shards that start at key or earlier, the last first.
func (t shardTree) backFrom(key []byte) iter.Seq[*pb.Shard] {
	return func(yield func(*pb.Shard) bool) {
		t.DescendLessOrEqual(startingAt(key), func(item withStart) bool { return yield(item.shard) })
	}
}
