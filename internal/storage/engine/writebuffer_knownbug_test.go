package engine

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/knownbug"
)

func TestSmallReadsDoNotCopyTheWriteBuffer(t *testing.T) {
	const valueSize, pairs = 1000, bufferSize / 2000
	lease, _ := openWithStuckAttach(t, vfs.NewMem(), randomTables(1, 1, 1, 1, 10))
	for i := range pairs {
		check(t, lease.Put(keys.Encode(1, userKey(i)), make([]byte, valueSize)))
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	ends := [][]byte{keys.Encode(1, userKey(0)), keys.Encode(1, userKey(pairs-1))}
	check(t, lease.GetMany(ends, func(int, []byte, bool) bool { return true }))
	_, _, err := lease.Scan(everything, 2, 1<<20)
	check(t, err)
	runtime.ReadMemStats(&after)
	if allocated := after.TotalAlloc - before.TotalAlloc; allocated >= pairs*valueSize {
		err = fmt.Errorf("reading four pairs allocated %d bytes", allocated)
	}
	knownbug.Expect(t, "Scans and multi-gets can slow a node's writes while it loads on a slow disk", "allocated", err)
}
