package objstore

import (
	"strings"
	"testing"
)

// Like some SMB and FUSE mounts, /proc answers EINVAL.
func TestAFileSystemThatCannotSyncADirectoryIsNamed(t *testing.T) {
	if err := fileError("write", "x", anywhere.syncDir("/proc")); !Lasting(err) || !strings.Contains(err.Error(), "cannot sync a directory") {
		t.Errorf("got %v", err)
	}
}
