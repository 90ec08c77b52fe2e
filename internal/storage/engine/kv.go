package engine

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/limits"
)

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
	return l.get(key, l.engine.written.has(key), nil)
}

// GetWritten is Get for a key that has just been put. It then reads no attached file.
func (l *Lease) GetWritten(key []byte) (value []byte, found bool, err error) {
	return l.get(key, true, nil)
}

// A delete reads its key's value to learn how much space it frees. No budget for requests covers that, least of
// all on a follower, so such reads take turns. Each may hold a few copies of the largest value.
const (
	memoryPerDeleteTurn = 128 << 20
	leastDeleteTurns    = 3
)

// get is Get that holds one of turns, if that is not nil, while it reads the database. It waits for no lock meanwhile.
// written says that the key has probably been put.
func (l *Lease) get(key []byte, written bool, turns chan struct{}) (value []byte, found bool, err error) {
	limits.ExpectGarbage()
	l.engine.cache.noteRead()
	err = l.withKey(key, func() error {
		l.swapping.RLock()
		defer l.swapping.RUnlock()
		if w := l.lastBuffered(key); w != nil {
			if found = !w.Delete; found {
				value = append([]byte{}, w.Value...)
			}
		} else {
			value, found, err = l.engine.getStored(key, written, turns)
		}
		if err != nil {
			value, found = nil, false
			return l.engine.readError(l.Span(), err)
		}
		return nil
	})
	return value, found, err
}

func (e *Engine) getStored(key []byte, written bool, turns chan struct{}) (value []byte, found bool, err error) {
	if turns != nil {
		turns <- struct{}{}
		defer func() { <-turns }()
	}
	if written {
		return getNewest(e.data, key)
	}
	return lookUp(e.data, key)
}

// GetMany calls visit with each key's position and value, as of one moment, until it returns false. visit must not keep the value.
func (l *Lease) GetMany(wanted [][]byte, visit func(i int, value []byte, found bool) (more bool)) error {
	limits.ExpectGarbage()
	return l.shared(func() error {
		span := l.Span()
		if slices.ContainsFunc(wanted, func(key []byte) bool { return !span.Contains(key) }) {
			return fmt.Errorf("%w %x", ErrOutside, span)
		}
		l.swapping.RLock()
		defer l.swapping.RUnlock()
		moment, buffered, err := l.newIter(context.Background(), span)
		if err != nil {
			return err
		}
		stored := seeker{moment: moment}
		for i, more := 0, true; i < len(wanted) && more && err == nil; i++ {
			l.engine.cache.noteRead()
			if w := buffered.get(wanted[i]); w != nil {
				more = visit(i, w.Value, !w.Delete)
			} else {
				err = stored.lookUp(wanted[i], func(value []byte, found bool) { more = visit(i, value, found) })
			}
		}
		if err := cmp.Or(err, stored.close(), moment.Close()); err != nil {
			return l.engine.readError(span, err)
		}
		return nil
	})
}

// Put is Write for one pair.
func (l *Lease) Put(key, value []byte) error { return l.Write(keys.Write{Key: key, Value: value}) }

// Delete is Write for one key, which need not be there.
func (l *Lease) Delete(key []byte) error { return l.Write(keys.Write{Key: key, Delete: true}) }

// Write makes writes to distinct keys. A reader or a crash sees all of them or none. They are durable after SyncData.
// It keeps none of their memory.
func (l *Lease) Write(writes ...keys.Write) error {
	l.startBaselines()
	return l.write(writes, l.oldValues(writes))
}

// write takes what is known of the keys that it deletes, and looks the others up.
func (l *Lease) write(writes []keys.Write, known map[string]oldValue) error {
	limits.ExpectGarbage()
	var removed deletions
	effective := l.withoutIdleDeletes(writes, known, &removed)
	batch := newWriteBatch(l, effective)
	l.engine.written.note(effective)
	if len(batch.writes) == 0 {
		return nil
	}
	err := l.shared(func() error {
		if span := l.Span(); slices.ContainsFunc(writes, func(w keys.Write) bool { return !span.Contains(w.Key) }) {
			return fmt.Errorf("%w %x", ErrOutside, span)
		}
		l.writing.RLock()
		defer l.writing.RUnlock()
		l.notes.writing.RLock()
		defer l.notes.writing.RUnlock()
		l.notes.add(batch.writes, batch.size <= largestBuffered)
		l.untouched.Store(false)
		if batch.size > largestBuffered {
			l.drain()
			return l.engine.commit([]writeBatch{batch})
		}
		l.engine.buffer.add(batch)
		return nil
	})
	l.engine.putBytes.Add(int64(batch.size))
	l.written.Add(int64(batch.size))
	if gone := removed.take(); err == nil && gone.bytes > 0 {
		l.noteDeleted(gone)
		l.freed.Add(gone.bytes)
	}
	return err
}

// TakeFreed returns the key and value bytes of the pairs that writes have deleted since the last call.
func (l *Lease) TakeFreed() int64 { return l.freed.Swap(0) }

// withoutIdleDeletes leaves out the deletes of absent keys, whose tombstones would take space, even on a full disk, and free none.
// It adds to removed what the others remove.
func (l *Lease) withoutIdleDeletes(writes []keys.Write, known map[string]oldValue, removed *deletions) []keys.Write {
	if !slices.ContainsFunc(writes, func(w keys.Write) bool { return w.Delete }) {
		return writes
	}
	effective := make([]keys.Write, 0, len(writes))
	for _, w := range writes {
		if !w.Delete {
			effective = append(effective, w)
			continue
		}
		old, err := l.oldValue(w.Key, known)
		if old.found || err != nil { // a pair that cannot be read is deleted all the same
			effective = append(effective, keys.Write{Key: w.Key, Delete: true})
		}
		if end := successor(w.Key); old.found {
			removed.add(deleted{bytes: int64(len(w.Key) + old.size), span: keys.Span{Start: end[:len(w.Key)], End: end}, recent: true})
		}
	}
	return effective
}

// ScanPage visits one page of the pairs that lie in both span and the lease, as of one moment. The
// page ends at maxPairs, or before the pair that would pass maxBytes, but holds at least one pair
// if there is any. next is the first key left out, or nil if there is none. visit must not keep its arguments.
func (l *Lease) ScanPage(span keys.Span, maxPairs, maxBytes int, visit func(key, value []byte)) (next []byte, err error) {
	limits.ExpectGarbage()
	l.engine.cache.noteRead()
	err = l.shared(func() error {
		l.swapping.RLock()
		defer l.swapping.RUnlock()
		pairs, size := 0, 0
		return l.read(span.Intersect(l.Span()), func(key, value []byte) error {
			size += len(key) + len(value)
			if pairs > 0 && (pairs >= maxPairs || size > maxBytes) {
				next = bytes.Clone(key)
				return errEnough
			}
			pairs++
			visit(key, value)
			return nil
		})
	})
	if err != nil {
		return nil, err
	}
	return next, nil
}

// read walks the current pairs in span.
func (l *Lease) read(span keys.Span, visit func(key, value []byte) error) error {
	if isEmpty(span) {
		return nil
	}
	iter, buffered, err := l.newIter(context.Background(), span)
	if err != nil {
		return err
	}
	return l.engine.walk(iter, buffered, span, visit)
}
