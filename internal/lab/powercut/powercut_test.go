package powercut

import (
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func TestCutKeepsOnlyWhatWasSynced(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "data")
	disk := must(Open(dir))
	path := func(name string) string { return filepath.Join(dir, name) }
	create := func(name, text string, sync bool) vfs.File {
		f := must(disk.Create(path(name), vfs.WriteCategoryUnspecified))
		t.Cleanup(func() { check(f.Close()) })
		if must(f.Write([]byte(text))); sync {
			check(f.Sync())
		}
		return f
	}
	syncPath := func(name string) {
		f := must(disk.Open(path(name)))
		check(f.Sync())
		check(f.Close())
	}

	check(disk.MkdirAll(path("sub"), 0o700))
	must(create("tail", "kept", true).Write([]byte(" lost")))
	create("unsynced", "lost", false)
	create("synced later", "kept", false)
	create("removed", "back", true)
	create("old name", "moved", true)
	create("sub/unlisted", "lost", true)
	create("patched", "aaaa", true)
	patched := must(disk.OpenReadWrite(path("patched"), vfs.WriteCategoryUnspecified))
	must(patched.WriteAt([]byte("b"), 1))
	check(patched.SyncData())
	must(patched.WriteAt([]byte("c"), 2))
	check(patched.Close())
	syncPath(".")
	check(disk.Remove(path("removed")))
	check(disk.Rename(path("old name"), path("new name")))
	create("unlisted", "lost", true)

	disk = must(Open(dir)) // a crash, and a new run
	syncPath("synced later")

	want := map[string]string{"tail": "kept", "unsynced": "", "synced later": "kept", "removed": "back", "old name": "moved", "patched": "abaa"}
	for range 2 { // What survives one cut survives the next.
		check(Cut(dir))
		got := map[string]string{}
		check(fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() {
				got[name] = string(must(os.ReadFile(path(name))))
			}
			return err
		}))
		if !maps.Equal(got, want) {
			t.Fatalf("the folder holds %q, want %q", got, want)
		}
	}
}
