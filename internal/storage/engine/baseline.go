package engine

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/limits"
	"github.com/longshore-db/longshore/internal/storage/space"
)

// A lease's pairs change only through Lease.Write and Lease.exclusively. The first notes its keys in every baseline
// before it writes them, and the second closes every baseline. So an open one has every key that has changed, and
// a closed one says that it does not know. [Baseline.OutliveDrops] is the one exception.

// ErrUnknown means that a baseline cannot tell which keys have been written.
var ErrUnknown = errors.New("the written keys are not known")

const (
	// A baseline is closed once it has mostNotedKeys, or if all of them take over 1/memoryPerNotedByte of the memory.
	mostNotedKeys      = 1 << 18
	memoryPerNotedByte = 16
	notedKeyOverhead   = 64
	// lookUpCost is about how many bytes finding a key's old value reads from the disk.
	lookUpCost = 16 << 10
	// A baseline with over mostReadAhead keys is not read ahead, since a point will probably compare its shard.
	mostReadAhead = 1 << 14
	// Keys that were read ahead seldom need the disk again, so they wait for its budget quickKeys at a time.
	quickKeys = 16
	// A view that is younger than staleView is not closed for the sake of disk space.
	staleView = 3 * time.Minute
	// A deferred baseline that has started is closed after deferredLife, since no backup may ever ask for it.
	deferredLife = time.Hour
)

// notes holds a lease's open baselines.
type notes struct {
	// writing is shared by writes from before their note until they can be read. A tracked view is taken with none under way.
	writing sync.RWMutex

	mu   sync.Mutex // also guards the baselines' fields
	open []*Baseline
	// waiting is set while any of them may have yet to start.
	waiting atomic.Bool
}

// A noted key is one that has been written since its baseline was taken.
type noted struct {
	// size and checksum are those of the baseline's pair, if read is set. The size of no pair is zero.
	checksum    uint64
	size        uint32
	tried, read bool
	// deleted says that the last write was a delete, and cannot have failed.
	deleted bool
}

func (n noted) old() backup.Totals {
	return backup.Totals{Keys: uint64(min(n.size, 1)), Bytes: uint64(n.size), Checksum: n.checksum}
}

// A Baseline is a lease's contents at one moment, and the keys that have been written since. Like a view, it keeps
// files on the disk until it is closed. A nil one is closed.
type Baseline struct {
	lease   *Lease
	written map[string]noted // nil once it is closed
	untried int              // of those, for [Baseline.ReadAhead]
	bytes   int64
	view    *View // nil until [View.Baseline]
	taken   time.Time
	tables  int64 // the engine's count of changes to its tables, when the view was taken
	// deferred is set if it is from [Lease.DeferBaseline], and waiting until the first write has started it.
	deferred, waiting bool
	outlivesDrops     bool
}

// OutliveDrops keeps the baseline open through [Lease.Drop]. Its owner must then never ask about keys that have been dropped.
func (b *Baseline) OutliveDrops() {
	if b != nil {
		b.lease.notes.mu.Lock()
		defer b.lease.notes.mu.Unlock()
		b.outlivesDrops = true
	}
}

// add notes the keys of some writes. sure says that those cannot fail.
func (n *notes) add(writes []keys.Write, sure bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for i := len(n.open) - 1; i >= 0; i-- {
		b, added := n.open[i], int64(0)
		if b.waiting {
			continue
		}
		for _, w := range writes {
			note, found := b.written[string(w.Key)]
			if !found {
				added, b.untried = added+int64(len(w.Key)+notedKeyOverhead), b.untried+1
			}
			if deleted := w.Delete && sure; !found || note.deleted != deleted {
				note.deleted = deleted
				b.written[string(w.Key)] = note
			}
		}
		if b.bytes += added; b.lease.engine.notedBytes.Add(added) > limits.Memory()/memoryPerNotedByte || len(b.written) > mostNotedKeys {
			if view := b.close(); view != nil {
				go view.Close() // that may wait for the disk
			}
		}
	}
}

// forget closes every baseline.
func (n *notes) forget() { n.forgetIf(func(*Baseline) bool { return true }) }

func (n *notes) forgetIf(chosen func(*Baseline) bool) {
	n.mu.Lock()
	open := slices.DeleteFunc(slices.Clone(n.open), func(b *Baseline) bool { return !chosen(b) })
	n.mu.Unlock()
	for _, b := range open {
		b.Close()
	}
}

