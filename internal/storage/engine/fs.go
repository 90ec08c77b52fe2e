package engine

import (
	"errors"
	"io/fs"
	"regexp"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	fullDiskRetry     = 250 * time.Millisecond
	triesWhileClosing = 4
	// compactionWrites is the category under which Pebble creates a compaction's tables.
	compactionWrites vfs.DiskWriteCategory = "pebble-compaction"
)

// Pebble makes a MANIFEST or catalog, makes a marker that points to it and removes the old marker, all
// before it syncs the folder. A power cut must not keep a later step alone, so these names are synced at once.
var switchedName = regexp.MustCompile(`^(MANIFEST-|REMOTE-OBJ-CATALOG-|marker\.)`)

// databaseFS adapts a file system for Pebble's journals: its write-ahead logs, MANIFEST and
// catalog. A failed write to one ends the process, so on a full or read-only disk, or with no
// file descriptor to be had, they wait instead. They are not preallocated either, which would cost an idle node 13 MB.
type databaseFS struct {
	vfs.FS
	disk     *Disk
	volume   *volume // that holds the database
	noted    bool    // each sync of a journal is noted in the log database
	replayed *replayedLogs
}

func (f databaseFS) Unwrap() vfs.FS { return f.FS }

func (f databaseFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasSuffix(name, ".sst") {
		file, err := f.FS.Create(name, category)
		if err != nil {
			return nil, err
		}
		if file = (upkeepFile{file, &f.disk.budget}); category == compactionWrites {
			file = &yieldingFile{File: file, disk: f.disk, volume: f.volume, delay: compactionRetry}
			if f.noted { // it is the data's
				file = deferredFile{file, f.disk}
			}
		}
		return newBufferedFile(file), nil
	}
	if err := f.disk.unseal(name); err != nil {
		return nil, err
	}
	file, err := f.disk.createRetrying(name, category)
	if err != nil {
		return nil, err
	}
	if switchedName.MatchString(f.PathBase(name)) {
		if err := f.disk.syncDirRetrying(f.PathDir(name)); err != nil {
			return nil, errors.Join(err, file.Close())
		}
	}
	return f.journal(name, file), nil
}

// retire prepares for a file to be removed or reused.
func (f databaseFS) retire(name string) error {
	if f.noted && isWriteAheadLog(name) {
		// From now on only the MANIFEST leads to this log's writes, so its note must last.
		if err := f.disk.syncManifestNote(); err != nil {
			return err
		}
	}
	return f.disk.unseal(name)
}

// Remove spares a preserved table, which Pebble would delete once it has ingested it.
func (f databaseFS) Remove(name string) error {
	if isPreserved(f.PathBase(name)) || isWriteAheadLog(name) && f.replayed.hold(name) {
		return nil
	}
	if err := errors.Join(f.checkUnmarked(name), f.retire(name)); err != nil {
		return err
	}
	return f.FS.Remove(name)
}

// Link is how a staged table is ingested.
func (f databaseFS) Link(oldName, newName string) error {
	for {
		err := f.FS.Link(oldName, newName)
		if errors.Is(err, syscall.EPERM) {
			// This is Linux's answer for a file system without hard links. Pebble copies the
			// table instead, except after an error about permission.
			return errors.ErrUnsupported
		}
		if !f.disk.waitForRoom(err) {
			return err
		}
	}
}

func (f databaseFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := f.retire(oldName); err != nil {
		return nil, err
	}
	file, err := f.disk.openRetrying(func() (vfs.File, error) {
		file, err := f.FS.ReuseForWrite(oldName, newName, category)
		if errors.Is(err, fs.ErrNotExist) { // an earlier try has renamed it, and then failed to open it
			return f.FS.ReuseForWrite(newName, newName, category)
		}
		return file, err
	})
	if err != nil {
		return nil, err
	}
	return f.journal(newName, file), nil
}

func (f databaseFS) journal(path string, file vfs.File) vfs.File {
	file = retryingFile{file, f.disk}
	if name := f.PathBase(path); journalName.MatchString(name) {
		return &journalFile{File: file, fs: f, dir: f.PathDir(path), written: journalNote{name: name}}
	} else if strings.HasPrefix(name, catalogPrefix) {
		return failStopFile{file, f.disk}
	}
	return file
}

type retryingFile struct {
	vfs.File
	disk *Disk
}

func (retryingFile) Preallocate(_, _ int64) error { return nil }

func (f retryingFile) Write(p []byte) (written int, err error) {
	for {
		n, err := f.File.Write(p[written:])
		written += n
		f.disk.journaled.Add(int64(n))
		if !f.disk.waitForRoom(err) {
			return written, err
		}
	}
}

func (d *Disk) createRetrying(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.openRetrying(func() (vfs.File, error) { return d.fs.Create(path, category) })
}

func (d *Disk) syncDirRetrying(path string) error {
	dir, err := d.openRetrying(func() (vfs.File, error) { return d.fs.OpenDir(path) })
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

func (d *Disk) openRetrying(open func() (vfs.File, error)) (vfs.File, error) {
	for {
		if file, err := open(); !d.waitForRoom(err) {
			return file, err
		}
	}
}

// waitForRoom pauses and reports true if err is a full or read-only disk or a full table of open files, and the write is worth
// repeating. While the disk is being closed, only a few more are, since giving up the reserve may have made room.
func (d *Disk) waitForRoom(err error) bool {
	if isOutOfSpace(err) {
		d.releaseReserve()
	} else if !errors.Is(err, syscall.EROFS) && !errors.Is(err, syscall.EMFILE) && !errors.Is(err, syscall.ENFILE) {
		return false
	}
	d.fullWarnings.Do(func() { d.log.Warn("writes wait until the disk takes them", "dir", d.dir, "error", err) })
	return d.pause(fullDiskRetry) || d.lastTries.Add(1) <= triesWhileClosing
}

func isOutOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// pause sleeps, and reports false as soon as the disk is closing.
func (d *Disk) pause(length time.Duration) bool {
	select {
	case <-time.After(length):
		return true
	case <-d.closing:
		return false
	}
}
