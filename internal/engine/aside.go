package engine

import (
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const asideLayout = "damaged-20060102-150405.000000"

var asideName = regexp.MustCompile(`^damaged-\d{8}-\d{6}\.\d{6}$`)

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

// setAside moves the disk's contents into a new folder. The marker goes last, so a crash half-way
// leads here again.
func (d *Disk) setAside(cause error) error {
	if err := d.mark(damagedFile); err != nil {
		return err
	}
	aside := d.path(time.Now().UTC().Format(asideLayout))
	if err := d.makeDir(aside); err != nil {
		return err
	}
	for _, name := range []string{logDir, dataDir, packDir, CheckpointDir} {
		err := d.fs.Rename(d.path(name), d.fs.PathJoin(aside, name))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if err := errors.Join(SyncDir(d.fs, aside), SyncDir(d.fs, d.dir)); err != nil {
		return err
	}
	if err := d.fs.Remove(d.path(damagedFile)); err != nil {
		return err
	}
	d.log.Error("the disk is damaged, so it starts empty; the old contents are kept until the cluster is known to have other copies",
		"cause", cause.Error(), "moved_to", aside)
	return SyncDir(d.fs, d.dir)
}

// DeleteSetAside deletes the damaged contents that this or an earlier run has set aside. If there are
// any, it first calls await, which returns nil once all that they held is known to be whole elsewhere.
func (d *Disk) DeleteSetAside(await func() error) error {
	names, err := d.fs.List(d.dir)
	names = slices.DeleteFunc(names, func(name string) bool { return !asideName.MatchString(name) })
	if err != nil || len(names) == 0 {
		return err
	}
	if err := await(); err != nil {
		return err
	}
	for _, name := range names {
		if err := d.fs.RemoveAll(d.path(name)); err != nil {
			return err
		}
		d.log.Info("deleted damaged contents that are whole elsewhere", "folder", d.path(name))
	}
	return nil
}
