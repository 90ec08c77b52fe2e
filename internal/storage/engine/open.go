package engine

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/internal/storage/space"
)

// open locks the directory, opens the log database and calls openRest. A directory that holds
// foreign belongs to the other kind of process.
func (d *Disk) open(folders []string, foreign string, openRest func(fresh bool) error) (err error) {
	d.folders = folders
	if err := d.checkNewDiskMounted(); err != nil {
		return err
	}
	if err := d.makeDir(d.dir); err != nil {
		return fmt.Errorf("create the data directory: %w", err)
	}
	if err := d.pinFolders(); err != nil { // before a folder is judged, or another might be emptied in its place
		return err
	}
	if err := d.checkOwner(foreign); err != nil {
		return err
	}
	if d.lock, err = d.fs.Lock(d.path(lockFile)); err != nil {
		return fmt.Errorf("lock %s (is another process using it?): %w", d.dir, err)
	}
	if err := d.prepare(); err != nil {
		return errors.Join(fmt.Errorf("open %s: %w", d.dir, err), d.lock.Close())
	}
	if err = d.openOnce(openRest); errors.Is(err, syscall.EIO) {
		err = d.retryReads(context.Background(), func() error { return d.openOnce(openRest) })
	}
	if provesCorruption(err) {
		// Damage stays, and a fault that only looked like it does not.
		err = d.openOnce(openRest)
	}
	if provesCorruption(err) {
		if err = d.setAside(err); err == nil {
			err = d.openOnce(openRest)
		}
	}
	if err != nil {
		return errors.Join(fmt.Errorf("open %s: %w", d.dir, err), d.lock.Close())
	}
	d.opened.Store(true)
	return nil
}

// prepare checks that the disk can be judged, measures it, and frees its reserve if the databases may need that in order to open.
func (d *Disk) prepare() error {
	if err := d.checkFormat(); err != nil {
		return err
	}
	if err := d.checkName(); err != nil {
		return err
	}
	if err := d.removeStrayMarker(); err != nil {
		return err
	}
	if err := d.findVolumes(); err != nil {
		return err
	}
	if err := d.checkMounted(); err != nil {
		return err
	}
	d.size = math.MaxInt64
	for _, v := range d.volumes {
		usage, err := d.measure(v)
		if err != nil {
			return err
		}
		if d.size = min(d.size, usage.Total); usage.Above(space.Writes) {
			d.releaseReserveOf(v)
		}
	}
	return nil
}

// checkOwner keeps a mistaken path from being taken for a damaged disk.
func (d *Disk) checkOwner(foreign string) error {
	names, err := d.fs.List(d.dir)
	if err != nil {
		return err
	}
	_, err = d.fs.Stat(d.fs.PathJoin(d.dir, logDir, "LOCK"))
	ours := err == nil || slices.Contains(names, lockFile)
	for _, name := range []string{logDir, dataDir, packDir, stagingDir, CheckpointDir} {
		switch {
		case !slices.Contains(names, name):
		case !ours && (name == foreign || !d.isBare(name)):
			return fmt.Errorf("%s already holds %q, which Longshore did not make; use an empty folder", d.dir, name)
		case name == foreign:
			return fmt.Errorf("%s belongs to a process of the other kind; nodes and coordinators need folders of their own", d.dir)
		}
	}
	return nil
}

// isBare reports whether a folder is as empty as a new file system.
func (d *Disk) isBare(folder string) bool {
	names, err := d.fs.List(d.path(folder))
	return err == nil && (len(names) == 0 || slices.Equal(names, []string{"lost+found"}))
}

// startAfresh leaves the disk unfinished, with no databases.
func (d *Disk) startAfresh() error {
	if err := d.checkOwnContents(); err != nil {
		return err
	}
	if err := d.mark(unfinishedFile); err != nil {
		return err
	}
	for _, name := range d.databases() {
		if err := errors.Join(d.makeEmpty(name), SyncDir(d.fs, d.path(name))); err != nil {
			return err
		}
	}
	return nil
}

