package engine

import (
	"errors"
	"maps"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/backup/backuptest"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/storage/space"
)

// attachSimplest attaches table 1 as one file that records no sizes, as earlier releases did.
func attachSimplest(t *testing.T, e *Engine, data contents) *Lease {
	pairs := map[string]string{}
	for key, value := range data {
		pairs[key[keys.PrefixLen:]] = value
	}
	sorted := slices.Sorted(maps.Keys(pairs))
	file := backuptest.ByHand{}.File(sorted, pairs)
	pack, lease := must(e.CreatePack(space.Loads, int64(len(file)))), must(e.Claim(keys.TableSpan(1)))
	must(pack.WriteAt(file, 0))
	check(t, errors.Join(lease.Attach(pack, []File{{1, 0, int64(len(file)), []byte(sorted[0]), []byte(sorted[len(sorted)-1]), nil}}), pack.Close()))
	return lease
}

func TestAFileThatRecordsNoSizesIsMeasured(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const pairs, pairSize = 20_000, 1007
	data := randomTables(1, 1, 1, pairs, 1000)
	left := attachSimplest(t, openSwept(t, vfs.NewMem()), data)
	expectSize := func(lease *Lease, want int64) {
		t.Helper()
		if size := must(lease.Size(t.Context())); !near(size.Stored, want*pairSize, 3) || !near(size.Logical, want*pairSize, 3) {
			t.Errorf("%d bytes have the size %+v", want*pairSize, size)
		}
	}
	expectSize(left, pairs)
	copied, disk := receiveCopy(t, must(left.View()))
	if expect(t, copied, data); filesIn(disk, packDir, packSuffix) != nil {
		t.Error("the file travelled as it is")
	}
	right := must(left.Split(keys.Encode(1, userKey(pairs/4))))
	expectSize(left, pairs/4)
	expectSize(right, pairs*3/4)
}
