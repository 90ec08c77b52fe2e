package engine

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/slowtest"
)

const (
	largePairs = 48
	largeValue = 128 << 10
)

// deleteLarge deletes every nth of the large pairs.
func deleteLarge(t *testing.T, lease *Lease, data contents, every int) (bytes int64) {
	for i := 0; i < largePairs; i += every {
		key := keys.Encode(1, userKey(i))
		check(t, lease.Delete(key))
		delete(data, string(key))
		bytes += largeValue
	}
	return bytes
}

// awaitFreed waits until the tables have shrunk by nearly so many bytes.
func awaitFreed(t *testing.T, disk vfs.FS, before, bytes int64) {
	t.Helper()
	eventually(t, "the deleted pairs have left the disk", func() bool { return tableBytes(disk) < before-bytes*9/10 })
}

func TestDeletesFreeSpaceWithNoFurtherWrites(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for name, c := range map[string]struct {
		percent   int64
		every     int
		compacted bool
	}{
		"all of a pack, with room":       {50, 1, false},
		"all of a pack, on a full disk":  {98, 1, false},
		"half of a pack, on a full disk": {95, 2, false},
		"half of the tables, likewise":   {95, 2, true},
		"a few of the tables, likewise":  {95, 12, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			disk, data := newSizedFS(50), randomTables(1, 1, 1, largePairs, largeValue)
			e := openSwept(t, disk)
			lease := load(t, e, keys.TableSpan(1), data)
			if c.compacted {
				for i := 0; i < largePairs; i += 8 { // into tables of 1 MiB
					check(t, lease.rewrite(keys.Span{Start: keys.Encode(1, userKey(i)), End: keys.Encode(1, userKey(i+8))}))
				}
				eventually(t, "the pack has gone", func() bool { return len(filesIn(disk, packDir, packSuffix)) == 0 })
			}
			disk.fill(c.percent)
			disk.used.Add(1)
			before := tableBytes(disk)
			awaitFreed(t, disk, before, deleteLarge(t, lease, data, c.every))
			expect(t, lease, data)
		})
	}
}

func TestDeletesOfAnEarlierRunFreeSpaceOnAFullDisk(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	disk, data := newSizedFS(50), randomTables(1, 1, 1, largePairs, largeValue)
	e := openSwept(t, disk)
	lease := load(t, e, keys.TableSpan(1), data)
	before, deleted := tableBytes(disk), deleteLarge(t, lease, data, 2) // too few to matter while there is room
	check(t, errors.Join(e.SyncData(), e.Close()))

	disk.used.Store(sizedTotal*95/100 + 1)
	e = open(t, testConfig(disk))
	lease = must(e.Claim(keys.TableSpan(1)))
	check(t, e.Sweep())
	awaitFreed(t, disk, before, deleted)
	expect(t, lease, data)
}

func TestReplacedPairsFreeSpaceOnAFullDisk(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	disk, data := newSizedFS(50), randomTables(1, 1, 1, 8, largeValue)
	e := openSwept(t, disk)
	lease := load(t, e, keys.TableSpan(1), data)
	for key, value := range data {
		check(t, lease.Write(keys.Write{Key: []byte(key), Value: []byte(value)}))
	}
	must(lease.flushAndMeasure(lease.Span()))
	disk.used.Store(sizedTotal*95/100 + 1)
	check(t, e.probe())
	eventually(t, "one copy of each pair is left", func() bool { return tableBytes(disk) < 9*largeValue })
	expect(t, lease, data)
}

func TestASmallDiskKeepsNoOldWriteAheadLogs(t *testing.T) {
	disk := newSizedFS(10)
	e := openSwept(t, disk)
	for range 3 {
		check(t, errors.Join(e.db.Set([]byte("large"), make([]byte, 2<<20), nil), e.db.Flush()))
	}
	eventually(t, "the large logs have gone", func() bool {
		return !slices.ContainsFunc(filesIn(disk, logDir, ".log"), func(path string) bool {
			info, err := disk.Stat(path)
			return err == nil && info.Size() > 1<<20
		})
	})
}

func TestTheReserveHasRoomToCopyTheLargestFile(t *testing.T) {
	e := openSwept(t, vfs.NewMem())
	load(t, e, keys.TableSpan(1), randomTables(1, 1, 1, largePairs, largeValue))
	check(t, e.probe())
	if reserve := e.volumes[0].reserved.Load(); reserve < baseReserve+largePairs*largeValue {
		t.Errorf("the reserve has %d bytes", reserve)
	}
}

func TestARewriteWaitsUntilItCanFinish(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	disk, data := newSizedFS(50), randomTables(1, 1, 1, largePairs, largeValue)
	e := openSwept(t, disk)
	lease := load(t, e, keys.TableSpan(1), data)
	disk.fill(97) // leaves 2 MiB to spare, and 3 MiB of the pack stay alive
	before, deleted := tableBytes(disk), deleteLarge(t, lease, data, 2)
	e.janitor.working.Lock()
	check(t, e.tidy(true))
	e.janitor.working.Unlock()
	if after := tableBytes(disk); after > before+minWaste {
		t.Fatalf("the tables grew from %d to %d bytes", before, after)
	}

	disk.used.Store(sizedTotal*95/100 + 1)
	e.janitor.wake()
	awaitFreed(t, disk, before, deleted)
	expect(t, lease, data)
}

// halfDeadPacks loads ten packs of 6 MiB, and drops two thirds of each.
func halfDeadPacks(t *testing.T, e *Engine, beforeDrops func(*Lease)) {
	e.janitor.working.Lock()
	defer e.janitor.working.Unlock()
	var leases []*Lease
	for first := uint64(1); first < 30; first += 3 {
		span := hull(keys.TableSpan(first), keys.TableSpan(first+2))
		leases = append(leases, load(t, e, span, randomTables(first, first, 3, 16, largeValue)))
	}
	beforeDrops(leases[0])
	for i, lease := range leases {
		check(t, errors.Join(lease.DropTable(uint64(3*i+1)), lease.DropTable(uint64(3*i+2))))
	}
	check(t, e.tidy(true))
}

func TestRewritesStopWhileAViewKeepsTheOldFiles(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	disk := newSizedFS(60)
	var view *View
	var before int64
	halfDeadPacks(t, openSwept(t, disk), func(lease *Lease) { view, before = must(lease.View()), tableBytes(disk) })
	if grown := tableBytes(disk) - before; grown > rewriteStep {
		t.Errorf("the drops added %d bytes", grown)
	}
	view.Close()
	awaitFreed(t, disk, before, before*2/3)
}

func TestRewritesDoNotMakeADiskFull(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	disk := newSizedFS(60)
	var before int64
	halfDeadPacks(t, openSwept(t, disk), func(*Lease) {
		disk.fill(94) // a pack's live part is 2%
		before = tableBytes(disk)
	})
	if after := tableBytes(disk); after != before {
		t.Errorf("the tables went from %d to %d bytes", before, after)
	}
}

func TestDeletingAbsentKeysTakesNoSpace(t *testing.T) {
	t.Parallel()
	disk := newSizedFS(50)
	e := openSwept(t, disk)
	lease := load(t, e, keys.TableSpan(1), randomTables(1, 1, 1, 1, 1))
	before := tableBytes(disk)
	for i := range 100 {
		check(t, lease.Delete(keys.Encode(1, userKey(i+1000))))
	}
	check(t, e.flush())
	if after := tableBytes(disk); after != before {
		t.Errorf("the tables have grown from %d to %d bytes", before, after)
	}
}
