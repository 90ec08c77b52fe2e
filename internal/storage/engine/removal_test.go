package engine

import (
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/knownbug"
	"github.com/longshore-db/longshore/internal/storage/memdisk"
)

// dropAtOnce has every lease wait for its turn to drop a span, before any gets one.
func dropAtOnce(t *testing.T, e *Engine, spans map[*Lease]keys.Span) {
	var drops errgroup.Group
	e.removing.Lock()
	for lease, span := range spans {
		drops.Go(func() error { return lease.Drop(span) })
	}
	for lease := range spans {
		eventually(t, "the drop waits", func() bool { return lease.toRemove.Load() != nil })
	}
	e.removing.Unlock()
	check(t, drops.Wait())
}

func TestAdjoiningDropsShareAnExcise(t *testing.T) {
	t.Parallel()
	e := openSwept(t, vfs.NewMem())
	e.janitor.stop()
	spans, kept := map[*Lease]keys.Span{}, map[*Lease]contents{}
	for i := range uint64(100) { // each has two tables, and the third is another node's
		first := 1 + 3*i
		data := randomTables(i, first, 2, 5, 10)
		lease := load(t, e, keys.TablesSpan(first, 2), data)
		switch kept[lease] = data; i {
		case 25:
			continue
		case 50:
			spans[lease] = keys.TableSpan(first)
		case 75:
			spans[lease] = keys.TableSpan(first + 1)
		default:
			spans[lease] = lease.Span()
		}
		data.replace(spans[lease], nil)
	}
	before := e.tables.changes.Load()
	dropAtOnce(t, e, spans)
	if excises := e.tables.changes.Load() - before; excises != 4 {
		t.Errorf("four runs of drops took %d excises", excises)
	}
	for lease, data := range kept {
		expect(t, lease, data)
	}
}

func TestDropsBeforeTheSweepSpareUnclaimedData(t *testing.T) {
	t.Parallel()
	disk, data := vfs.NewMem(), randomTables(1, 1, 3, 5, 10)
	e := openSwept(t, disk)
	load(t, e, keys.TablesSpan(1, 3), data)
	check(t, e.Close())
	e = open(t, testConfig(disk))
	dropAtOnce(t, e, map[*Lease]keys.Span{must(e.Claim(keys.TableSpan(1))): everything, must(e.Claim(keys.TableSpan(3))): everything})
	expect(t, must(e.Claim(keys.TableSpan(2))), data.within(keys.TableSpan(2)))
}

func TestAViewKeepsOnlyThePacksOfItsOwnKeys(t *testing.T) {
	t.Parallel()
	disk, data := vfs.NewCrashableMem(), randomTables(1, 1, 4, 3, largeValue)
	loadTable := func(e *Engine, table uint64) *Lease {
		return load(t, e, keys.TableSpan(table), data.within(keys.TableSpan(table)))
	}
	e := openSwept(t, disk)
	loadTable(e, 1)
	check(t, e.Close())
	e = open(t, testConfig(disk))
	earlier := must(e.Claim(keys.TableSpan(1)))
	check(t, e.Sweep())
	copied, later := loadTable(e, 2), loadTable(e, 3)
	loadTable(e, 4)

	view, seen := must(copied.View()), contents{}
	check(t, errors.Join(earlier.Release(), copied.Release(), later.Release()))
	var crashed *vfs.MemFS
	check(t, view.Each(t.Context(), everything, func(key, value []byte) error {
		check(t, e.tidy(false))
		if packs := filesIn(disk, packDir, packSuffix); len(packs) != 2 {
			t.Errorf("%d packs are left, want those of the view and of the lease", len(packs))
		}
		seen[string(key)], crashed = string(value), memdisk.Clone(disk, vfs.CrashCloneCfg{})
		view.Close() // the walk goes on
		return SyncDir(disk, e.path(packDir))
	}))
	if !maps.Equal(seen, data.within(keys.TableSpan(2))) {
		t.Errorf("the view gave %d pairs, or wrong ones", len(seen))
	}

	e = open(t, testConfig(crashed)) // Pebble never let go of the deleted packs
	expect(t, must(e.Claim(everything)), data.within(keys.TableSpan(4)))
}

func TestAViewKeepsNoWrittenFilesOfOtherKeys(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	e := openSwept(t, disk)
	copied, dropped := must(e.Claim(keys.TableSpan(1))), must(e.Claim(keys.TableSpan(2)))
	check(t, errors.Join(dropped.Put(keys.Encode(2, userKey(0)), nil), e.flush()))
	defer must(copied.View()).Close()
	check(t, errors.Join(dropped.Release(), e.tidy(true)))
	e.data.TestOnlyWaitForCleaning()
	if tableBytes(disk) > 0 {
		knownbug.Expect(t, "A slow copy or backup delays freeing the space of dropped writes", "stay", errors.New("the files stay"))
	}
}

// BenchmarkHugeDrop drops a table that has 750 shards on the node. Writes to other tables crawl for that long.
func BenchmarkHugeDrop(b *testing.B) {
	for b.Loop() {
		b.StopTimer()
		e := open(b, Config{FS: vfs.Default, Dir: b.TempDir(), Log: slog.New(slog.DiscardHandler)})
		check(b, e.Sweep())
		var leases []*Lease
		for i := range uint64(750) {
			leases = append(leases, load(b, e, keys.TableSpan(2+2*i), randomTables(i, 2+2*i, 1, 5, 10)))
		}
		rand.New(rand.NewPCG(1, 0)).Shuffle(len(leases), func(i, j int) { leases[i], leases[j] = leases[j], leases[i] })
		b.StartTimer()
		var drops errgroup.Group
		for _, lease := range leases {
			drops.Go(func() error { return lease.Drop(everything) })
		}
		check(b, drops.Wait())
	}
}
