package engine

import (
	"strconv"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/internal/storage/space"
)

// The databases make files even to record a deletion. So the disk's reserve includes a folder of empty ones.
const (
	inodeReserveDir = "RESERVE-INODES"
	reservedInodes  = 16
)

func (d *Disk) reserveInodes(v *volume) error {
	dir := d.fs.PathJoin(v.dir, inodeReserveDir)
	if err := d.fs.MkdirAll(dir, dirMode); err != nil {
		return err
	}
	names, err := d.fs.List(dir)
	for i := len(names); i < reservedInodes && err == nil; i++ {
		var file vfs.File
		if file, err = d.fs.Create(d.fs.PathJoin(dir, strconv.Itoa(i)), vfs.WriteCategoryUnspecified); err == nil {
			err = file.Close()
		}
	}
	return err
}

// statfs is replaced in tests.
var statfs = syscall.Statfs

// countInodes makes a disk that is running out of inodes as full as its table of inodes is. Puts are then
// refused while the databases can still make the files that they need. Below that limit, inodes say nothing about room.
func (d *Disk) countInodes(v *volume, bytes space.Usage) space.Usage {
	var stat syscall.Statfs_t
	// Some file systems have no fixed number of inodes, and report none.
	if vfs.Root(d.fs) != vfs.Default || statfs(v.dir, &stat) != nil || stat.Files == 0 {
		return bytes
	}
	if share := 1 - float64(stat.Ffree)/float64(stat.Files); 100*share > float64(space.Writes) {
		bytes.Used = max(bytes.Used, int64(share*float64(bytes.Total)))
	}
	return bytes
}
