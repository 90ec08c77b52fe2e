package engine

import (
	"errors"
	"slices"
	"testing"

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

func TestVerifyFindsEveryFlipThatARereadDoes(t *testing.T) {
	for name, c := range map[string]struct {
		attach      func(*Lease, *Pack, []File) error
		dir, suffix string
		readOnce    int
	}{
		"attached":  {(*Lease).Attach, packDir, packSuffix, 2},
		"rewritten": {(*Lease).AttachCopy, dataDir, ".sst", 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			disk, data := vfs.NewMem(), randomTables(1, 1, 2, 200, 1000)
			e := openSwept(t, disk)
			lease := must(e.Claim(keys.TablesSpan(1, 2)))
			pack, packed := newPack(e, data, 1000)
			check(t, errors.Join(c.attach(lease, pack, packed), pack.Close()))
			expect(t, lease, data) // which fills the cache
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
