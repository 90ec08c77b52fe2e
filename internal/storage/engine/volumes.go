package engine

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/internal/base/mounts"
)

// Each folder of a data directory may be a mount point, or a link to another volume. So the engine never
// renames or removes such a folder, only the files in it, and it measures and tests every volume.

// mountPrefix begins the name of an empty file in the data directory, for each folder that is on another volume.
const mountPrefix = "MOUNT-"

// ErrNotMounted refuses a data directory with a folder whose volume seems to be absent. No data has been changed.
var ErrNotMounted = errors.New("its volume may not be mounted")

// volume is a file system that holds some of a disk's folders.
type volume struct {
	dir      string       // the first of them, which also holds the volume's reserve and its probe
	bulk     bool         // it holds tables, packs or checkpoints
	size     atomic.Int64 // as last measured
	reserved atomic.Int64 // the size of the reserve file, or 0 if this run has not made or has deleted it
	answers  atomic.Int64 // counts its writes and syncs that have returned
	written  atomic.Int64 // counts the bytes of those writes
	late     atomic.Bool  // a sync has taken over retestDelay since the last test write began
	trying   sync.Mutex   // held while its trialFile exists
}

// findVolumes sets d.volumes, the volume of each folder, and d.mounted.
func (d *Disk) findVolumes() error {
	top, err := d.fs.Stat(d.dir)
	if err != nil {
		return err
	}
	byDevice := map[vfs.DeviceID]*volume{top.DeviceID(): d.volumes[0]}
	d.volumes[0].bulk = false
	for _, name := range d.folders {
		info, err := d.fs.Stat(d.path(name))
		if errors.Is(err, fs.ErrNotExist) {
			info = top // where it will be made
		} else if err != nil {
			return err
		}
		v := byDevice[info.DeviceID()]
		if v == nil {
			v = &volume{dir: d.path(name)}
			byDevice[info.DeviceID()], d.volumes = v, append(d.volumes, v)
		}
		switch v.bulk = v.bulk || name != logDir; name {
		case dataDir:
			d.dataVolume = v
		case logDir:
			d.logVolume = v
		case packDir:
			d.packVolume = v
		}
		if v != d.volumes[0] {
			d.mounted, d.mountedOn = append(d.mounted, name), append(d.mountedOn, v)
		}
	}
	return nil
}

// volumeOf returns the volume of a file in the data directory.
func (d *Disk) volumeOf(path string) *volume {
	for i, name := range d.mounted {
		if strings.HasPrefix(path, d.path(name)+"/") {
			return d.mountedOn[i]
		}
	}
	return d.volumes[0]
}

// checkMounted fails if a folder may be the bare mount point of its volume. That would pass for a lost or
// an old folder, and one mistake in the order of starting can do it to every machine at once.
func (d *Disk) checkMounted() error {
	names, err := d.fs.List(d.dir)
	if err != nil {
		return err
	}
	for _, name := range d.folders {
		if slices.Contains(names, mountPrefix+name) && !slices.Contains(d.mounted, name) {
			return fmt.Errorf("%s was on another file system: %w; mount it, or delete %s if the folder was moved on purpose",
				d.path(name), ErrNotMounted, d.path(mountPrefix+name))
		}
	}
	filled, err := d.onceFilled(names)
	if err != nil {
		return err
	}
	// A folder that is missing has been lost, unless the data directory is new and so has never had it.
	isNew := !slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, ownerPrefix) })
	for _, name := range filled {
		if found, err := d.holdsFiles(name); err != nil {
			return err
		} else if !found && slices.Contains(names, name) {
			return fmt.Errorf("%s is empty: %w; mount it, or if it is a new volume, create an empty file named NEW in it to have it refilled", d.path(name), ErrNotMounted)
		} else if !found && isNew && name == packDir {
			return fmt.Errorf("%s is missing: %w; mount it, or if it is lost, create it with an empty file named NEW in it to have it refilled", d.path(name), ErrNotMounted)
		}
	}
	return nil
}

