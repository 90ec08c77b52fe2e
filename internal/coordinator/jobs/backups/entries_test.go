package backups

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/coordinator/backupjob"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/finalize"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

// inventedStore keeps pages on disk and the root in memory, and only lists its data files.
type inventedStore struct {
	objstore.RetryingStore
	root []byte
	list func(each func(objstore.Entry))
}

func (s inventedStore) Get(ctx context.Context, name string) (io.ReadCloser, error) {
	if name == backup.RootName {
		return io.NopCloser(bytes.NewReader(s.root)), nil
	}
	return s.RetryingStore.Get(ctx, name)
}

func (s inventedStore) List(_ context.Context, _ string, each func(objstore.Entry)) error {
	s.list(each)
	return nil
}

func (s inventedStore) ListDivided(ctx context.Context, folder string, _ []string, each func(objstore.Entry)) error {
	return s.List(ctx, folder, each)
}

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // empties the pools
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// commitInvented does a leader's bookkeeping for a backup of so many shards, and writes and checks
// its manifest. It returns the number of files, and the memory that is in use at the end of the check's listing.
func commitInvented(t testing.TB, shards int, shardBytes int64) (files, heap int64) {
	t.Helper()
	before := liveHeap()
	record := &pb.BackupRecord{Folder: backup.NewID(), Attempt: 1}
	work := &copying{entries: newEntrySpool(vfs.Default, t.TempDir(), shards)}
	defer work.entries.close()
	size := backupjob.FileSize(36e12, shardBytes)
	var writers []string
	for shard := range int64(shards) {
		id, writer := uint64(shard/200+1), backupjob.WriterID(record)
		writers = append(writers, writer)
		work.held = append(work.held, &backupjob.Held{Piece: &pb.Piece{Number: shard, Tables: []*pb.PieceTable{{Id: id, Name: fmt.Sprint("t", id)}}}})
		table := &pb.CopiedTable{Id: id, Totals: &pb.Totals{}}
		for n := int64(0); n*size < shardBytes; n++ {
			table.Totals.Keys, table.Totals.Bytes = table.Totals.Keys+2, table.Totals.Bytes+1<<24
			table.Files = append(table.Files, &pb.CopiedFile{Totals: &pb.Totals{Keys: 2, Bytes: 1 << 24}, File: &pb.File{
				Name: backup.DataName(writer, n), Size: size, Sha256: bytes.Repeat([]byte{1}, 32),
				FirstKey: fmt.Appendf(nil, "order/%09d/%09d", shard, 2*n), LastKey: fmt.Appendf(nil, "order/%09d/%09d", shard, 2*n+1),
			}})
		}
		if err := work.entries.add(shard, []*pb.CopiedTable{table}); err != nil {
			t.Fatal(err)
		}
	}
	dir, err := objstore.Open(t.Context(), t.TempDir(), objstore.Options{})
	if err != nil {
		t.Fatal(err)
	}
	commit, err := writePages(t.Context(), objstore.Retrying(dir), record, work, backup.Options{}, nil)
	if err != nil {
		t.Fatal(err)
	}
	store := inventedStore{objstore.Retrying(dir), commit.Root, func(each func(objstore.Entry)) {
		for _, writer := range writers {
			for n := int64(0); n*size < shardBytes; n++ {
				each(objstore.Entry{Name: backup.DataName(writer, n), Size: size})
			}
		}
		heap = liveHeap() - before
	}}
	b, err := backup.Open(t.Context(), store)
	if err == nil {
		_, err = finalize.Check(t.Context(), store, b, backupjob.DataFolder(record))
	}
	if err != nil {
		t.Fatal(err)
	}
	runtime.KeepAlive(work)
	return commit.Files, heap
}

func TestABackupsFilesTakeLittleOfTheLeadersMemory(t *testing.T) {
	slowtest.SkipIfShort(t)
	if files, _ := commitInvented(t, 10, 256<<20); files != 80 {
		t.Errorf("ten shards of 256 MiB make %d files, want 80", files)
	}
	commitInvented(t, 100, 64<<30) // makes the manifest's compressors, which stay
	// An entry in memory would take over 400 bytes.
	if files, heap := commitInvented(t, 100, 64<<30); files < 190_000 || heap > 50*files {
		t.Errorf("%d files take %d bytes of memory", files, heap)
	}
}

// BenchmarkCommitOf36TB has no data. Run it alone, with -benchtime=1x.
func BenchmarkCommitOf36TB(b *testing.B) {
	for b.Loop() {
		files, heap := commitInvented(b, 140_000, 256<<20)
		var stats runtime.MemStats
		runtime.ReadMemStats(&stats)
		b.ReportMetric(float64(files), "files")
		b.ReportMetric(float64(heap)/1e6, "live-MB")
		b.ReportMetric(float64(stats.Sys)/1e6, "peak-MB")
	}
}
