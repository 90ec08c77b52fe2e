package engine

import (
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
