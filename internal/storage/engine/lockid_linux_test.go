package engine

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestALockIDOutlastsARestartAndNotACopy(t *testing.T) {
	lockID := func(dir string) string {
		d, err := OpenDisk(Config{FS: vfs.Default, Dir: dir, Log: slog.New(slog.DiscardHandler)})
		if err != nil {
			t.Fatal(err)
		}
		id := d.LockID()
		if err := d.Close(); err != nil {
			t.Fatal(err)
		}
		return id
	}
	original, clone := filepath.Join(t.TempDir(), "original"), filepath.Join(t.TempDir(), "clone")
	first := lockID(original)
	if err := os.CopyFS(clone, os.DirFS(original)); err != nil {
		t.Fatal(err)
	}
	if again, copied := lockID(original), lockID(clone); first == "" || again != first || copied == first {
		t.Errorf("it was %q, then %q, and %q in a copy", first, again, copied)
	}
}