// onceFilled returns the folders that have been given files, and that no crash can have emptied since.
// names are the data directory's entries.
func (d *Disk) onceFilled(names []string) ([]string, error) {
	if slices.Contains(names, unfinishedFile) || slices.Contains(names, damagedFile) {
		return nil, nil
	}
	if owners, err := d.namesIn(logDir, ownerPrefix); err != nil || len(owners) > 0 {
		return d.folders, err // the log folder gets its owner last
	}
	found, err := d.holdsFiles(logDir, dataDir)
	if found || slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, formatPrefix) }) {
		filled := []string{logDir, dataDir}
		if hasPacks, _ := d.holdsFiles(packDir); !hasPacks && d.refersToPacks() {
			filled = append(filled, packDir)
		}
		return filled, err
	}
	return nil, err
}

// refersToPacks reports whether the data database has a table in a pack, and changes nothing. Nothing else tells
// whether an earlier release left packs/ empty. A database that cannot be read is left for its opening to judge.
func (d *Disk) refersToPacks() bool {
	options := d.baseOptions(d.dataVolume, false)
	options.ReadOnly = true
	options.Experimental.RemoteStorage = remoteStorage(new(packStore))
	db, err := openRecovering(d.path(dataDir), options)
	if err != nil {
		return false
	}
	defer db.Close()
	levels, _ := db.SSTables()
	return slices.ContainsFunc(slices.Concat(levels...), func(t pebble.SSTableInfo) bool { return t.BackingType == pebble.BackingTypeExternal })
}

// markMounted durably records which folders are on other volumes.
func (d *Disk) markMounted() (failures error) {
	for _, name := range d.mounted {
		failures = errors.Join(failures, d.markOnce(mountPrefix+name))
	}
	return failures
}

// eachFile visits the names of the stored files in one of the disk's folders, which need not exist. It leaves out
// folders, which are the file system's or were set aside, and the files with which a volume is watched.
func (d *Disk) eachFile(folder string, visit func(name string) error) error {
	names, err := d.namesIn(folder, "")
	if err != nil {
		return err
	}
	for _, name := range names {
		info, err := d.fs.Stat(d.fs.PathJoin(d.path(folder), name))
		if err == nil && !info.IsDir() && name != reserveFile && name != probeFile && name != trialFile {
			err = visit(name)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// holdsFiles reports whether any of the folders does.
func (d *Disk) holdsFiles(folders ...string) (bool, error) {
	for _, folder := range folders {
		if err := d.eachFile(folder, func(string) error { return errEnough }); errors.Is(err, errEnough) {
			return true, nil
		} else if err != nil {
			return false, err
		}
	}
	return false, nil
}

// makeEmpty makes one of the disk's folders, or deletes the files in it.
func (d *Disk) makeEmpty(folder string) error {
	dir := d.path(folder)
	if err := d.makeDir(dir); err != nil {
		return err
	}
	return d.eachFile(folder, func(name string) error { return d.fs.Remove(d.fs.PathJoin(dir, name)) })
}

// checkNewDiskMounted keeps a bare mount point from being taken for an empty disk. A disk that has been used knows its volumes: see checkMounted.
func (d *Disk) checkNewDiskMounted() error {
	if _, err := d.fs.Stat(d.path(lockFile)); !errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var table []byte
	if file, err := d.fs.Open(mounts.Table); err == nil { // a machine need not have one
		table, _ = io.ReadAll(file)
		_ = file.Close()
	}
	for _, folder := range d.folders {
		path, _ := filepath.Abs(d.path(folder)) // an empty path is under no mount point
		if err := mounts.CheckListed(path, string(table)); errors.Is(err, mounts.ErrUnmounted) {
			return fmt.Errorf("open %s: %w", d.dir, err)
		}
	}
	return nil
}
