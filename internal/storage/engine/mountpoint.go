package engine

import (
	"path/filepath"
	"strings"
)

// newFile is how an operator says that an empty folder is meant to be so.
const newFile = "NEW"

// Place returns the data directory's absolute path, the highest folder on the way to it that is on the same file system,
// and whether an operator has marked the directory as new.
func (d *Disk) Place() (folder, mountPoint string, markedNew bool) {
	folder, _ = filepath.Abs(d.dir)                                 // an empty path is under no mount point
	if resolved, err := filepath.EvalSymlinks(folder); err == nil { // a simulated disk has no links
		folder = resolved
	}
	mountPoint = folder
	own, err := d.fs.Stat(folder)
	for err == nil && mountPoint != filepath.Dir(mountPoint) {
		if above, err := d.fs.Stat(filepath.Dir(mountPoint)); err != nil || above.DeviceID() != own.DeviceID() {
			break
		}
		mountPoint = filepath.Dir(mountPoint)
	}
	_, err = d.fs.Stat(d.path(newFile))
	return strings.ToValidUTF8(folder, "?"), strings.ToValidUTF8(mountPoint, "?"), err == nil
}
