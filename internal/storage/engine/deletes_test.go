package engine

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/knownbug"
)

func TestABatchOfDeletesDoesNotReadALargeBlockForEachKey(t *testing.T) {
	const count = 1000
	for name, format := range map[string]string{"present": "a%03d", "absent": "a%03dx"} {
		data := contents{string(keys.Encode(1, []byte("large"))): strings.Repeat("v", 1<<20), string(keys.Encode(1, []byte("z"))): "v"}
		var deletes []keys.Write
		for _, i := range rand.New(rand.NewPCG(1, 1)).Perm(count) {
			data[string(keys.Encode(1, fmt.Appendf(nil, "a%03d", i)))] = "v"
			deletes = append(deletes, keys.Write{Key: keys.Encode(1, fmt.Appendf(nil, format, i)), Delete: true})
		}
		lease := load(t, openSwept(t, vfs.NewMem()), keys.TableSpan(1), data)
		before := blocksRead(lease.engine)
		check(t, lease.Write(deletes...))
		if read := blocksRead(lease.engine) - before; read > count/2 {
			t.Errorf("%s: %d deletes read %d blocks", name, count, read)
		}
		for _, w := range deletes {
			delete(data, string(w.Key))
		}
		expect(t, lease, data)
	}
}

// The keys come to lie in attached files, in the engine's own, in memory and in the write buffer.
func TestLargeBatchesFindWhatTheyDelete(t *testing.T) {
	const pairs = 3000
	random, data := rand.New(rand.NewPCG(1, 1)), randomTables(1, 1, 2, pairs, 100)
	lease := load(t, openSwept(t, vfs.NewMem()), keys.TablesSpan(1, 2), data)
	for round := range 12 {
		var writes []keys.Write
		for _, i := range random.Perm(pairs + 200)[:900] {
			key := keys.Encode(1+random.Uint64N(2), userKey(i))
			writes = append(writes, keys.Write{Key: key, Value: make([]byte, random.IntN(20)), Delete: random.IntN(3) > 0})
		}
		known := lease.oldValues(writes)
		for _, w := range writes {
			value, found := data[string(w.Key)]
			if old, ok := known[string(w.Key)]; w.Delete && (!ok || old != oldValue{len(value), found}) {
				t.Fatalf("round %d: %q is said to have %+v, and has %d bytes: %v", round, w.Key, old, len(value), found)
			}
			if delete(data, string(w.Key)); !w.Delete {
				data[string(w.Key)] = string(w.Value)
			}
		}
		if check(t, lease.Write(writes...)); round%3 == 0 {
			check(t, lease.engine.data.Flush())
		}
	}
	expect(t, lease, data)
}

func TestSmallKeysBesideAHugeValueAreCached(t *testing.T) {
	small := keys.Encode(1, []byte("a"))
	data := contents{string(small): "v", string(keys.Encode(1, []byte("large"))): strings.Repeat("v", 15<<20)}
	lease := load(t, openSwept(t, vfs.NewMem()), keys.TableSpan(1), data)
	var misses [3]int64
	for i := range misses {
		_, _, err := lease.Get(small)
		check(t, err)
		misses[i] = lease.engine.data.Metrics().BlockCache.Misses
	}
	var err error
	if again := misses[2] - misses[1]; again > 0 {
		err = fmt.Errorf("a repeated get read %d blocks from the disk", again)
	}
	knownbug.Expect(t, "Small keys that lie just before a huge value are slow to read", "from the disk", err)
}
