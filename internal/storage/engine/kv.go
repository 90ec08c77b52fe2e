package engine

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/longshore-db/longshore/internal/base/keys"
)

// Pair is an engine key and its value.
type Pair struct{ Key, Value []byte }

// withKey runs use while the lease is held and covers key.
func (l *Lease) withKey(key []byte, use func() error) error {
	return l.shared(func() error {
		if !l.Span().Contains(key) {
			return fmt.Errorf("%w %x", ErrOutside, l.Span())
		}
		return use()
	})
}

// Get returns a copy of key's value.
func (l *Lease) Get(key []byte) (value []byte, found bool, err error) {
	err = l.withKey(key, func() error {
		l.swapping.RLock()
		defer l.swapping.RUnlock()
		if l.engine.written.has(key) {
			value, found, err = getNewest(l.engine.data, key)
		} else {
			value, found, err = lookUp(l.engine.data, key)
		}
		if err != nil {
			value, found = nil, false
			return l.engine.readError(l.Span(), err)
		}
		return nil
	})
	return value, found, err
}

// Put sets key's value. It is durable after SyncData.
func (l *Lease) Put(key, value []byte) error {
	l.engine.written.add(key)
	return l.write(key, len(key)-keys.PrefixLen+len(value), func() error { return set(l.engine.data, key, value) })
}

// set is db.Set without a sync. That rounds its batch up to a power of two, which would double the largest value.
func set(db *pebble.DB, key, value []byte) error {
	const framing = 64
	b := db.NewBatchWithSize(len(key) + len(value) + framing)
	if err := b.Set(key, value, nil); err != nil {
		return err
	}
	if err := b.Commit(pebble.NoSync); err != nil {
		return err // Pebble may still hold the batch
	}
	return b.Close()
}

// Delete removes key, if it is there. It is durable after SyncData.
func (l *Lease) Delete(key []byte) error {
	old, found, err := l.Get(key) // a pair that cannot be read is deleted all the same
	if !found && err == nil {
		return nil // a tombstone would take space, even on a full disk, and free none
	}
	l.engine.written.remove(key) // Pebble's Get goes on past a deletion
	err = l.write(key, 0, func() error { return l.engine.data.Delete(key, pebble.NoSync) })
	if found && err == nil {
		end := successor(key)
		l.noteDeleted(deleted{bytes: int64(len(key) + len(old)), span: keys.Span{Start: end[:len(key)], End: end}, recent: true})
	}
	return err
}

func (l *Lease) write(key []byte, size int, apply func() error) error {
	return l.withKey(key, func() error {
		l.writing.RLock()
		defer l.writing.RUnlock()
		l.untouched.Store(false)
		defer func() { l.recent.add(l.engine.flushes.Load(), int64(size), 1) }()
		return apply()
	})
}

// Scan returns one page of the pairs that lie in both span and the lease, as of one moment. The
// page ends at maxPairs, or before the pair that would pass maxBytes, but holds at least one pair
// if there is any. next is the first key left out, or nil if there is none.
func (l *Lease) Scan(span keys.Span, maxPairs, maxBytes int) (pairs []Pair, next []byte, err error) {
	err = l.shared(func() error {
		l.swapping.RLock()
		defer l.swapping.RUnlock()
		size := 0
		return l.engine.read(span.Intersect(l.Span()), func(key, value []byte) error {
			size += len(key) + len(value)
			if len(pairs) > 0 && (len(pairs) >= maxPairs || size > maxBytes) {
				next = bytes.Clone(key)
				return errEnough
			}
			both := append(append(make([]byte, 0, len(key)+len(value)), key...), value...)
			pairs = append(pairs, Pair{Key: both[:len(key):len(key)], Value: both[len(key):]})
			return nil
		})
	})
	if err != nil {
		return nil, nil, err
	}
	return pairs, next, nil
}

// errEnough ends a walk early and without failure.
var errEnough = errors.New("enough pairs")

// read walks the current pairs in span.
func (e *Engine) read(span keys.Span, visit func(key, value []byte) error) error {
	if isEmpty(span) {
		return nil
	}
	iter, err := e.data.NewIter(&pebble.IterOptions{LowerBound: span.Start, UpperBound: span.End})
	if err != nil {
		return err
	}
	return e.walk(iter, span, visit)
}

// walk visits all of an iterator's pairs, which lie in span, and closes it.
func (e *Engine) walk(iter *pebble.Iterator, span keys.Span, visit func(key, value []byte) error) error {
	var stopped error
	for valid := iter.First(); valid; valid = iter.Next() {
		value, err := iter.ValueAndErr()
		if err != nil {
			break // Close returns it
		}
		if stopped = visit(iter.Key(), value); stopped != nil {
			break
		}
	}
	if err := iter.Close(); err != nil {
		return e.readError(span, err)
	}
	if errors.Is(stopped, errEnough) {
		return nil
	}
	return stopped
}