// close returns the view, if any, which the caller closes. It needs the notes' lock.
func (b *Baseline) close() (view *View) {
	n, e := &b.lease.notes, b.lease.engine
	n.open = slices.DeleteFunc(n.open, func(other *Baseline) bool { return other == b })
	e.notedBytes.Add(-b.bytes)
	e.baselines.Delete(b)
	view, b.view, b.written, b.bytes, b.waiting = b.view, nil, nil, 0, false
	return view
}

// Close lets go of the contents and the keys. It may be repeated.
func (b *Baseline) Close() {
	if b == nil {
		return
	}
	b.lease.notes.mu.Lock()
	view := b.close()
	b.lease.notes.mu.Unlock()
	if view != nil {
		view.Close()
	}
}

// Known reports whether the baseline is open.
func (b *Baseline) Known() bool {
	if b == nil {
		return false
	}
	b.lease.notes.mu.Lock()
	defer b.lease.notes.mu.Unlock()
	return b.written != nil
}

// TrackedView is [Lease.View], and also notes the keys that are written from then on, for [View.Baseline].
func (l *Lease) TrackedView() (view *View, err error) {
	err = l.betweenWrites(func(v *View, tables int64) {
		b := &Baseline{lease: l, written: map[string]noted{}, taken: time.Now(), tables: tables}
		view, l.notes.open = v, append(l.notes.open, b)
		v.since = b
		v.tracking.Store(b)
	})
	return view, err
}

// DeferBaseline returns a baseline of what the lease holds just before the next [Lease.Write]. It costs nothing until then.
func (l *Lease) DeferBaseline() *Baseline {
	b := &Baseline{lease: l, written: map[string]noted{}, deferred: true, waiting: true}
	l.notes.mu.Lock()
	defer l.notes.mu.Unlock()
	l.notes.open = append(l.notes.open, b)
	l.notes.waiting.Store(true)
	return b
}

// Patch is [Lease.Write] for writes that belong to what deferred baselines begin with. It closes those that have started.
func (l *Lease) Patch(writes ...keys.Write) error {
	l.CloseStartedBaselines()
	return l.write(writes, l.oldValues(writes))
}

// CloseStartedBaselines closes the deferred baselines that a write has started.
func (l *Lease) CloseStartedBaselines() {
	l.notes.forgetIf(func(b *Baseline) bool { return b.deferred && !b.waiting })
}

// startBaselines gives the deferred baselines their views.
func (l *Lease) startBaselines() {
	n := &l.notes
	for n.waiting.Load() {
		var unused *View
		err := l.betweenWrites(func(view *View, tables int64) {
			i := slices.IndexFunc(n.open, func(b *Baseline) bool { return b.waiting })
			if i < 0 {
				unused = view
				n.waiting.Store(false)
				return
			}
			b := n.open[i]
			b.view, b.tables, b.taken, b.waiting = view, tables, time.Now(), false
			l.engine.baselines.Store(b, nil)
		})
		if err != nil {
			n.forget()
			return
		} else if unused != nil {
			unused.Close()
			l.engine.janitor.remind()
		}
	}
}

// betweenWrites takes a view while no write is under way, and calls use under the notes' lock before another begins.
func (l *Lease) betweenWrites(use func(_ *View, tables int64)) error {
	return l.shared(func() error {
		l.notes.writing.Lock()
		defer l.notes.writing.Unlock()
		tables := l.engine.tables.changes.Load()
		view, err := l.heldView()
		if err == nil {
			l.notes.mu.Lock()
			defer l.notes.mu.Unlock()
			use(view, tables)
		}
		return err
	})
}

// StopTracking forgets the keys that a tracked view has noted, unless a baseline has taken them.
func (v *View) StopTracking() { v.tracking.Swap(nil).Close() }

// Baseline returns the contents of a tracked view and the keys that are written after it. They outlast the view. It may be called once.
func (v *View) Baseline() *Baseline {
	b := v.tracking.Swap(nil)
	if b == nil {
		return nil
	}
	own := v.clone()
	b.lease.notes.mu.Lock()
	open := own != nil && b.written != nil
	if open {
		b.view = own
		v.engine.baselines.Store(b, nil)
	}
	b.lease.notes.mu.Unlock()
	if !open {
		if b.Close(); own != nil {
			own.Close()
		}
		return nil
	}
	v.engine.janitor.remind()
	return b
}

// clone returns another view of the same contents, or nil if v is closed.
func (v *View) clone() *View {
	if v.engine.enter() != nil {
		return nil
	}
	defer v.engine.leave()
	origin, err := v.iterator(v.span)
	if err != nil {
		return nil
	}
	defer v.endWalk()
	view := &View{engine: v.engine, span: v.span, buffered: v.buffered, origin: origin}
	v.engine.views.Store(view, nil)
	return view
}

