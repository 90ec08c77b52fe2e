package engine

import (
	"bytes"
	"context"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/slowtest"
)

func checkAll(t *testing.T, e *Engine, pace Pace) {
	t.Helper()
	for _, file := range must(e.StoredFiles()) {
		check(t, e.CheckFile(t.Context(), file, pace))
	}
}

func flipInPlace(disk vfs.FS, path string) {
	file := must(disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified))
	must(file.WriteAt([]byte("damage"), must(file.Stat()).Size()/3))
	must(0, file.Close())
}

func TestCheckFindsDamageThatTheCacheHides(t *testing.T) {
	slowtest.SkipIfShort(t)
	for dir, attach := range map[string]func(*Lease, *Pack, []File) error{packDir: (*Lease).Attach, dataDir: (*Lease).AttachCopy} {
		t.Run(dir, func(t *testing.T) {
			t.Parallel()
			disk := vfs.NewMem()
			e, reports := reopenWatching(t, disk)
			check(t, e.Sweep())
			data := randomTables(1, 1, 1, 1000, 1000)
			bad := must(e.Claim(keys.TableSpan(1)))
			pack, files := newPack(e, data, 1000)
			check(t, errors.Join(attach(bad, pack, files), pack.Close()))
			path := filesIn(disk, dir, map[string]string{packDir: packSuffix, dataDir: ".sst"}[dir])[0]
			load(t, e, keys.TableSpan(2), randomTables(2, 2, 1, 1000, 1000))

			var read int64
			checkAll(t, e, func(_ context.Context, bytes int) error { read += int64(bytes); return nil })
			if stored := tableBytes(disk); len(reports) > 0 || read < stored*9/10 || read > 2*stored {
				t.Fatalf("checking %d sound bytes read %d, and gave %d reports", stored, read, len(reports))
			}
			expect(t, bad, data)
			flipInPlace(disk, path)
			checkAll(t, e, unpaced)
			if len(reports) != 1 || !bytes.Equal((<-reports).Start, bad.Span().Start) {
				t.Fatal("the damaged lease, and no other, must be reported")
			}
		})
	}
}

func TestCheckBlamesNothingOnDeletedFilesOrItsOwnEnd(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	disk := vfs.NewMem()
	e, reports := reopenWatching(t, disk)
	check(t, e.Sweep())
	data := randomTables(1, 1, 1, 1000, 1000)
	lease := load(t, e, keys.TableSpan(1), data)
	file := must(e.StoredFiles())[0]

	ctx, cancel := context.WithCancel(t.Context())
	err := e.CheckFile(ctx, file, func(context.Context, int) error { cancel(); return ctx.Err() })
	if !errors.Is(err, context.Canceled) {
		t.Fatalf("a cancelled check gave %v", err)
	}
	check(t, lease.Release())
	eventually(t, "the pack is deleted", func() bool { return len(filesIn(disk, packDir, packSuffix)) == 0 })
	load(t, e, keys.TableSpan(1), data)
	check(t, e.CheckFile(t.Context(), file, unpaced))
	if len(reports) > 0 {
		t.Fatal("damage was reported")
	}
}

func TestCheckLogFindsDamage(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	d := must(OpenDisk(testConfig(disk)))
	defer func() { check(t, d.Close()) }()
	for key, value := range randomTables(1, 'r'<<56, 1, 1000, 100) {
		check(t, d.LogDB().Set([]byte(key), []byte(value), pebble.NoSync))
	}
	check(t, d.LogDB().Flush())
	check(t, d.CheckLog(t.Context(), unpaced))
	flipInPlace(disk, filesIn(disk, logDir, ".sst")[0])
	if d.CheckLog(t.Context(), unpaced) == nil {
		t.Fatal("the damage was not found")
	}
	<-d.Broken()
}
