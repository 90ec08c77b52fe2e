package memdisk

import (
	"bytes"
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// loaded returns a disk with an empty folder that counts as synced.
func loaded(t *testing.T, size int64) (_ *FS, dir string) {
	disk, dir := New(size), t.TempDir()
	must(0, disk.Load(dir))
	return disk, dir
}

func saved(t *testing.T, disk *FS, dir string, loss Loss) map[string]string {
	to, files := t.TempDir(), map[string]string{}
	must(0, disk.Save(dir, to, loss))
	for _, entry := range must(os.ReadDir(to)) {
		files[entry.Name()] = string(must(os.ReadFile(filepath.Join(to, entry.Name()))))
	}
	return files
}

func TestAPowerCutLosesWhatWasNotSynced(t *testing.T) {
	disk, dir := loaded(t, 1<<20)
	create := func(name, text string) vfs.File {
		f := must(disk.Create(filepath.Join(dir, name), vfs.WriteCategoryUnspecified))
		must(f.Write([]byte(text)))
		must(0, f.Sync())
		return f
	}
	changed := create("changed", "synced")
	create("removed", "back")
	must(0, must(disk.OpenDir(dir)).Sync())
	create("unnamed", "its folder was not synced")
	must(changed.Write([]byte(" and more")))
	must(changed.WriteAt([]byte("XX"), 0))
	must(changed.WriteAt([]byte("YY"), 1))
	must(0, disk.Remove(filepath.Join(dir, "removed")))

	if got, want := saved(t, disk, dir, PowerCut), (map[string]string{"changed": "synced", "removed": "back"}); !maps.Equal(got, want) {
		t.Errorf("a power cut leaves %q, want %q", got, want)
	}
	if got, want := saved(t, disk, dir, Loss{}), (map[string]string{"changed": "XYYced and more", "unnamed": "its folder was not synced"}); !maps.Equal(got, want) {
		t.Errorf("a crash leaves %q, want %q", got, want)
	}
}

func TestATornFileHasWholeBlocksOfEachKind(t *testing.T) {
	const blocks = 64
	disk, dir := loaded(t, 1<<20)
	f := must(disk.Create(filepath.Join(dir, "f"), vfs.WriteCategoryUnspecified))
	must(f.Write(bytes.Repeat([]byte("o"), blocks*blockSize)))
	must(0, f.Sync())
	must(f.WriteAt(bytes.Repeat([]byte("n"), blocks*blockSize), 0))
	left := []byte(saved(t, disk, dir, Loss{Blocks: 0.5, Random: rand.New(rand.NewPCG(1, 1))})["f"])
	old, written := bytes.Count(left, bytes.Repeat([]byte("o"), blockSize)), bytes.Count(left, bytes.Repeat([]byte("n"), blockSize))
	if old == 0 || written == 0 || old+written != blocks {
		t.Errorf("%d blocks are old and %d new, of %d", old, written, blocks)
	}
}

func TestSpaceComesBackWithAFilesLastName(t *testing.T) {
	disk, dir := loaded(t, 100)
	a, b := filepath.Join(dir, "a"), filepath.Join(dir, "b")
	must(must(disk.Create(a, vfs.WriteCategoryUnspecified)).Write(make([]byte, 60)))
	must(0, disk.Link(a, b))
	must(0, disk.Save(dir, dir, Loss{}))
	disk = New(100)
	must(0, disk.Load(dir))

	other := must(disk.Create(filepath.Join(dir, "other"), vfs.WriteCategoryUnspecified))
	for _, name := range []string{a, b} {
		if _, err := other.Write(make([]byte, 41)); !errors.Is(err, syscall.ENOSPC) || must(disk.GetDiskUsage(dir)).AvailBytes != 40 {
			t.Fatalf("before %s is removed, a write gives %v, with %+v", name, err, must(disk.GetDiskUsage(dir)))
		}
		must(0, disk.Remove(name))
	}
	must(other.Write(make([]byte, 100)))
	if _, err := disk.Open(a); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("opening a removed file gives %v", err)
	}
}
