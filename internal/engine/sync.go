package engine

import (
	"encoding/binary"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// SyncData makes every Put and Delete that has returned durable. Concurrent calls share a sync.
//
// It also notes in the log database how far the data database got. Whatever the caller writes
// there next cannot outlive that note, so a data database that later loses synced writes is
// caught by Open instead of being believed.
func (e *Engine) SyncData() error {
	if err := e.enter(); err != nil {
		return err
	}
	defer e.leave()
	position, err := e.dataPosition(pebble.Sync)
	if err != nil {
		return err
	}
	return e.db.Set(syncedKey, binary.BigEndian.AppendUint64(nil, position), pebble.NoSync)
}

// dataPosition returns the data database's next sequence number.
func (e *Engine) dataPosition(options *pebble.WriteOptions) (uint64, error) {
	batch := e.data.NewBatch()
	defer func() { _ = batch.Close() }()
	if err := batch.LogData(nil, nil); err != nil {
		return 0, err
	}
	err := batch.Commit(options)
	return uint64(batch.SeqNum()), err
}

func (e *Engine) checkSynced() error {
	synced, err := e.readNumber(syncedKey)
	if err != nil {
		return err
	}
	position, err := e.dataPosition(pebble.NoSync)
	if err == nil && position < synced {
		return fmt.Errorf("the data database lost synced writes: it is at %d and was at %d", position, synced)
	}
	return err
}

// batcher is group commit: calls that arrive while run is busy are served by one later run.
type batcher[T any] struct {
	run     func(items []T) error
	running sync.Mutex
	mu      sync.Mutex
	open    *batch[T] // the batch that has not started yet, if any
}

type batch[T any] struct {
	items []T
	done  chan struct{}
	err   error
}

// do returns the result of a run that began after the call and included items.
func (b *batcher[T]) do(items ...T) error {
	b.mu.Lock()
	first := b.open == nil
	if first {
		b.open = &batch[T]{done: make(chan struct{})}
	}
	mine := b.open
	mine.items = append(mine.items, items...)
	b.mu.Unlock()

	if first {
		b.running.Lock()
		b.mu.Lock()
		b.open = nil
		b.mu.Unlock()
		mine.err = b.run(mine.items)
		b.running.Unlock()
		close(mine.done)
	}
	<-mine.done
	return mine.err
}
