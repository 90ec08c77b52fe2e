package engine

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/internal/base/keys"
)

func TestCachedBytesCountsTheBlocksThatWereRead(t *testing.T) {
	lease := load(t, openSwept(t, vfs.NewMem()), keys.TableSpan(1), randomTables(1, 1, 1, 100, 1000))
	_, _, err := lease.Get(keys.Encode(1, userKey(10)))
	check(t, err)
	if cached := lease.engine.CachedBytes(); cached < 1000 {
		t.Errorf("the cache holds %d bytes after a get of 1000", cached)
	}
}

func TestTheCacheFollowsTheDataAndItsReadersUnlessItsSizeIsGiven(t *testing.T) {
	t.Parallel()
	automatic, given := newBlockCache(0), newBlockCache(5<<20)
	defer automatic.Unref()
	defer given.Unref()
	least, most := automatic.least, automatic.most
	for _, step := range []struct{ stored, reads, want int64 }{
		{stored: 1 << 60, want: least},
		{stored: 1 << 60, reads: readsPerFit, want: least + readsPerFit*cachePerRead},
		{stored: 0, reads: most / cachePerRead, want: least},
		{stored: 2 * dataPerCacheByte * least, want: 2 * least},
		{stored: 1 << 60, want: most},
	} {
		for _, c := range []*blockCache{automatic, given} {
			c.noteStored(step.stored)
			for range step.reads {
				c.noteRead()
			}
		}
		if automatic.size != step.want || given.size != 5<<20 {
			t.Errorf("after %+v the caches have %d and %d bytes", step, automatic.size, given.size)
		}
	}
}

func TestOnlyClientsReadsLetTheCacheGrow(t *testing.T) {
	lease := load(t, openSwept(t, vfs.NewMem()), keys.TableSpan(1), randomTables(1, 1, 1, 100, 1000))
	must(lease.Size(t.Context()))
	_, _, getErr := lease.Get(keys.Encode(1, userKey(10)))
	_, _, scanErr := lease.Scan(everything, 10, 1<<20)
	check(t, errors.Join(getErr, scanErr))
	if reads := lease.engine.cache.reads.Load(); reads != 2 {
		t.Errorf("a measurement, a get and a page count as %d reads", reads)
	}
}
