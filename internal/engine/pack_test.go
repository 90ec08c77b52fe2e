package engine

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestColdWritesReadBackWhateverTheirAlignment(t *testing.T) {
	const size = 3<<20 + 12345
	want := make([]byte, size+1)
	for name, fs := range map[string]vfs.FS{"disk": vfs.Default, "memory": vfs.NewMem()} {
		cfg := testConfig(fs)
		cfg.Dir = t.TempDir()
		pack := must(open(t, cfg).CreatePack(100, size))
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
