package mounts

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/longshore-db/longshore/internal/base/knownbug"
)

func TestAnUnmountedShareIsRefusedWhereThatShows(t *testing.T) {
	dir := t.TempDir()
	if err := errors.Join(os.MkdirAll(dir+"/my share/stale", 0o700), os.Mkdir(dir+"/bare", 0o700), os.Symlink("my share", dir+"/link"), os.Symlink("bare", dir+"/to bare")); err != nil {
		t.Fatal(err)
	}
	fstab := "/dev/sda1 / ext4 defaults\n#old:/x " + dir + " nfs\n\nnas:/x\t" + dir + `/my\040share/ nfs noauto` + "\nnas:/y " + dir + "/absent nfs\nudev /dev devtmpfs\n"
	for path, refused := range map[string]bool{
		"my share": true, "my share/stale": true, "link/new": true, "absent/main": true, "bare/backups/main": true,
		"bare": true, "bare/main": true, "to bare/main": true, "my shared": false, "new/backups/main": false,
	} {
		if err := check(filepath.Join(dir, path), fstab, false); errors.Is(err, ErrUnmounted) != refused || !refused && err != nil {
			t.Errorf("%s gave %v", path, err)
		}
	}
	for path, refused := range map[string]bool{"bare": false, "bare/main": false, "bare/backups/main": true, "my share/main": true} {
		if err := check(filepath.Join(dir, path), fstab, true); errors.Is(err, ErrUnmounted) != refused {
			t.Errorf("in an empty folder, %s gave %v", path, err)
		}
	}
	if err := check("/dev/backup", fstab, false); err != nil {
		t.Errorf("a mounted entry gave %v", err)
	}
}

func TestAnUnmountedShareIsRefusedThoughItsMountPointHasFilesOrHasGone(t *testing.T) {
	dir, usual := t.TempDir(), mountFolders
	mountFolders = []string{dir + "/mnt"}
	defer func() { mountFolders = usual }()
	if err := errors.Join(os.MkdirAll(dir+"/mnt/share/stale", 0o700), os.Mkdir(dir+"/mnt/bare", 0o700), os.Symlink("mnt/share", dir+"/link"),
		os.MkdirAll(dir+"/mnt/own/deep", 0o700), os.WriteFile(dir+"/mnt/own/"+localMark, nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	for path, refused := range map[string]bool{"mnt/share/main": true, "mnt/gone/main": true, "mnt/bare/main": true, "link/main": true, "mnt/own/deep/main": false, "mnt2": false} {
		if err := check(filepath.Join(dir, path), "", true); errors.Is(err, ErrUnmounted) != refused || !refused && err != nil {
			t.Errorf("%s gave %v", path, err)
		}
	}
	mountFolders = []string{"/dev"}
	if err := check("/dev/backup", "", false); err != nil {
		t.Errorf("a mounted folder gave %v", err)
	}
}

func TestAnUnmountedShareIsRefusedAnywhere(t *testing.T) {
	share := t.TempDir() + "/share"
	if err := os.MkdirAll(share+"/stale", 0o700); err != nil {
		t.Fatal(err)
	}
	if !errors.Is(check(share+"/main", "", false), ErrUnmounted) {
		knownbug.Expect(t, "A first backup can go to the local disk under an unmounted share", "passes", errors.New("a bare mount point with a file passes"))
	}
}
