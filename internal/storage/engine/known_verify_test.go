package engine

import (
	"fmt"
	"math"
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/knownbug"
)

// Allocated bytes stand for the work, as Pebble lists every file into new memory.
func TestVerifyingAShardCostsTheSameBesideManyOtherFiles(t *testing.T) {
	e := openSwept(t, vfs.NewMem())
	view := must(load(t, e, keys.TableSpan(1), randomTables(1, 1, 1, 1, 10)).View())
	defer view.Close()
	cost := func() uint64 {
		least := uint64(math.MaxUint64) // other goroutines allocate too
		for range 20 {
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			must(view.Verify(t.Context(), view.Span()))
			runtime.ReadMemStats(&after)
			least = min(least, after.TotalAlloc-before.TotalAlloc)
		}
		return least
	}
	alone := cost()
	const others = 1000
	load(t, e, keys.TablesSpan(2, 1+others), randomTables(2, 2, others, 1, 10))
	var err error
	if crowded := cost(); crowded > 2*alone {
		err = fmt.Errorf("it allocates %d bytes alone, and %d beside %d files", alone, crowded, others)
	}
	knownbug.Expect(t, "`verify` takes time in shards times files", "it allocates", err)
}
