package engine

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/longshore-db/longshore/internal/base/keys"
)

// Small pairs can share a block with a value of 16 MiB, which no cache keeps. If each delete of a large
// batch read that block again, the shard would apply nothing else for minutes.
const (
	fewDeletes     = 32  // so many are looked up one by one, which reads less of a file that is not cached
	deletesPerTurn = 256 // more are looked up in runs of this length, so that other shards get turns too
)

// oldValue describes what a key has before it is deleted.
type oldValue struct {
	size  int
	found bool
}

// oldValues looks up the keys that a large batch deletes, in key order, so that neighbours share one read of their block.
// It leaves out the keys of a run that fails, and all those of a small batch.
func (l *Lease) oldValues(writes []keys.Write) map[string]oldValue {
	var wanted [][]byte
	for _, w := range writes {
		if w.Delete {
			wanted = append(wanted, w.Key)
		}
	}
	if len(wanted) <= fewDeletes {
		return nil
	}
	slices.SortFunc(wanted, bytes.Compare)
	known := make(map[string]oldValue, len(wanted))
	for run := range slices.Chunk(wanted, deletesPerTurn) {
		if values, err := l.lookUpRun(run); err == nil {
			for i, key := range run {
				known[string(key)] = values[i]
			}
		}
	}
	return known
}

// lookUpRun reads sorted keys with one iterator, which therefore must not have marked reads.
func (l *Lease) lookUpRun(run [][]byte) ([]oldValue, error) {
	values := make([]oldValue, len(run))
	return values, l.shared(func() error {
		span := l.Span()
		if !span.Contains(run[0]) || !span.Contains(run[len(run)-1]) {
			return ErrOutside
		}
		l.swapping.RLock()
		defer l.swapping.RUnlock()
		iter, buffered, err := l.newIter(context.Background(), span)
		if err != nil {
			return err
		}
		l.engine.deleteTurns <- struct{}{}
		defer func() { <-l.engine.deleteTurns }()
		for i := 0; i < len(run) && err == nil; i++ {
			if w := buffered.get(run[i]); w != nil {
				values[i] = oldValue{size: len(w.Value), found: !w.Delete}
			} else if iter.SeekPrefixGE(run[i]) && bytes.Equal(iter.Key(), run[i]) {
				value := iter.LazyValue()
				values[i] = oldValue{size: value.Len(), found: true}
			}
			err = iter.Error() // the next seek would clear it
		}
		return cmp.Or(err, iter.Close())
	})
}

// oldValue returns what a key has, from known if that has it.
func (l *Lease) oldValue(key []byte, known map[string]oldValue) (oldValue, error) {
	if old, ok := known[string(key)]; ok {
		l.engine.cache.noteRead()
		return old, nil
	}
	value, found, err := l.get(key, l.engine.written.has(key), l.engine.deleteTurns)
	return oldValue{size: len(value), found: found}, err
}
