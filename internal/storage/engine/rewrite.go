package engine

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/storage/space"
)

// A rewrite frees a file by copying what lives in it, so it takes room first. Two rules keep it from filling the disk:
//
//   - It stays below space.Writes. Only on a disk that is full already may it use the room above.
//   - Nothing more is copied until the files that the last one replaced have gone. A view may keep them for hours.

const (
	// minWaste is the fewest dead bytes for which anything is rewritten.
	minWaste = 64 << 10
	// rewriteStep bounds how long a rewrite keeps a lease's writers waiting.
	rewriteStep = 8 << 20
	// replacedTimeout is the longest pause in the wait for replaced files to go.
	replacedTimeout = 500 * time.Millisecond
)

// A wastePolicy says which dead data is worth a rewrite, given how full the disk is.
type wastePolicy struct {
	full bool
	// exhausted means that even a rewrite of nothing could wait for room, and readers with it.
	exhausted bool
	spare     int64 // bytes that may be copied
}

func (e *Engine) wastePolicy() wastePolicy {
	usage, err := e.Usage()
	if err != nil {
		return wastePolicy{exhausted: true}
	}
	reserve := e.reserveSize(usage)
	policy := wastePolicy{full: usage.Above(space.Writes), exhausted: usage.Free() < reserve/8}
	switch {
	case e.janitor.awaitsReplaced():
	case policy.full:
		policy.spare = max(usage.Free()-reserve/2, 0)
	default:
		policy.spare = max(usage.Room(space.Writes)-e.promised.Load()-reserve/2, 0)
	}
	return policy
}

// worth reports whether to rewrite so many bytes for the dead ones among them: if those are half, or on a full disk a 32nd.
func (p wastePolicy) worth(dead, total int64) bool {
	share := int64(2)
	if p.full {
		share = 32
	}
	return dead >= max(total/share, minWaste)
}

// step returns how many bytes of pairs one step of a rewrite takes.
func (p wastePolicy) step() int64 { return min(rewriteStep, max(p.spare/4, minWaste)) }

// rewriteSpans rewrites the leases' data in spans, and waits a little for the files that this replaces to go.
func (e *Engine) rewriteSpans(spans []keys.Span) error {
	before, failures := e.usedBackings()
	for _, span := range spans {
		for _, lease := range e.leases.overlapping(span) {
			if err := lease.rewrite(span); !errors.Is(err, ErrReleased) {
				failures = errors.Join(failures, err)
			}
		}
	}
	after, err := e.usedBackings()
	if err != nil {
		return errors.Join(failures, err)
	}
	j := e.janitor
	j.mu.Lock()
	for b := range before {
		if !after[b] {
			j.replaced = append(j.replaced, b)
		}
	}
	j.mu.Unlock()
	for pause := time.Millisecond; pause < replacedTimeout && j.awaitsReplaced() && parallel.Sleep(e.ctx, pause); pause *= 2 {
		failures = errors.Join(failures, e.packs.deleteUnused(e.data))
	}
	return failures
}

// awaitsReplaced reports whether a file that a rewrite has replaced is still on the disk.
func (j *janitor) awaitsReplaced() bool {
	j.mu.Lock()
	replaced := slices.Clone(j.replaced)
	j.mu.Unlock()
	if len(replaced) == 0 {
		return false
	}
	used, _ := j.engine.usedBackings() // a load may have added to a pack since
	gone := slices.DeleteFunc(replaced, func(b backing) bool { return !used[b] && j.engine.sizeOf(b) > 0 })
	j.mu.Lock()
	defer j.mu.Unlock()
	j.replaced = slices.DeleteFunc(j.replaced, func(b backing) bool { return slices.Contains(gone, b) })
	return len(j.replaced) > 0
}

// rewrite moves the lease's pairs in span to new files, in steps. Readers wait only for each swap.
func (l *Lease) rewrite(span keys.Span) error {
	e := l.engine
	began := e.wastePolicy()
	var length int64 // of the last step's pairs
	step := func() error {
		if span = span.Intersect(l.Span()); isEmpty(span) {
			return nil
		}
		policy := e.wastePolicy()
		l.writing.Lock()
		defer l.writing.Unlock()
		l.drain()
		staging := &staging{engine: e}
		defer staging.discard()
		tables := rollingWriter{options: e.rewriteOptions(span), create: staging.create}
		part := span
		length = 0
		err := l.read(span, func(key, value []byte) error {
			if policy.full && !began.full {
				return fmt.Errorf("%w: a rewrite has been put off", ErrDiskFull)
			}
			if length >= began.step() {
				part.End = bytes.Clone(key)
				return errEnough
			}
			length += int64(len(key) + len(value))
			return tables.add(key, value)
		})
		if err := errors.Join(err, tables.finish()); err != nil {
			return err
		}
		span.Start = part.End
		l.swapping.Lock()
		defer l.swapping.Unlock()
		return e.ingestOver(part, staging.paths, nil)
	}
	for !isEmpty(span) {
		if err := l.shared(step); err != nil {
			return err
		}
		if e.budget.Wait(e.ctx, length) != nil { // between steps, where no writer waits for it
			return ErrClosed
		}
	}
	return nil
}
