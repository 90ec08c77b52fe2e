package engine

import (
	"runtime"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/internal/base/keys"
)

func TestADropDoesNotRewriteOtherTables(t *testing.T) {
	t.Parallel()
	disk, data := newSizedFS(50), randomTables(1, 1, 1, largePairs, largeValue)
	e := openSwept(t, disk)
	e.janitor.working.Lock()
	defer e.janitor.working.Unlock()
	kept, dropped := load(t, e, keys.TableSpan(1), data), must(e.Claim(keys.TableSpan(2)))
	packs := filesIn(disk, packDir, packSuffix)
	// One flush holds writes to both ends of the kept table, and many more to the other.
	for _, i := range []int{0, largePairs - 1} {
		key := keys.Encode(1, userKey(i))
		data[string(key)] = "new"
		check(t, kept.Put(key, []byte("new")))
	}
	for key, value := range randomTables(2, 2, 1, 100, 1000) {
		check(t, dropped.Put([]byte(key), []byte(value)))
	}
	check(t, e.flush())
	check(t, dropped.DropTable(2))
	check(t, e.tidy(true))
	if now := filesIn(disk, packDir, packSuffix); !slices.Equal(now, packs) {
		t.Errorf("the kept table's packs were %v, and are %v", packs, now)
	}
	expect(t, kept, data)
}

// It counts bytes allocated, so it does not run beside other tests.
func TestMeasuringALeaseDoesNotCostAllTables(t *testing.T) {
	const others, repeats = 2000, 500
	e := openSwept(t, vfs.NewMem())
	e.janitor.stop()
	lease := load(t, e, keys.TableSpan(1), randomTables(1, 1, 1, 1, 10))
	cost := func() (least uint64) { // Pebble's background work only adds to it
		var costs []uint64
		for range 5 {
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			for range repeats {
				must(lease.Size(t.Context()))
			}
			runtime.ReadMemStats(&after)
			costs = append(costs, (after.TotalAlloc-before.TotalAlloc)/repeats)
		}
		return slices.Min(costs)
	}
	alone := cost()
	load(t, e, keys.TablesSpan(2, others), randomTables(1, 2, others, 1, 10))
	if crowded := cost(); crowded > alone+50*others { // a listing takes over 200 bytes for each table
		t.Errorf("a measurement allocates %d bytes alone, and %d beside %d other tables", alone, crowded, others)
	}
}
