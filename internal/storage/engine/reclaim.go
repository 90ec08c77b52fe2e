package engine

import (
	"errors"
	"math"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/longshore-db/longshore/internal/base/keys"
)

// A delete writes only a few bytes, and Pebble compacts only when enough has been written. So where no puts follow, as on
// a full disk, deleted pairs would stay for ever. Each lease therefore counts what it has deleted, and the
// janitor rewrites those keys once that is worth the work. On a full disk it also looks for pairs that puts have replaced.

// deleted describes pairs that have been deleted and may still be on disk.
type deleted struct {
	bytes int64     // at most so many
	span  keys.Span // holds them all
	// recent is whether any came since the janitor's last pass.
	recent bool
	// judged is the policy under which they were last left alone, and needs the spare room that they lacked, if any.
	judged *wastePolicy
	needs  int64
}

// deletions is a lease's account of deleted pairs.
type deletions struct {
	mu sync.Mutex
	deleted
}

// add returns the bytes in the account.
func (d *deletions) add(more deleted) int64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	switch {
	case more.bytes == 0:
	case d.bytes == 0:
		d.deleted = more
	default:
		d.deleted = deleted{bytes: d.bytes + more.bytes, span: hull(d.span, more.span), recent: d.recent || more.recent}
	}
	return d.bytes
}

func (d *deletions) get() deleted {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.deleted
}

func (d *deletions) take() (taken deleted) {
	d.mu.Lock()
	defer d.mu.Unlock()
	taken, d.deleted = d.deleted, deleted{}
	return taken
}

func (l *Lease) noteDeleted(more deleted) {
	if l.deletions.add(more) >= minWaste {
		l.engine.janitor.wake()
	}
}

// recallDeletions stands in for the accounts of earlier runs. It suspects every table that may hold a delete.
func (e *Engine) recallDeletions() error {
	levels, err := e.data.SSTables()
	for _, table := range slices.Concat(levels...) {
		loaded := table.TableStats.NumEntries > 0 // Pebble loads them in the background
		if table.BackingType != pebble.BackingTypeLocal || loaded && table.TableStats.NumDeletions == 0 {
			continue
		}
		for _, lease := range e.leases.overlapping(tableSpan(table)) {
			lease.deletions.add(deleted{bytes: math.MaxInt32, span: tableSpan(table)})
		}
	}
	return err
}

// reclaim frees the space of deleted pairs wherever that is worth it, and has the janitor come back for the rest.
func (e *Engine) reclaim() (failures error) {
	policy := e.wastePolicy()
	if policy.full && !e.janitor.recalled.Swap(true) {
		failures = e.recallDeletions()
	}
	for _, lease := range e.leases.overlapping(everything) {
		if policy.full && lease.written.Load() >= minWaste {
			lease.deletions.add(deleted{bytes: lease.written.Swap(0), span: lease.Span()})
		}
		d := lease.deletions.take()
		switch {
		case d.bytes < minWaste, policy.exhausted, !policy.full && d.bytes < rewriteStep/2:
		case d.recent && !policy.full: // there is no hurry, so it waits for a pause in the deletes
			e.janitor.wake()
		case d.judged != nil && d.judged.full == policy.full && (d.needs == 0 || d.needs > policy.spare):
		default:
			if err := lease.reclaim(&d, policy); !errors.Is(err, ErrReleased) {
				failures = errors.Join(failures, err)
			}
			policy = e.wastePolicy()
		}
		if d.recent = false; lease.deletions.add(d) >= minWaste {
			e.janitor.remind() // the disk may fill, or get room
		}
	}
	return failures
}

// reclaim rewrites the span of d if policy allows. It leaves in d what is still to be freed.
func (l *Lease) reclaim(d *deleted, policy wastePolicy) error {
	e := l.engine
	if d.span = d.span.Intersect(l.Span()); isEmpty(d.span) {
		*d = deleted{}
		return nil
	}
	stored, err := e.storedIn(d.span)
	if err != nil {
		return err
	}
	if !policy.worth(d.bytes, stored) {
		d.judged, d.needs = &policy, 0
		return nil
	}
	live, err := l.flushAndMeasure(d.span)
	if err != nil {
		return err
	}
	stored, err = e.storedIn(d.span)
	files, atOnce, filesErr := e.filesUnder(d.span)
	if err := errors.Join(err, filesErr); err != nil {
		return err
	}
	// Where nothing lives, nothing is copied. Otherwise space comes back only as whole files go.
	dead := max(stored-live, 0)
	switch needs := min(files-dead, atOnce+policy.step()); {
	case live == 0:
	case !policy.worth(dead, files):
		*d = deleted{bytes: dead, span: d.span, judged: &policy}
		return nil
	case needs > policy.spare:
		*d = deleted{bytes: dead, span: d.span, judged: &policy, needs: needs}
		return nil
	}
	if err := e.rewriteSpans([]keys.Span{d.span}); err != nil {
		return err
	}
	if *d = (deleted{}); live == 0 {
		return nil
	}
	return e.rewriteWasteful() // the files that it has only excised in part
}

// storedIn returns the bytes of tables in span, dead or alive.
func (e *Engine) storedIn(span keys.Span) (int64, error) { return e.storedBeside(backing{}, span) }

// flushAndMeasure moves all writes into tables, and returns the bytes that the live pairs in span would take in new ones.
func (l *Lease) flushAndMeasure(span keys.Span) (int64, error) {
	e := l.engine
	l.drain()
	flushed, err := e.data.AsyncFlush()
	if err != nil {
		return 0, err
	}
	select {
	case <-flushed:
	case <-e.ctx.Done():
		return 0, ErrClosed
	}
	view, err := l.View()
	if err != nil {
		return 0, err
	}
	defer view.Close()
	size, err := view.Measure(e.ctx, span)
	return size.Stored, err
}

// filesUnder returns the size of the files that hold span, and the most of them that a rewrite has begun and not finished at once.
func (e *Engine) filesUnder(span keys.Span) (total, atOnce int64, _ error) {
	levels, err := e.tables.in(e.data, span)
	sizes := map[backing]int64{}
	for _, tables := range levels {
		var largest int64
		for _, table := range tables {
			b, _ := e.backingOf(table)
			if _, seen := sizes[b]; !seen {
				sizes[b] = e.sizeOf(b)
				total += sizes[b]
			}
			largest = max(largest, sizes[b])
		}
		atOnce += largest
	}
	return total, atOnce, err
}
