package engine

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/storage/space"
)

// readBackAgrees checks that a read-back and a verification of each span sum what the database's iterator shows, and
// reports whether all the read-backs did without that iterator.
func readBackAgrees(t testing.TB, lease *Lease, spans ...keys.Span) (direct bool) {
	t.Helper()
	r := must(lease.ReadBack(worthAsking))
	defer r.Close()
	direct = true
	for _, span := range spans {
		if got, want := must(r.Totals(t.Context(), span)), must(r.view.Totals(t.Context(), span)); !slices.Equal(got, want) {
			t.Fatalf("%x of %x reads back as %v, and a view shows %v", span, lease.Span(), got, want)
		}
		view := must(lease.View())
		if got, want := must(view.verify(t.Context(), span, view.unchangedFiles(t.Context(), span.Intersect(view.span)))), must(view.Totals(t.Context(), span)); !slices.Equal(got, want) {
			t.Fatalf("%x of %x is verified as %v, and a view shows %v", span, lease.Span(), got, want)
		}
		view.Close()
		_, err := r.sumFiles(t.Context(), span)
		direct = direct && err == nil
	}
	return direct
}

func TestReadBackLeavesTheCacheAlone(t *testing.T) {
	e := openSwept(t, vfs.NewMem())
	lease := load(t, e, keys.TablesSpan(1, 2), randomTables(1, 1, 2, 2500, 1000))
	r := must(lease.ReadBack(worthAsking))
	defer r.Close()
	if tables := must(r.Totals(t.Context(), r.Span())); len(tables) != 2 || tables[1].Keys != 2500 {
		t.Errorf("the totals are %v", tables)
	}
	if cached := e.data.Metrics().BlockCache.Size; cached > 100<<10 {
		t.Errorf("reading 5 MB back left %d bytes in the cache", cached)
	}
}

func TestReadBackSeesWhatAClientWould(t *testing.T) {
	key := func(i int) []byte { return keys.Encode(2, userKey(i)) }
	for name, c := range map[string]struct {
		change func(*Lease) error
		direct bool
	}{
		"as loaded":           {func(*Lease) error { return nil }, true},
		"a dropped table":     {func(l *Lease) error { return l.DropTable(1) }, true},
		"a hole":              {func(l *Lease) error { return l.engine.excise(keys.Span{Start: key(300), End: key(1200)}) }, true},
		"split at a last key": {func(l *Lease) error { _, err := l.Split(key(999)); return err }, true},
		"a stray pair":        {func(l *Lease) error { return l.Put(keys.Encode(3, userKey(0)), nil) }, true},
		"a deleted pair":      {func(l *Lease) error { return l.Delete(key(5)) }, true},
		"a deleted range":     {func(l *Lease) error { return l.engine.data.DeleteRange(key(5), key(9), nil) }, false},
		"a flushed write":     {func(l *Lease) error { return errors.Join(l.Put(key(5), nil), l.engine.flush()) }, true},
		"a rewritten part":    {func(l *Lease) error { return l.rewrite(keys.TableSpan(1)) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			lease := load(t, openSwept(t, vfs.NewMem()), keys.TablesSpan(1, 3), randomTables(1, 1, 2, 1500, 200))
			lease.engine.janitor.stop() // or on a slow machine it would rewrite what is left of a half-dead pack
			check(t, c.change(lease))
			if direct := readBackAgrees(t, lease, everything, keys.Span{Start: key(7), End: key(1000)}); direct != c.direct {
				t.Errorf("the files were read directly: %v", direct)
			}

			// The totals must also agree during the janitor's pass, and after it.
			tidied := make(chan error, 1)
			go func() { tidied <- lease.engine.tidy(true) }()
			for len(tidied) == 0 {
				readBackAgrees(t, lease, everything)
			}
			check(t, <-tidied)
			readBackAgrees(t, lease, everything, keys.Span{Start: key(7), End: key(1000)})
		})
	}
}

func TestReadBackOfOddFiles(t *testing.T) {
	type record struct {
		key      int
		version  pebble.SeqNum
		kind     pebble.InternalKeyKind
		obsolete bool
	}
	const set = pebble.InternalKeyKindSet
	for name, odd := range map[string][]record{
		"keys beyond the bounds": nil,
		"two versions":           {{5, 2, set, false}, {5, 1, set, false}},
		"a deletion":             {{5, 0, pebble.InternalKeyKindDelete, false}},
		"a merge":                {{5, 0, pebble.InternalKeyKindMerge, false}},
		"an obsolete pair":       {{5, 0, set, true}},
	} {
		for _, format := range []sstable.TableFormat{sstable.TableFormatPebblev2, sstable.TableFormatPebblev4, sstable.TableFormatPebblev7} {
			t.Run(name+"/"+format.String(), func(t *testing.T) {
				t.Parallel()
				var object objstorage.MemObj
				options := backup.WriterOptions()
				options.TableFormat = format
				out := sstable.NewRawWriter(&object, options)
				for _, r := range slices.Concat([]record{{0, 0, set, false}, {1, 0, set, false}}, odd, []record{{8, 0, set, false}, {9, 0, set, false}}) {
					check(t, out.Add(pebble.MakeInternalKey(userKey(r.key), r.version, r.kind), userKey(int(r.version)), r.obsolete))
				}
				check(t, out.Close())
				e, size := openSwept(t, vfs.NewMem()), int64(len(object.Data()))
				lease, pack := must(e.Claim(keys.TableSpan(1))), must(e.CreatePack(space.Loads, size))
				must(pack.WriteAt(object.Data(), 0))
				check(t, errors.Join(lease.Attach(pack, []File{{1, 0, size, userKey(1), userKey(8), nil}}), pack.Close()))
				readBackAgrees(t, lease, everything)
			})
		}
	}
}

func TestReadBackFindsDamage(t *testing.T) {
	fs := vfs.NewMem()
	lease := load(t, openSwept(t, fs), keys.TableSpan(1), randomTables(1, 1, 1, 1000, 1000))
	pack := must(fs.OpenReadWrite(filesIn(fs, packDir, packSuffix)[0], vfs.WriteCategoryUnspecified))
	must(pack.WriteAt([]byte("damage"), 500_000))
	check(t, pack.Close())
	r := must(lease.ReadBack(worthAsking))
	defer r.Close()
	if tables, err := r.Totals(t.Context(), r.Span()); !errors.Is(err, ErrDamaged) {
		t.Errorf("a damaged pack reads back as %v, %v", tables, err)
	}
}

// Pebble panics at such bounds in a build with the race detector.
func TestAnEmptySpanWithinAFileHasNoUnchangedFiles(t *testing.T) {
	e := openSwept(t, vfs.NewMem())
	view := must(load(t, e, keys.TablesSpan(1, 1), randomTables(1, 1, 1, 2500, 1000)).View())
	defer view.Close()
	file := view.unchangedFiles(t.Context(), view.span)[0]
	if files := view.unchangedFiles(t.Context(), keys.Span{Start: file.EndKey, End: append(slices.Clone(file.StartKey), 0)}); files != nil {
		t.Errorf("it has %d", len(files))
	}
}
