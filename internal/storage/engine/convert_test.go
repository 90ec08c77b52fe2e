package engine

import (
	"errors"
	"maps"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/longshore-db/longshore/backup/backuptest"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/storage/space"
)

func TestConvertingStaysWithinTheRoomOfARestore(t *testing.T) {
	t.Parallel()
	// Equal values, each longer than a block of ours, compress only in larger blocks.
	document := slices.Collect(maps.Values(randomTables(1, 1, 1, 1, 40_000)))[0]
	data, pairs := contents{}, map[string]string{}
	for i := range 50 {
		data[string(keys.Encode(1, userKey(i)))], pairs[string(userKey(i))] = document, document
	}
	sorted := slices.Sorted(maps.Keys(pairs))
	simplest := backuptest.ByHand{}.File(sorted, pairs)
	var dense objstorage.MemObj
	w := sstable.NewWriter(&dense, sstable.WriterOptions{TableFormat: sstable.TableFormatPebblev4, BlockSize: 1 << 20, Compression: sstable.ZstdCompression})
	for _, key := range sorted {
		check(t, w.Set([]byte(key), []byte(document)))
	}
	check(t, w.Close())

	for name, c := range map[string]struct {
		file      []byte
		percent   int64 // of the disk in use, once the file is on it
		converted bool
	}{
		"with room":    {simplest, 50, true},
		"without room": {simplest, 84, false},
		"growing":      {dense.Data(), 50, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			disk, size := newSizedFS(0), int64(len(c.file))
			e := openSwept(t, disk)
			pack, lease := must(e.CreatePack(space.Loads, size)), must(e.Claim(keys.TableSpan(1)))
			must(pack.WriteAt(c.file, 0))
			disk.fill(c.percent)
			files := []File{{1, 0, size, []byte(sorted[0]), []byte(sorted[len(sorted)-1]), nil}}
			check(t, errors.Join(lease.Convert(pack, files), pack.Close()))
			expect(t, lease, data)
			if converted := !slices.ContainsFunc(e.data.ObjProvider().List(), func(o objstorage.ObjectMetadata) bool { return o.IsExternal() }); converted != c.converted {
				t.Errorf("converted is %v", converted)
			}
			if promised := e.promised.Load(); promised != 0 {
				t.Errorf("%d bytes are still set aside", promised)
			}
		})
	}
}

func TestTinyFilesAreRewrittenOnlyIfTheCopyFits(t *testing.T) {
	t.Parallel()
	for percent, fits := range map[int64]bool{80: true, 85: false} {
		disk, data := newSizedFS(0), randomTables(1, 1, 1, 100, 1000)
		e := openSwept(t, disk)
		pack, files := newPack(e, data, 1)
		disk.fill(percent)
		lease := must(e.Claim(keys.TableSpan(1)))
		check(t, errors.Join(lease.AttachCopy(pack, files), pack.Close()))
		expect(t, lease, data)
		if rewritten := len(filesIn(disk, dataDir, ".sst")) > 0; rewritten != fits || e.promised.Load() != 0 {
			t.Errorf("at %d%%, rewritten is %v, and %d bytes are still set aside", percent, rewritten, e.promised.Load())
		}
	}
}
