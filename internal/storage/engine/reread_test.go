package engine

import (
	"bytes"
	"context"
	"errors"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/knownbug"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/storage/space"
)

func TestRotCondemnsOnlyTheLeaseThatItLiesIn(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	disk, data := vfs.NewMem(), randomTables(1, 1, 4, 200, 1000)
	e, reports := reopenWatching(t, disk)
	check(t, e.Sweep())
	leases := []*Lease{must(e.Claim(keys.TablesSpan(1, 4)))}
	check(t, leases[0].AttachCopy(newPack(e, data, 1000)))
	expect(t, leases[0], data) // which fills the cache
	for table := range uint64(3) {
		leases = append(leases, must(leases[table].Split(keys.TableSpan(table+2).Start)))
	}
	flipInPlace(disk, filesIn(disk, dataDir, ".sst")[0])
	checkAll(t, e, unpaced)
	rotten := leases[1].Span()
	if len(reports) != 1 || !bytes.Equal((<-reports).Start, rotten.Start) {
		t.Fatalf("the second lease, and no other, must be reported; there are %d more reports", len(reports))
	}
	for i, lease := range leases {
		if err := e.Reread(t.Context(), lease.Span()); errors.Is(err, ErrDamaged) != (i == 1) || i != 1 && err != nil {
			t.Errorf("reading lease %d again gave %v", i, err)
		}
	}

	check(t, leases[1].Release())
	leases[1] = load(t, e, rotten, data.within(rotten))
	checkAll(t, e, unpaced)
	for _, lease := range leases {
		check(t, e.Reread(t.Context(), lease.Span()))
		expect(t, lease, data.within(lease.Span()))
	}
	if len(reports) > 0 {
		t.Fatal("rot in bytes that nobody uses was reported")
	}
}

func TestADeletedPackIsFoundThoughItIsStillOpen(t *testing.T) {
	t.Parallel()
	disk, data := vfs.NewMem(), randomTables(1, 1, 1, 10, 10)
	e, reports := reopenWatching(t, disk)
	lease := load(t, e, keys.TableSpan(1), data)
	expect(t, lease, data)
	check(t, disk.Remove(filesIn(disk, packDir, packSuffix)[0]))
	if checkAll(t, e, unpaced); len(reports) != 1 {
		t.Errorf("the background check gave %d reports", len(reports))
	}
	if err := e.Reread(t.Context(), lease.Span()); !errors.Is(err, ErrDamaged) {
		t.Errorf("reading it again gave %v", err)
	}
}

func TestABadSectorBreaksTheLogDatabaseButAnOutageDoesNot(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	var badSector, outage atomic.Bool
	d := must(OpenDisk(testConfig(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if badSector.Load() && op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".sst") ||
			outage.Load() && strings.HasSuffix(op.Path, probeFile) {
			return syscall.EIO
		}
		return nil
	})))))
	defer func() { check(t, d.Close()) }()
	flush := func() { check(t, errors.Join(d.LogDB().Set([]byte("r"), nil, pebble.NoSync), d.LogDB().Flush())) }
	flush()
	outage.Store(true)
	badSector.Store(true)
	if err := d.CheckLog(t.Context(), unpaced); !errors.Is(err, syscall.EIO) || len(filesIn(d.fs, "", damagedFile)) > 0 {
		t.Fatalf("an outage gave %v, and left %v", err, filesIn(d.fs, "", damagedFile))
	}
	outage.Store(false)
	for range 4 { // until a compaction is due
		flush()
	}
	eventually(t, "a compaction has failed", d.logSuspect.Load)
	ctx, cancel := context.WithCancel(t.Context())
	go func() { <-d.Broken(); cancel() }()
	if d.Watch(ctx); len(filesIn(d.fs, "", damagedFile)) > 0 {
		t.Error("the disk was given up, although its reads may fail only for a while")
	}
}

func TestAnUnreadableDiskStaysUntilItIsGivenUp(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, file := range []string{`log/.*\.sst`, `log/MANIFEST`, `log/.*\.log`, `data/MANIFEST`, `data/.*\.log`} {
		t.Run(file, func(t *testing.T) {
			t.Parallel()
			disk, id, data := usedDisk(t)
			var bad []string
			for _, path := range append(filesIn(disk, logDir, ""), filesIn(disk, dataDir, "")...) {
				if regexp.MustCompile(file).MatchString(path) {
					bad = append(bad, path)
				}
			}
			failing := testConfig(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if (op.Kind == errorfs.OpFileReadAt || op.Kind == errorfs.OpFileRead) && slices.Contains(bad, op.Path) {
					return syscall.EIO
				}
				return nil
			})))
			if _, err := Open(failing); !errors.Is(err, ErrUnreadable) {
				t.Fatalf("opening gave %v", err)
			}
			expectDisk(t, watchCrashes(disk).killed(), id, data)
			check(t, GiveUp(failing))
			bad = nil // the new disk's files have the same names
			if open(t, failing).DiskID() == id {
				t.Error("the disk was kept")
			}
		})
	}
}

// besideSharedDamage returns the lease on table 1, whose pairs share a damaged block with those of a lease on table 2.
func besideSharedDamage(t *testing.T) *Lease {
	disk := vfs.NewMem()
	e := openSwept(t, disk)
	check(t, must(e.Claim(keys.TablesSpan(1, 2))).AttachCopy(newPack(e, randomTables(1, 1, 2, 1, 1000), 1000)))
	check(t, e.Close())
	flipInPlace(disk, filesIn(disk, dataDir, ".sst")[0])

	e = open(t, testConfig(disk))
	left := must(e.Claim(keys.TableSpan(1)))
	must(e.Claim(keys.TableSpan(2)))
	check(t, e.Sweep())
	return left
}

func TestDamageThatWouldFailAnInstallIsFoundBeforehand(t *testing.T) {
	t.Parallel()
	source, lease := load(t, openSwept(t, vfs.NewMem()), keys.TableSpan(1), randomTables(2, 1, 1, 1, 10)), besideSharedDamage(t)
	var stream bytes.Buffer
	check(t, must(source.View()).Stream(t.Context(), &stream))
	staged := must(lease.engine.Stage(t.Context(), &stream, space.Loads))
	defer staged.Discard()
	if err := lease.engine.CheckInstall(staged); !errors.Is(err, ErrDamaged) {
		t.Fatalf("the check gave %v", err)
	}
	check(t, source.engine.CheckInstall(staged))
}

// Its old keys can go only with the block that it shares.
func TestASpanIsRefilledBesideDamageThatStays(t *testing.T) {
	lease := besideSharedDamage(t)
	check(t, lease.Release())
	again, err := lease.engine.Claim(lease.Span())
	knownbug.Expect(t, "A replica is not copied back beside a damaged block that another shard must keep", "damaged beside it", err)
	if err == nil {
		expect(t, again, contents{})
	}
	if _, err := scanAll(lease.engine.leases.overlapping(keys.TableSpan(2))[0]); !errors.Is(err, ErrDamaged) {
		t.Errorf("the neighbour's unreadable keys have vanished: %v", err)
	}
}

func TestDroppingTheDamagedTableFreesItsNeighboursSpan(t *testing.T) {
	t.Parallel()
	lease := besideSharedDamage(t)
	e := lease.engine
	check(t, lease.Release())
	neighbour := e.leases.overlapping(keys.TableSpan(2))[0]
	if check(t, neighbour.DropAgain(keys.TableSpan(2))); neighbour.Holds(keys.TableSpan(2)) {
		t.Error("the dropped table is still there")
	}
	expect(t, must(e.Claim(lease.Span())), contents{})
}
