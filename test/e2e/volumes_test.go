package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// The node's folder is a link, by way of another file system, to a volume that no table of mounts lists.
func TestANodeWhoseVolumeIsNotMountedIsNotTakenForANewDisk(t *testing.T) {
	o := newOperator(t)
	folder, links, volume, want := filepath.Join(o.dir, "node-3"), t.TempDir(), t.TempDir(), contents{}
	for _, point := range []string{links, volume} {
		if output, err := exec.Command("mount", "-t", "tmpfs", "tmpfs", point).CombinedOutput(); err != nil {
			t.Skipf("needs the right to mount: %s", output)
		}
		t.Cleanup(func() { _ = exec.Command("umount", "-l", point).Run() }) // the volume may be unmounted already
	}
	o.up(3)
	o.kill("node-3")
	o.must(os.RemoveAll(folder))
	o.must(os.Symlink(volume, filepath.Join(links, "data")))
	o.must(os.Symlink(filepath.Join(links, "data"), folder))
	o.launch("node-3")
	o.awaitRejoined("node-3")
	o.createWithValue(want, "orders")

	o.kill("node-3")
	o.must(exec.Command("umount", "-l", volume).Run())
	o.launch("node-3")
	o.awaitLog("node-3", "where nothing is mounted now")
	o.run("nodes").shows("where nothing is mounted now")

	o.kill("node-3")
	o.must(os.WriteFile(filepath.Join(volume, "NEW"), nil, 0o600))
	o.launch("node-3")
	o.awaitRejoined("node-3")
	o.awaitWhole()
	o.checkData(want)
	o.kill()
}
