package engine

import (
	"bytes"
	"math/rand/v2"
	"runtime"
	"syscall"
	"testing"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/internal/storage/space"
)

func TestColdWritesReadBackWhateverTheirAlignment(t *testing.T) {
	const size = 3<<20 + 12345
	want := make([]byte, size+1)
	for name, fs := range map[string]vfs.FS{"disk": vfs.Default, "memory": vfs.NewMem()} {
		cfg := testConfig(fs)
		cfg.Dir = t.TempDir()
		pack := must(open(t, cfg).CreatePack(space.Loads, 100, size))
		// Each round overwrites what the last left in the page cache.
		for round, c := range []struct{ skew, chunk int }{{0, 1 << 20}, {1, 1 << 20}, {0, 100_000}, {0, 1 << 20}} {
			data := want[c.skew:][:size]
			_, _ = rand.NewChaCha8([32]byte{byte(round)}).Read(data)
			for at := 0; at < size; at += c.chunk {
				must(pack.WriteCold(data[at:min(at+c.chunk, size)], int64(100+at)))
			}
			check(t, pack.Sync())
			got := make([]byte, size)
			if must(pack.ReadAt(got, 100)); !bytes.Equal(got, data) {
				t.Errorf("on %s, round %d reads back other bytes", name, round)
			}
		}
		if _, err := pack.WriteCold(want[:1<<20], 100+3<<20); err == nil {
			t.Errorf("on %s, a write past the end succeeded", name)
		}
		check(t, pack.Close())
	}
}

func TestAPacksBytesAreCountedOnceByThePromiseOrByTheFileSystem(t *testing.T) {
	for name, fs := range map[string]vfs.FS{"disk": vfs.Default, "memory": vfs.NewMem()} {
		cfg := testConfig(fs)
		cfg.Dir = t.TempDir()
		e := open(t, cfg)
		pack := must(e.CreatePack(space.Loads, 2*leastAllocated, 3*leastAllocated))
		for at := int64(0); at < 2*leastAllocated; at += chunkSize {
			must(pack.WriteAt(make([]byte, chunkSize), at))
			held := at + chunkSize
			if stat, ok := must(fs.Stat(e.packs.path(pack.parts[0].file.id))).Sys().(*syscall.Stat_t); ok {
				held = min(stat.Blocks*512, 2*leastAllocated)
			}
			if promised := e.promised.Load(); promised+held != 5*leastAllocated {
				t.Fatalf("on %s, after the write at %d, %d bytes are promised and the file has %d", name, at, promised, held)
			}
		}
		if check(t, pack.Close()); e.promised.Load() != 0 {
			t.Errorf("on %s, %d bytes are promised to no pack", name, e.promised.Load())
		}
	}
}

func TestColdBuffersAreAlignedAndApart(t *testing.T) {
	var buffers []*ColdBuffer
	for i := range 5 {
		b := must(NewColdBuffer())
		defer b.Release()
		if len(b.Bytes) != coldBufferSize || uintptr(unsafe.Pointer(&b.Bytes[0]))%coldBufferSize != 0 {
			t.Fatalf("buffer %d has %d bytes at %p", i, len(b.Bytes), b.Bytes)
		}
		b.Bytes[0] = byte(i)
		buffers = append(buffers, b)
		runtime.GC() // which may drop the page's other buffer, and must keep this one
	}
	for i, b := range buffers {
		if b.Bytes[0] != byte(i) {
			t.Errorf("buffer %d was overwritten", i)
		}
	}
}
