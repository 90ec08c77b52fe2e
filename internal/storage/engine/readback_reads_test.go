package engine

import (
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/storage/space"
)

func TestAReadBackReadsASmallFileOnce(t *testing.T) {
	const count, pairs = 50, 20
	packed, files := backupFiles(randomTables(1, 1, count, pairs, 200), pairs)
	var reads atomic.Int64
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, "pack") {
			reads.Add(1)
		}
		return nil
	}))
	e := open(t, Config{FS: disk, Dir: "/data", Log: slog.New(slog.DiscardHandler)})
	check(t, e.Sweep())
	lease, pack := must(e.Claim(keys.TablesSpan(1, count))), must(e.CreatePack(space.Loads, int64(len(packed))))
	must(pack.WriteAt(packed, 0))
	check(t, lease.Attach(pack, files))
	check(t, pack.Close())
	r := must(lease.ReadBack(worthAsking))
	defer r.Close()
	// Pebble reads new files in the background, for a while.
	fewest := int64(1 << 62)
	for tries := 0; fewest > count && tries < 1000; tries++ {
		reads.Store(0)
		if totals := must(r.Totals(t.Context(), r.Span())); len(totals) != count {
			t.Fatalf("%d tables were read back", len(totals))
		}
		fewest = min(fewest, reads.Load())
	}
	if fewest != count {
		t.Errorf("%d files took %d reads", count, fewest)
	}
}
