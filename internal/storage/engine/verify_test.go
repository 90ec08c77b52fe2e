package engine

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/internal/base/keys"
)

func TestVerifyReadsUnchangedFilesPastTheCache(t *testing.T) {
	t.Parallel()
	e := openSwept(t, vfs.NewMem())
	lease := load(t, e, keys.TablesSpan(1, 2), randomTables(1, 1, 2, 2500, 1000))
	check(t, lease.Put(keys.Encode(2, userKey(2400)), nil)) // in a file of 500 kB
	view := must(lease.View())
	defer view.Close()
	check(t, lease.Delete(keys.Encode(2, userKey(2401))))
	got := must(view.Verify(t.Context(), everything))
	if cached := e.data.Metrics().BlockCache.Size; cached > 1<<20 {
		t.Errorf("verifying 5 MB left %d bytes in the cache", cached)
	}
	if want := must(view.Totals(t.Context(), everything)); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestVerifySumsWhatReadsWouldGetFromTheCache(t *testing.T) {
	t.Parallel()
	for _, scanned := range []bool{false, true} {
		for _, place := range []int{0, 1700, 2499} {
			e := openSwept(t, vfs.NewMem())
			data := randomTables(1, 1, 2, 2500, 1000)
			lease := load(t, e, keys.TablesSpan(1, 2), data)
			view := must(lease.View())
			sound := must(view.Verify(t.Context(), everything))
			if scanned {
				expect(t, lease, data)
			}
			key := keys.Encode(2, userKey(place))
			before, _, err := lease.Get(key)
			check(t, err)
			value, closer, err := e.data.Get(key) // which points into the cache
			check(t, err)
			value[0] ^= 1
			check(t, closer.Close())
			if after, _, err := lease.Get(key); err != nil || slices.Equal(before, after) {
				t.Errorf("the flip is not served: %v", err)
			} else if got := must(view.Verify(t.Context(), everything)); slices.Equal(got, sound) {
				t.Errorf("with a flip in pair %d, the sums are those of the disk; scanned: %v", place, scanned)
			}
			view.Close()
		}
	}
}

func TestOnlyTheBlocksThatPebbleHasReadCountAsCached(t *testing.T) {
	t.Parallel()
	for _, pairs := range []int{1, 2500} {
		e := openSwept(t, vfs.NewMem())
		lease, data := must(e.Claim(keys.TableSpan(1))), randomTables(1, 1, 1, pairs, 1000)
		pack, packed := newPack(e, data, 1000)
		check(t, errors.Join(lease.Attach(pack, packed), pack.Close()))
		file, key := e.onlyAttached(lease.Span())[0], keys.Encode(1, userKey(0))
		must(e.data.SSTables(pebble.WithProperties()))
		checkAll(t, e, func(context.Context, int) error { return nil })
		check(t, e.Reread(t.Context(), lease.Span()))
		if spans := must(e.cachedSpans(t.Context(), file)); len(spans) > 0 {
			t.Errorf("%v count as cached before any read", spans)
		}
		_, _, err := lease.Get(key)
		check(t, err)
		if spans := must(e.cachedSpans(t.Context(), file)); len(spans) != 1 || !spans[0].Contains(key) || spans[0].Contains(keys.Encode(1, userKey(500))) {
			t.Errorf("after one read of %d pairs, %v count as cached", pairs, spans)
		}
	}
}

func TestVerifyFindsEveryFlipThatARereadDoes(t *testing.T) {
	for name, c := range map[string]struct {
		attach      func(*Lease, *Pack, []File) error
		dir, suffix string
		readOnce    int
	}{
		"attached":  {(*Lease).Attach, packDir, packSuffix, 2},
		"unread":    {(*Lease).Attach, packDir, packSuffix, 2},
		"rewritten": {(*Lease).AttachCopy, dataDir, ".sst", 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			disk, data := vfs.NewMem(), randomTables(1, 1, 2, 200, 1000)
			e := openSwept(t, disk)
			lease := must(e.Claim(keys.TablesSpan(1, 2)))
			pack, packed := newPack(e, data, 1000)
			check(t, errors.Join(c.attach(lease, pack, packed), pack.Close()))
			if name != "unread" {
				expect(t, lease, data) // which fills the cache
			}
			view := must(lease.View())
			defer view.Close()
			files := view.unchangedFiles(t.Context(), view.span)
			file := must(disk.OpenReadWrite(filesIn(disk, c.dir, c.suffix)[0], vfs.WriteCategoryUnspecified))
			defer file.Close()
			flip := func(at int64) {
				var b [1]byte
				must(file.ReadAt(b[:], at))
				must(file.WriteAt([]byte{^b[0]}, at))
			}
			found, size := 0, must(file.Stat()).Size()
			for back := int64(1); back < size; back += 1 + back/8 { // closely at the end, where the index and the footer are
				flip(size - back)
				_, got := view.verify(t.Context(), view.span, files)
				if want := e.Reread(t.Context(), view.span); errors.Is(got, ErrDamaged) != errors.Is(want, ErrDamaged) {
					t.Errorf("with a flip %d bytes before the end: got %v, want %v", back, got, want)
				} else if want != nil {
					found++
				}
				flip(size - back)
			}
			if len(files) != c.readOnce || found < 50 {
				t.Errorf("%d files were read once, and %d flips found", len(files), found)
			}
			for _, stored := range must(e.StoredFiles()) {
				check(t, e.checkDataBlocks(t.Context(), stored.object))
			}
		})
	}
}
