package powercut

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/longshore-db/longshore/internal/storage/engine"
	"github.com/longshore-db/longshore/internal/storage/space"
)

// A cold write goes through a second descriptor and past the page cache, and is no safer for that.
func TestCutLosesColdWritesUntilTheirPackIsSynced(t *testing.T) {
	const size = 1 << 20
	dir := filepath.Join(t.TempDir(), "data")
	e := must(engine.Open(engine.Config{FS: must(Open(dir)), Dir: dir, Log: slog.New(slog.DiscardHandler)}))
	pack := must(e.CreatePack(space.Loads, 2*size, 2*size))
	kept, lost := bytes.Repeat([]byte("k"), size), bytes.Repeat([]byte("l"), size)
	must(pack.WriteCold(kept, 0))
	must(pack.WriteCold(kept, 2*size))
	check(pack.Sync())
	must(pack.WriteCold(lost, size))
	must(pack.WriteCold(lost, 3*size))
	check(e.Close())

	check(Cut(dir))
	var parts int
	for _, path := range must(filepath.Glob(filepath.Join(dir, "packs", "*.pack"))) {
		if parts++; !bytes.Equal(must(os.ReadFile(path)), kept) {
			t.Errorf("%s does not hold just its synced bytes", path)
		}
	}
	if parts != 2 {
		t.Errorf("%d parts are left, want 2", parts)
	}
}
