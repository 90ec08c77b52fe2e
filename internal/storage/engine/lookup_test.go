package engine

import (
	"bytes"
	"maps"
	"slices"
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

// Pebble reads ahead for an iterator that visits neighbouring blocks. Each run of keys ends nearer to the file's index.
func TestAGetOfManyNeighbouringKeysMeetsNoDamage(t *testing.T) {
	const pairs, stride, count = 1000, 30, 40
	data := randomTables(1, 1, 1, pairs, 1000)
	sorted := slices.Sorted(maps.Keys(data))
	for first := 0; first < len(sorted); first += 100 {
		lease := load(t, openSwept(t, vfs.NewMem()), keys.TableSpan(1), data)
		var wanted [][]byte
		for i := first; i < len(sorted) && len(wanted) < count; i += stride {
			wanted = append(wanted, []byte(sorted[i]))
		}
		seen := 0
		check(t, lease.GetMany(wanted, func(i int, value []byte, found bool) bool {
			if seen++; !found || string(value) != data[string(wanted[i])] {
				t.Errorf("key %q has the wrong value", wanted[i])
			}
			return true
		}))
		if seen != len(wanted) {
			t.Errorf("%d of %d keys were read", seen, len(wanted))
		}
	}
}
