package engine

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/storage/space"
)

// expectChanges fails unless a baseline's changes turn the pairs that it began with into those of a view.
func expectChanges(t *testing.T, b *Baseline, began contents, later *View) {
	t.Helper()
	got := maps.Clone(began)
	check(t, b.Changes(t.Context(), later, later.Span(), func(table uint64, c backup.Change) error {
		key := string(keys.Encode(table, c.Key))
		var old backup.Totals
		value, found := got[key]
		if delete(got, key); found {
			old.AddPair(c.Key, []byte(value))
		}
		if !c.Deleted {
			got[key] = string(c.Value)
		}
		if old != c.Old || found != c.Deleted && value == string(c.Value) {
			return fmt.Errorf("%q is given as changed from %v, and was %v", c.Key, c.Old, old)
		}
		return nil
	}))
	if !maps.Equal(got, viewContents(t, later)) {
		t.Fatal("the baseline lacks a change")
	}
}

func TestABaselineHasEveryChangeBesideAWriterThatNeverStops(t *testing.T) {
	e, span := openSwept(t, vfs.NewMem()), keys.TableSpan(1)
	lease := load(t, e, span, randomTables(1, 1, 1, 300, 50))
	var writer sync.WaitGroup
	done := make(chan struct{})
	writer.Go(func() {
		for random := rand.New(rand.NewPCG(1, 2)); ; {
			select {
			case <-done:
				return
			default:
			}
			w := keys.Write{Key: keys.Encode(1, userKey(random.IntN(600))), Value: fmt.Append(nil, random.IntN(3)), Delete: random.IntN(4) == 0}
			if err := lease.Write(w); err != nil {
				t.Error(err)
			}
		}
	})
	var b *Baseline
	var began contents
	for round := range 60 {
		if b != nil && round%2 == 0 {
			b.ReadAhead(t.Context())
		}
		view := must(lease.TrackedView())
		if b != nil {
			expectChanges(t, b, began, view)
			b.Close()
		}
		b, began = view.Baseline(), viewContents(t, view)
		if view.Close(); round%10 == 0 {
			check(t, e.flush())
		}
		b.Renew()
	}
	close(done)
	writer.Wait()
	if b.Close(); e.notedBytes.Load() != 0 || len(e.viewsInUse()) > 0 {
		t.Errorf("%d bytes of keys and %d views are left", e.notedBytes.Load(), len(e.viewsInUse()))
	}
}

func TestABaselineKnowsNothingAfterAnyOtherChange(t *testing.T) {
	for name, change := range map[string]func(*Lease) error{
		"a drop":  func(l *Lease) error { return l.DropTable(1) },
		"a split": func(l *Lease) error { _, err := l.Split(keys.Encode(1, userKey(5))); return err },
		"a merge": func(l *Lease) error { return l.Join(must(l.engine.Claim(keys.TableSpan(2)))) },
		"an overlay": func(l *Lease) error {
			return l.Overlay(1<<40, space.Loads, func(add func(*backup.Record) error) error {
				return add(&backup.Record{Key: keys.Encode(1, []byte("k"))})
			})
		},
		"too many keys": func(l *Lease) error {
			l.engine.notedBytes.Add(1 << 50)
			return l.Put(keys.Encode(1, []byte("k")), nil)
		},
	} {
		lease := load(t, openSwept(t, vfs.NewMem()), keys.TableSpan(1), randomTables(1, 1, 1, 10, 10))
		view := must(lease.TrackedView())
		b := view.Baseline()
		check(t, change(lease))
		later := must(lease.View())
		if err := b.Changes(t.Context(), later, later.Span(), nil); !errors.Is(err, ErrUnknown) || b.Known() {
			t.Errorf("after %s, the baseline gives %v", name, err)
		}
	}
}

func TestADeferredBaselineBeginsAfterPatchesAndBeforeTheFirstWrite(t *testing.T) {
	e, span := openSwept(t, vfs.NewMem()), keys.TableSpan(1)
	lease := load(t, e, span, randomTables(1, 1, 1, 300, 50))
	put := func(n int, value string) keys.Write {
		return keys.Write{Key: keys.Encode(1, userKey(n)), Value: []byte(value)}
	}
	b := lease.DeferBaseline()
	check(t, lease.Patch(put(1, "patched"), put(2, "patched")))
	opened := must(lease.View())
	defer opened.Close()
	began := viewContents(t, opened)
	expectChanges(t, b, began, opened)

	check(t, lease.Write(put(2, "written"), put(3, "written")))
	later := must(lease.View())
	defer later.Close()
	expectChanges(t, b, began, later)
	expectChanges(t, b, began, opened) // a view from before it started

	if check(t, lease.Patch(put(4, "patched"))); b.Known() {
		t.Error("a patch has passed for a client's write")
	}
}

func TestChangesReadsNoBlockOfWhatWasReadAhead(t *testing.T) {
	e, span := openSwept(t, vfs.NewMem()), keys.TableSpan(1)
	lease := load(t, e, span, randomTables(1, 1, 1, 3000, 500))
	eventually(t, "Pebble has read the new file's properties, which count as misses too", func() bool {
		levels := must(e.data.SSTables())
		return !slices.ContainsFunc(slices.Concat(levels...), func(table pebble.SSTableInfo) bool { return table.TableStats.NumEntries == 0 })
	})
	b := lease.DeferBaseline()
	defer b.Close()
	for n := 0; n < 3000; n += 100 {
		check(t, lease.Write(keys.Write{Key: keys.Encode(1, userKey(n)), Value: []byte("written"), Delete: n%500 == 0}))
	}
	b.ReadAhead(t.Context())
	later := must(lease.TrackedView())
	defer later.Close()
	eventually(t, "the changes are found with no block", func() bool { // Pebble also reads new files in the background, for a short while
		before, count := blocksRead(e), 0
		check(t, b.Changes(t.Context(), later, span, func(uint64, backup.Change) error { count++; return nil }))
		return blocksRead(e) == before && count == 30
	})
}

func TestWhatWasReadAheadGivesTheChangesUpToTheLaterView(t *testing.T) {
	e, span := openSwept(t, vfs.NewMem()), keys.TableSpan(1)
	lease, random := load(t, e, span, randomTables(1, 1, 1, 30, 50)), rand.New(rand.NewPCG(1, 2))
	write := func(count int) {
		for range count {
			check(t, lease.Write(keys.Write{Key: keys.Encode(1, userKey(random.IntN(40))), Value: fmt.Append(nil, random.IntN(2)), Delete: random.IntN(3) == 0}))
		}
	}
	first := must(lease.TrackedView())
	b, began := first.Baseline(), viewContents(t, first)
	first.Close()
	for round := range 40 {
		write(30)
		b.ReadAhead(t.Context())
		write(5)
		view := must(lease.TrackedView())
		if write(10); round%4 == 0 {
			check(t, e.flush())
		}
		expectChanges(t, b, began, view)
		b.Close()
		b, began = view.Baseline(), viewContents(t, view)
		view.Close()
	}
	b.Close()
}