// databases returns those of the disk's folders that hold one.
func (d *Disk) databases() []string {
	if slices.Contains(d.folders, dataDir) {
		return []string{logDir, dataDir}
	}
	return []string{logDir}
}

// openOnce makes the databases of a fresh disk, or of one whose first run never finished doing so.
func (d *Disk) openOnce(openRest func(fresh bool) error) error {
	names, err := d.fs.List(d.dir)
	if err != nil {
		return err
	}
	if slices.Contains(names, damagedFile) {
		return corruptionf("damage was found in an earlier run")
	}
	used, err := d.holdsFiles(d.folders...)
	if err != nil {
		return err
	}
	fresh := !used || slices.Contains(names, unfinishedFile)
	d.seals.Clear()
	if d.logPosition = (logPosition{}); fresh {
		err = d.startAfresh()
	} else {
		err = d.checkDatabases()
	}
	if err != nil {
		return err
	}
	if d.db, err = d.openDB(logDir, d.logOptions(), fresh); err != nil {
		return err
	}
	if d.id = randomID(); !fresh {
		err = d.readIdentity()
	}
	if err == nil {
		// A bad sector must stop this start, and not whoever reads that part of the logs first.
		_, err = d.checkLogFiles(context.Background(), unpaced)
	}
	if err == nil {
		err = d.MarkFormat(openedFormat)
	}
	if err == nil {
		err = d.takeFolders(fresh)
	}
	if err == nil {
		err = d.pinFolders() // those that have just been made
	}
	if err == nil {
		err = d.markMounted()
	}
	if err == nil {
		err = openRest(fresh)
	}
	if err == nil && fresh {
		err = d.storeDiskID()
	}
	if err == nil && fresh {
		err = d.fs.Remove(d.path(unfinishedFile))
	}
	if err == nil {
		err = SyncDir(d.fs, d.dir) // an earlier run may have stopped just after that removal
	}
	if err != nil {
		return errors.Join(err, d.db.Close())
	}
	return nil
}

// checkDatabases makes the checks that must come before Pebble changes anything.
func (d *Disk) checkDatabases() error {
	for _, name := range d.databases() {
		// The sync keeps a power cut from undoing a killed run's last steps after this run has relied on them.
		if err := errors.Join(SyncDir(d.fs, d.path(name)), d.checkSeals(d.path(name))); err != nil {
			return fmt.Errorf("%s database: %w", name, err)
		}
	}
	return d.checkLogPosition()
}

// openDB opens one database. Pebble would quietly make a new one in place of a lost one, and does
// not miss a lost write-ahead log, so both are checked here.
func (d *Disk) openDB(name string, options *pebble.Options, fresh bool) (db *pebble.DB, err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("%s database: %w", name, err)
		}
	}()
	if !fresh {
		files, err := d.fs.List(d.path(name))
		if err != nil {
			return nil, err
		}
		if !slices.ContainsFunc(files, isWriteAheadLog) {
			return nil, corruptionf("its write-ahead log is missing")
		}
		if err := d.removeOptions(d.path(name), files); err != nil {
			return nil, err
		}
	}
	options.ErrorIfNotExists = !fresh
	if err := d.makePrivate(d.path(name)); err != nil {
		return nil, err
	}
	return openThenCompact(d.path(name), options)
}

// makePrivate closes a folder to other users. Earlier releases left the databases' folders open to them.
func (d *Disk) makePrivate(path string) error {
	dir, err := d.fs.OpenDir(path)
	if err != nil {
		return err
	}
	if fd := dir.Fd(); fd != vfs.InvalidFd {
		// Only a folder's owner may change its mode, and some file systems have no modes.
		if err := syscall.Fchmod(int(fd), dirMode); err != nil {
			d.log.Warn("cannot close a folder to other users", "folder", path, "error", err)
		}
	}
	return dir.Close()
}

func isWriteAheadLog(name string) bool { return strings.HasSuffix(name, walSuffix) }