// Renew lets go of the files that only an unwritten baseline still keeps, by taking its view again.
// It reports whether the baseline is unwritten.
func (b *Baseline) Renew() (unwritten bool) {
	n := &b.lease.notes
	stale := func() bool {
		return b.view != nil && len(b.written) == 0 && b.tables != b.lease.engine.tables.changes.Load()
	}
	n.mu.Lock()
	due, unwritten := stale(), len(b.written) == 0
	n.mu.Unlock()
	if !due {
		return unwritten
	}
	var unused *View
	_ = b.lease.betweenWrites(func(view *View, tables int64) { // a failure leaves the baseline as it was
		if unused = view; stale() {
			unused, b.view, b.tables, b.taken = b.view, view, tables, time.Now()
		}
	})
	if unused != nil {
		unused.Close()
	}
	return unwritten
}

// shedBaselines renews the unwritten ones that have waited long for a point. It closes the others, if the files that
// views keep take a share of the disk or crowd it, or their memtables a share of the memory.
func (e *Engine) shedBaselines() {
	const diskPerKeptByte, memoryPerKeptByte = 20, 8
	age := func(b *Baseline) time.Duration {
		b.lease.notes.mu.Lock()
		defer b.lease.notes.mu.Unlock()
		return time.Since(b.taken)
	}
	var old []*Baseline
	for key := range e.baselines.Range {
		e.janitor.remind()
		if b := key.(*Baseline); b.deferred && age(b) > deferredLife {
			b.Close()
		} else if age(b) > staleView && !b.Renew() {
			old = append(old, b)
		}
	}
	if len(old) == 0 {
		return
	}
	usage, err := e.Usage()
	allowed := min(usage.Total/diskPerKeptByte, max(usage.Room(space.Loads), usage.Room(space.Writes)/4))
	kept := e.data.Metrics()
	if err == nil && int64(kept.Table.ZombieSize) > allowed || int64(kept.MemTable.ZombieSize) > limits.Memory()/memoryPerKeptByte {
		for _, b := range old {
			b.Close()
		}
	}
}

// ReadAhead notes the size and checksum of what the baseline has for each key that has been written since the last call.
// That is nearly all that [Baseline.Changes] needs from the disk.
func (b *Baseline) ReadAhead(ctx context.Context) {
	n := &b.lease.notes
	var untried []string
	n.mu.Lock()
	view := b.view
	if view != nil && b.untried > 0 && len(b.written) <= mostReadAhead {
		for key, note := range b.written {
			if !note.tried {
				note.tried = true
				b.written[key], untried = note, append(untried, key)
			}
		}
		b.untried = 0
	}
	n.mu.Unlock()
	slices.Sort(untried)
	for _, key := range untried {
		var old backup.Totals
		err := view.get([]byte(key), func(value []byte, found bool) {
			if found {
				old.AddPair([]byte(key[keys.PrefixLen:]), value)
			}
		})
		if cmp.Or(err, view.engine.budget.Wait(ctx, lookUpCost)) != nil {
			return // Changes meets any lasting error again
		}
		n.mu.Lock()
		if note, open := b.written[key]; open {
			note.checksum, note.size, note.read = old.Checksum, uint32(old.Bytes), true
			b.written[key] = note
		}
		n.mu.Unlock()
	}
}

// quickChange returns a key's change without a read of either view, which would take a block from every level.
// That needs the key to have been read ahead, and to be still as the later view has it. It reports false otherwise, and if the pair may be unchanged.
func (b *Baseline) quickChange(key []byte, later *View) (c backup.Change, ok bool) {
	look := func() (_ noted, usable bool) {
		b.lease.notes.mu.Lock()
		defer b.lease.notes.mu.Unlock()
		note := b.written[string(key)]
		if !note.read || later.since == nil || later.since.written == nil {
			return note, false
		}
		_, again := later.since.written[string(key)]
		return note, !again
	}
	note, ok := look()
	if !ok {
		return c, false
	}
	c = backup.Change{Record: backup.Record{Key: key[keys.PrefixLen:], Deleted: true}, Old: note.old()}
	if !note.deleted {
		value, found, err := b.lease.GetWritten(key)
		if _, ok := look(); !ok || err != nil { // a write is noted before it can be read
			return c, false
		}
		c.Value, c.Deleted = value, !found
	}
	return c, backup.Delta([]backup.Change{c}) != backup.Totals{}
}

