//go:build !race

package engine

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/knownbug"
)

// halfNoise returns a value of the largest size that compresses to about half.
func halfNoise() []byte {
	value, noise := make([]byte, 16<<20), rand.NewChaCha8([32]byte{})
	for i := 0; i < len(value); i += 1024 {
		_, _ = noise.Read(value[i : i+512]) // never fails
	}
	return value
}

// liveHeap returns the bytes that are in use, less what pools hold.
func liveHeap() int64 {
	runtime.GC()
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestALargeValueIsMeasuredInPieces(t *testing.T) {
	options, key, value := openSwept(t, vfs.NewMem()).tableOptions, keys.Encode(1, userKey(1)), halfNoise()
	var exact byteCounter
	whole := sstable.NewWriter(&exact, options)
	check(t, whole.Set(key, value))
	check(t, whole.Close())

	before, sample := liveHeap(), newSampler(options)
	check(t, sample.set(key, value))
	if held := liveHeap() - before; held > int64(len(value))/2 {
		t.Errorf("the sampler holds %d bytes", held)
	}
	if size := must(sample.close()); size < int64(exact)*99/100 || size > int64(exact)*101/100 {
		t.Errorf("it measures %d bytes, and a file has %d", size, exact)
	}
	runtime.KeepAlive(value)
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }

// A node of 512 MiB sends two snapshots at once, beside a flush and a compaction, which hold as much.
func TestASnapshotHoldsFewCopiesOfALargeValue(t *testing.T) {
	e, value := openSwept(t, vfs.NewMem()), halfNoise()
	lease := must(e.Claim(keys.TableSpan(1)))
	for i := range 2 {
		check(t, lease.Put(keys.Encode(1, userKey(i)), value))
	}
	check(t, e.data.Flush())
	view := must(lease.View())
	defer view.Close()
	before, most, written := liveHeap(), int64(0), 0
	check(t, view.StreamPairs(t.Context(), writerFunc(func(data []byte) (int, error) {
		if written += len(data); written > 4<<20 {
			most, written = max(most, liveHeap()-before), 0
		}
		return len(data), nil
	})))
	var err error
	if most > 2*int64(len(value)) {
		err = fmt.Errorf("it holds %d MiB", most>>20)
	}
	knownbug.Expect(t, "A node of 512 MiB can be killed for memory while it sends snapshots of 16 MiB values", "it holds", err)
}
