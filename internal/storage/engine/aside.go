package engine

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"regexp"
	"slices"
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
	if err := d.makeDir(d.path(aside)); err != nil {
		return err
	}
	// A rename takes no space, and is not repeated after a crash.
	if err := d.fs.Rename(d.path(identityFile), d.fs.PathJoin(d.dir, aside, identityFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := SyncDir(d.fs, d.path(aside)); err != nil {
		return err
	}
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

// A SetAside is the contents of a disk that was found damaged.
type SetAside struct {
	// Paths are its folders, one for each volume. The first holds its identity, if it has one.
	Paths    []string
	Identity Identity
}

// ListSetAside returns what this run and earlier ones have set aside.
func (d *Disk) ListSetAside() (all []SetAside, _ error) {
	paths := map[string][]string{}
	for _, folder := range append([]string{""}, d.folders...) {
		names, err := d.namesIn(folder, "")
		if err != nil {
			return nil, err
		}
		for _, name := range names {
			if asideName.MatchString(name) {
				paths[name] = append(paths[name], d.fs.PathJoin(d.dir, folder, name))
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(paths)) {
		id, err := ReadIdentity(d.fs, d.path(name))
		if err != nil {
			return nil, err
		}
		all = append(all, SetAside{paths[name], id})
	}
	return all, nil
}

// HasSetAsideData reports whether contents that were set aside may have belonged to a cluster, as they may if they cannot be listed or have no identity.
func (d *Disk) HasSetAsideData() bool {
	all, err := d.ListSetAside()
	return err != nil || slices.ContainsFunc(all, func(a SetAside) bool { return a.Identity.Cluster != 0 || a.Identity.Name == "" })
}

// MarkOutran sets Identity.Outran in contents that have an identity.
func (d *Disk) MarkOutran(aside SetAside) error {
	aside.Identity.Outran = true
	return d.writeIdentity(aside.Paths[0], aside.Identity)
}

// DeleteSetAside deletes contents that are known to be whole elsewhere. Their identity goes last, so that a crash leaves nothing without it.
func (d *Disk) DeleteSetAside(aside SetAside) error {
	paths := slices.Clone(aside.Paths)
	for _, folder := range d.folders {
		paths = append(paths, d.fs.PathJoin(paths[0], folder))
	}
	for _, path := range slices.Backward(paths) {
		if err := d.fs.RemoveAll(path); err != nil {
			return err
		}
	}
	d.log.Info("deleted damaged contents that are whole elsewhere", "folder", paths[0])
	return nil
}
