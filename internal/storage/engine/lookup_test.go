package engine

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/internal/base/keys"
)

func TestAGetOfAWrittenKeyReadsNoOlderLevel(t *testing.T) {
	lease := load(t, openSwept(t, vfs.NewMem()), keys.TableSpan(1), randomTables(1, 1, 1, 100, 1000))
	changed := keys.Encode(1, userKey(10))
	check(t, lease.Put(changed, []byte("new")))
	blocksRead := func() int64 {
		cache := lease.engine.data.Metrics().BlockCache
		return cache.Hits + cache.Misses
	}
	// Pebble also reads new files in the background, for a short while.
	eventually(t, "a get of a key in memory reads no block", func() bool {
		before := blocksRead()
		if value, _, err := lease.Get(changed); !bytes.Equal(value, []byte("new")) {
			t.Fatalf("the changed key has %.20q: %v", value, err)
		}
		return blocksRead() == before
	})
}
