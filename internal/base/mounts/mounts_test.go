package mounts

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestAnUnmountedShareIsRefusedWhereThatShows(t *testing.T) {
	dir := t.TempDir()
	if err := errors.Join(os.MkdirAll(dir+"/my share/stale", 0o700), os.Mkdir(dir+"/bare", 0o700), os.Symlink("my share", dir+"/link")); err != nil {
		t.Fatal(err)
	}
	fstab := "/dev/sda1 / ext4 defaults\n#old:/x " + dir + " nfs\n\nnas:/x\t" + dir + `/my\040share/ nfs noauto` + "\nnas:/y " + dir + "/absent nfs\nudev /dev devtmpfs\n"
	for path, refused := range map[string]bool{
		"my share": true, "my share/stale": true, "link/new": true, "absent/main": true, "bare/backups/main": true,
		"my shared": false, "bare": false, "bare/main": false, "new/backups/main": false,
	} {
		if err := check(filepath.Join(dir, path), fstab); errors.Is(err, ErrUnmounted) != refused || !refused && err != nil {
			t.Errorf("%s gave %v", path, err)
		}
	}
	if err := check("/dev/backup", fstab); err != nil {
		t.Errorf("a mounted entry gave %v", err)
	}
}
