package engine

import (
	"errors"
	"log/slog"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/sync/errgroup"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/storage/space"
)

func cpuTime() time.Duration {
	var usage syscall.Rusage
	must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkLoad writes, attaches and reads back one node's shards on a real disk. Run it with
// -benchtime=1x.
func BenchmarkLoad(b *testing.B) {
	shapes := []struct {
		name                           string
		shards, files, pairs, parallel int
	}{
		{"tiny-shards-serial", 2800, 1, 20, 1},
		{"tiny-shards", 2800, 1, 20, 64},
		{"tiny-files", 88, 250, 20, 4},
		{"large-files", 16, 1, 150_000, 4},
	}
	for _, shape := range shapes {
		packed, files := backupFiles(randomTables(1, 0, shape.files, shape.pairs, 200), shape.pairs)
		for _, way := range []string{"attach", "copy"} {
			b.Run(shape.name+"/"+way, func(b *testing.B) {
				var syncs, next atomic.Int64
				disk := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
					if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
						syncs.Add(1)
					}
					return nil
				}))
				e := open(b, Config{FS: disk, Dir: b.TempDir(), Log: slog.New(slog.DiscardHandler)})
				check(b, e.Sweep())
				loadShard := func() error {
					first := uint64(next.Add(int64(shape.files)))
					lease, pack := must(e.Claim(keys.TablesSpan(first, uint64(shape.files)))), must(e.CreatePack(space.Loads, int64(len(packed))))
					must(pack.WriteAt(packed, 0))
					own := append([]File(nil), files...)
					for i := range own {
						own[i].Table += first
					}
					attach := lease.Attach
					if way == "copy" {
						attach = lease.AttachCopy
					}
					err := errors.Join(attach(pack, own), pack.Close())
					r := must(lease.ReadBack(int64(len(packed))))
					defer r.Close()
					if totals := must(r.Totals(b.Context(), r.Span())); len(totals) != shape.files || totals[0].Keys != uint64(shape.pairs) {
						return errors.Join(err, errors.New("wrong totals"))
					}
					return err
				}
				syncs.Store(0)
				before := cpuTime()
				for b.Loop() {
					var loads errgroup.Group
					loads.SetLimit(shape.parallel)
					for range shape.shards {
						loads.Go(loadShard)
					}
					check(b, loads.Wait())
				}
				b.ReportMetric(float64(syncs.Load())/float64(b.N*shape.shards), "syncs/shard")
				b.ReportMetric((cpuTime()-before).Seconds()/float64(b.N), "cpu-s/op")
				b.ReportMetric(float64(len(packed)*shape.shards)/1e6, "MB/op")
			})
		}
	}
}