// Changes calls visit, in key order, for each key in span whose pair differs between the baseline and a later view of
// the same lease. The keys that it gives lack their table's id, which Old leaves out too. It stops at the first error of
// visit, and reads within the disk's budget. It fails with [ErrUnknown] or [ErrClosed] if the baseline is closed.
func (b *Baseline) Changes(ctx context.Context, later *View, span keys.Span, visit func(table uint64, c backup.Change) error) error {
	written, earlier := b.writtenIn(later, span)
	if earlier == nil {
		return ErrUnknown
	}
	for i, text := range written {
		key := []byte(text)
		c, quick := b.quickChange(key, later)
		differs, err := true, ctx.Err()
		if !quick && err == nil {
			c, differs, err = readChange(key, earlier, later)
		}
		if !quick || i%quickKeys == 0 {
			err = cmp.Or(err, later.engine.budget.Wait(ctx, lookUpCost))
		}
		if table, _ := keys.Decode(key); err == nil && differs {
			err = visit(table, c)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func readChange(key []byte, earlier, later *View) (c backup.Change, differs bool, err error) {
	c.Key = key[keys.PrefixLen:]
	err = later.get(key, func(value []byte, found bool) { c.Value, c.Deleted = bytes.Clone(value), !found })
	if err == nil {
		err = earlier.get(key, func(value []byte, found bool) {
			if differs = found == c.Deleted || !bytes.Equal(value, c.Value); found && differs {
				c.Old.AddPair(c.Key, value)
			}
		})
	}
	return c, differs, err
}

// Written returns, in order and without their table's id, keys in span that include all those whose pairs differ between the
// baseline and a later view of the same lease. It reads nothing, and reports false if the baseline is closed.
func (b *Baseline) Written(later *View, span keys.Span) (own [][]byte, known bool) {
	written, earlier := b.writtenIn(later, span)
	for _, key := range written {
		own = append(own, []byte(key[keys.PrefixLen:]))
	}
	return own, earlier != nil
}

// View returns another view of the baseline's contents, or nil if it is closed.
func (b *Baseline) View() (view *View) {
	if b == nil {
		return nil
	}
	_ = b.lease.shared(func() error { // a released lease has no baseline
		b.lease.notes.mu.Lock()
		own := b.view
		if b.lease.notes.mu.Unlock(); own != nil {
			view = own.clone()
		}
		if view != nil {
			view.lease, view.changes = b.lease, b.lease.changes.Load()
		}
		return nil
	})
	return view
}

// Earlier calls visit, in key order, with what the baseline has for each key in span that has been written since and that wanted accepts.
// The keys lack their table's id, and visit may keep all. It reads within the disk's budget, and fails if the baseline is closed.
func (b *Baseline) Earlier(ctx context.Context, span keys.Span, wanted func(key []byte) bool, visit func(*backup.Change) error) error {
	if b == nil {
		return ErrUnknown
	}
	written, earlier := b.writtenIn(&View{lease: b.lease}, span)
	if earlier == nil {
		return ErrUnknown
	}
	for _, text := range written {
		key := []byte(text)
		c := &backup.Change{Record: backup.Record{Key: key[keys.PrefixLen:]}}
		if !wanted(c.Key) {
			continue
		}
		err := earlier.get(key, func(value []byte, found bool) { c.Value, c.Deleted = bytes.Clone(value), !found })
		if err = cmp.Or(err, b.lease.engine.budget.Wait(ctx, lookUpCost), ctx.Err()); err == nil {
			err = visit(c)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// writtenIn returns the noted keys in span, in order, and the baseline's view. That is nil unless they hold for later.
func (b *Baseline) writtenIn(later *View, span keys.Span) (written []string, earlier *View) {
	if b == nil || later.lease != b.lease {
		return nil, nil
	}
	b.lease.notes.mu.Lock()
	if earlier = b.view; b.waiting {
		earlier = later
	}
	for key := range b.written {
		if key >= string(span.Start) && key < string(span.End) {
			written = append(written, key)
		}
	}
	b.lease.notes.mu.Unlock()
	slices.Sort(written)
	return written, earlier
}

// get calls use with the value of a key in the view's span, unless it fails. use must not keep the value.
func (v *View) get(key []byte, use func(value []byte, found bool)) error {
	e := v.engine
	if err := e.enter(); err != nil {
		return err
	}
	defer e.leave()
	if w := v.buffered.get(key); w != nil {
		use(w.Value, !w.Delete)
		return nil
	}
	iter, err := v.walker(lookupContext, onlyKey(key))
	if err != nil {
		return err
	}
	defer v.endWalk()
	e.cache.noteRead()
	if err := seekOnce(iter, key, use); err != nil {
		return e.readError(v.span, err)
	}
	return nil
}
