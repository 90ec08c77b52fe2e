package e2e

import (
	"os"
	"path/filepath"
	"testing"
)

// A link to another file system stands for a volume that a script mounts.
func TestANodeWhoseVolumeIsNotMountedIsNotTakenForANewDisk(t *testing.T) {
	o := newOperator(t)
	volume, err := os.MkdirTemp("/dev/shm", "longshore-")
	if err != nil {
		t.Skip("needs /dev/shm")
	}
	defer os.RemoveAll(volume)
	folder, want := filepath.Join(o.dir, "node-3"), contents{}
	o.up(3)
	o.kill("node-3")
	mount := func() {
		o.must(os.RemoveAll(folder))
		o.must(os.Symlink(volume, folder))
		o.launch("node-3")
		o.awaitRejoined("node-3")
	}
	unmount := func() {
		o.kill("node-3")
		o.must(os.Remove(folder))
		o.must(os.Mkdir(folder, 0o700))
		o.launch("node-3")
	}
	mount()
	o.createWithValue(want, "orders")

	unmount()
	o.awaitLog("node-3", "where nothing is mounted now")
	o.run("nodes").shows("where nothing is mounted now")
	o.kill("node-3")
	mount()
	o.awaitWhole()

	o.kill("node-3")
	o.must(os.Remove(folder))
	o.must(os.Mkdir(folder, 0o700))
	o.must(os.WriteFile(filepath.Join(folder, "NEW"), nil, 0o600))
	o.launch("node-3")
	o.awaitRejoined("node-3")
	o.awaitWhole()
	o.checkData(want)
	o.kill()
}
