package engine

import (
	"bytes"
	"cmp"
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"github.com/google/btree"

	"github.com/longshore-db/longshore/internal/base/keys"
)

// A writeTree holds the newest write to each of some keys, in key order.
type writeTree = btree.BTreeG[*keys.Write]

func newWriteTree() *writeTree {
	const degree = 16
	return btree.NewG(degree, func(a, b *keys.Write) bool { return bytes.Compare(a.Key, b.Key) < 0 })
}

// bufferedWrites are the trees of the write buffer's groups, oldest first. Callers must not change the writes in them.
type bufferedWrites []*writeTree

// get returns the newest write to a key, or nil.
func (b bufferedWrites) get(key []byte) (newest *keys.Write) {
	for _, tree := range b {
		w, _ := tree.Get(&keys.Write{Key: key})
		newest = cmp.Or(w, newest)
	}
	return newest
}

// first returns the newest write to the lowest key of span that has any, or nil.
func (b bufferedWrites) first(span keys.Span) (first *keys.Write) {
	for _, tree := range b {
		tree.AscendRange(&keys.Write{Key: span.Start}, &keys.Write{Key: span.End}, func(w *keys.Write) bool {
			if first == nil || bytes.Compare(w.Key, first.Key) <= 0 {
				first = w
			}
			return false
		})
	}
	return first
}

// within returns only the writes in span, so that keeping them does not keep the whole buffer in memory.
func (b bufferedWrites) within(span keys.Span) bufferedWrites {
	if len(b) == 0 {
		return nil
	}
	kept := newWriteTree()
	for _, tree := range b {
		tree.AscendRange(&keys.Write{Key: span.Start}, &keys.Write{Key: span.End}, func(w *keys.Write) bool {
			kept.ReplaceOrInsert(w)
			return true
		})
	}
	return bufferedWrites{kept}
}

// newIter returns a span of the lease as it is now: an iterator over the database, and the writes that override it.
func (l *Lease) newIter(ctx context.Context, span keys.Span) (_ *pebble.Iterator, buffered bufferedWrites, _ error) {
	if last := l.buffered.Load(); last != nil {
		b := &l.engine.buffer
		b.mu.Lock() // until the iterator is open, or it could show a later write without an earlier one
		defer b.mu.Unlock()
		b.commitSoon(last) // so that the next scan needs no lock
		for _, tree := range b.trees() {
			buffered = append(buffered, tree.Clone()) // later writes copy the nodes that they change
		}
	}
	iter, err := l.engine.data.NewIterWithContext(ctx, &pebble.IterOptions{LowerBound: span.Start, UpperBound: span.End})
	return iter, buffered, err
}

// errEnough ends a walk early and without failure.
var errEnough = errors.New("enough pairs")

// walk visits the pairs of an iterator over span, as changed by the buffered writes, and closes the iterator.
func (e *Engine) walk(iter *pebble.Iterator, buffered bufferedWrites, span keys.Span, visit func(key, value []byte) error) error {
	var stopped error
	stored, w := iter.First(), buffered.first(span)
	for stopped == nil && (stored || w != nil && iter.Error() == nil) {
		if w == nil || stored && bytes.Compare(iter.Key(), w.Key) < 0 {
			value, err := iter.ValueAndErr()
			if err != nil {
				break // Close returns it
			}
			stopped = visit(iter.Key(), value)
			stored = stopped == nil && iter.Next()
			continue
		}
		if !w.Delete {
			stopped = visit(w.Key, w.Value)
		}
		if stored && bytes.Equal(iter.Key(), w.Key) {
			stored = stopped == nil && iter.Next()
		}
		w = buffered.first(keys.Span{Start: successor(w.Key), End: span.End})
	}
	if err := iter.Close(); err != nil {
		return e.readError(span, err)
	}
	if errors.Is(stopped, errEnough) {
		return nil
	}
	return stopped
}
