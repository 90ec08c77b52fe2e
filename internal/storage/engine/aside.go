package engine

import (
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
)

const asideLayout = "damaged-20060102-150405.000000"

var asideName = regexp.MustCompile(`^damaged-\d{8}-\d{6}\.\d{6}$`)

// ErrUnreadable refuses a disk that takes writes, but cannot read something that it needs in order to open. That is a bad
// sector, or an outage that may have struck every machine at once. Nothing on this one can tell which, so the data stays.
var ErrUnreadable = errors.New("a file cannot be read, although the disk takes writes")

// GiveUp has the next opening of the disk in cfg.Dir set it aside. The disk must be closed.
func GiveUp(cfg Config) error { return newDisk(cfg).markOnce(damagedFile) }

// corruption is a failure of one of the engine's own checks on what a disk holds.
type corruption struct{ error }

func corruptionf(format string, args ...any) error { return corruption{fmt.Errorf(format, args...)} }

// provesCorruption reports whether an error from opening a disk shows that the disk has lost or
// changed something that was stored. Any other error may be a fault of the machine or of this
// program, which would strike every node alike, so it must leave the data where it is.
func provesCorruption(err error) bool {
	if err == nil {
		return false
	}
	_, ours := errors.AsType[corruption](err)
	// Pebble does not mark these as corruption: a lost MANIFEST marker, a lost file, and a table of
	// the wrong size. TestNoHarmGoesUnnoticed fails if it comes to report one of them differently.
	unmarked := errors.Is(err, pebble.ErrDBDoesNotExist) || errors.Is(err, pebble.ErrDBNotPristine) ||
		errors.Is(err, fs.ErrNotExist) || strings.Contains(err.Error(), "object size mismatch")
	return ours || unmarked || pebble.IsCorruptionError(err)
}

// setAside moves the disk's files into a new folder, and leaves the disk unfinished. The marker goes last,
// so a crash half-way leads here again, and to the same folder.
func (d *Disk) setAside(cause error) error {
	if err := d.checkOwnContents(); err != nil {
		return err
	}
	if err := d.markOnce(damagedFile); err != nil {
		return err
	}
	marker, err := d.fs.Stat(d.path(damagedFile))
	if err != nil {
		return err
	}
	aside := marker.ModTime().UTC().Format(asideLayout)
	for _, folder := range d.folders {
		if err := d.moveAside(folder, aside); err != nil {
			return err
		}
	}
	if err := d.mark(unfinishedFile); err != nil {
		return err
	}
	if err := d.fs.Remove(d.path(damagedFile)); err != nil {
		return err
	}
	d.log.Error("the disk is damaged, so it starts empty; the old contents are kept until the cluster is known to have other copies",
		"cause", cause.Error(), "moved_to", d.path(aside))
	return SyncDir(d.fs, d.dir)
}

// moveAside moves a folder's files to aside/folder or, if that is on another volume, to folder/aside.
func (d *Disk) moveAside(folder, aside string) error {
	from := d.path(folder)
	if found, err := d.holdsFiles(folder); err != nil || !found {
		return err
	}
	moveTo := func(to string) error {
		if err := d.makeDir(to); err != nil {
			return err
		}
		err := d.eachFile(folder, func(name string) error { return d.fs.Rename(d.fs.PathJoin(from, name), d.fs.PathJoin(to, name)) })
		return errors.Join(err, SyncDir(d.fs, to), SyncDir(d.fs, from))
	}
	if err := moveTo(d.fs.PathJoin(d.dir, aside, folder)); !errors.Is(err, syscall.EXDEV) {
		return err
	}
	return moveTo(d.fs.PathJoin(from, aside))
}

// DeleteSetAside deletes the damaged contents that this or an earlier run has set aside. If there are
// any, it first calls await, which returns nil once all that they held is known to be whole elsewhere.
func (d *Disk) DeleteSetAside(await func() error) error {
	var paths []string
	for _, folder := range append([]string{""}, d.folders...) {
		names, err := d.namesIn(folder, "")
		if err != nil {
			return err
		}
		for _, name := range names {
			if asideName.MatchString(name) {
				paths = append(paths, d.fs.PathJoin(d.dir, folder, name))
			}
		}
	}
	if len(paths) == 0 {
		return nil
	}
	if err := await(); err != nil {
		return err
	}
	for _, path := range paths {
		if err := d.fs.RemoveAll(path); err != nil {
			return err
		}
		d.log.Info("deleted damaged contents that are whole elsewhere", "folder", path)
	}
	return nil
}
