package engine

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
)

// The folders of a data directory may lie on different volumes, which can be mixed up or rolled back
// one by one. Empty files tie them to the log database:
//
//   - Each folder names the disk that it belongs to, and so does the data directory.
//   - The data folder also has a stamp, which is drawn anew at every start. The log database lists the
//     stamps that it may have: one, or two while it is being changed. Within a run, the notes on the
//     journals and the log's position expose an older copy of either. Packs need no stamp, since a missing or shorter one is damage.
//
// Earlier releases made none of these files, and leave them alone.
const (
	ownerPrefix = ".disk-"
	stampPrefix = "START-"
	stampsKey   = "e/stamps"
)

// ErrForeignFolder refuses a data directory with a folder that belongs to another one. No data has been changed.
var ErrForeignFolder = errors.New("it belongs to another data folder; put each volume back, or keep them all and start on a new data folder to have it refilled")

func (d *Disk) ownerFile() string { return ownerFileOf(d.id) }

func ownerFileOf(disk uint64) string { return fmt.Sprintf("%s%016x", ownerPrefix, disk) }

// namesIn returns the names that begin with prefix in one of the disk's folders, which need not exist.
func (d *Disk) namesIn(dir, prefix string) ([]string, error) {
	names, err := d.fs.List(d.path(dir))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, prefix) }), err
}

// checkOwners fails if a folder names a disk whose file is not among own, which are those of the path witness.
func (d *Disk) checkOwners(own []string, witness string) error {
	for _, folder := range d.folders {
		owners, err := d.namesIn(folder, ownerPrefix)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(owners, func(owner string) bool { return !slices.Contains(own, owner) }) {
			return fmt.Errorf("%s was not written together with %s: %w", d.path(folder), witness, ErrForeignFolder)
		}
	}
	return nil
}

// checkOwnContents comes before the folders' contents are given up. The log database cannot say
// whose they are then, so they must belong to the last disk that ran in this data directory.
func (d *Disk) checkOwnContents() error {
	own, err := d.namesIn("", ownerPrefix)
	if err != nil {
		return err
	}
	return d.checkOwners(own, d.dir)
}

// takeFolders durably names the disk in each of its folders. Only a fresh disk takes them from another.
// At every step, a folder that names a disk names the same one as the data directory.
func (d *Disk) takeFolders(fresh bool) error {
	if !fresh {
		if err := d.checkOwners([]string{d.ownerFile()}, d.path(logDir)); err != nil {
			return err
		}
	}
	if err := d.removeOtherOwners(); err != nil {
		return err
	}
	for _, folder := range append([]string{""}, d.folders...) {
		if err := d.makeDir(d.path(folder)); err != nil {
			return err
		}
		if err := d.markOnce(d.fs.PathJoin(folder, d.ownerFile())); err != nil {
			return err
		}
	}
	return nil
}

func (d *Disk) removeOtherOwners() error {
	for _, folder := range append(slices.Clone(d.folders), "") {
		owners, err := d.namesIn(folder, ownerPrefix)
		for _, owner := range owners {
			if owner != d.ownerFile() {
				err = errors.Join(err, d.fs.Remove(d.fs.PathJoin(d.path(folder), owner)), SyncDir(d.fs, d.path(folder)))
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkStamp returns the data folder's stamp, which is empty if it has never had one. It fails unless
// the log database expects that stamp.
func (d *Disk) checkStamp() (string, error) {
	found, err := d.namesIn(dataDir, stampPrefix)
	if err != nil {
		return "", err
	}
	expected, err := d.readOwn(stampsKey)
	if err != nil {
		return "", err
	}
	if len(found) == 0 {
		found = []string{""}
	}
	for stamp := range strings.SplitSeq(string(expected), ",") {
		if slices.Contains(found, stamp) {
			return stamp, nil
		}
	}
	return "", corruptionf("the data and log databases are from different times")
}

// renewStamp replaces the data folder's stamp, after which no earlier copy of either database passes checkStamp.
func (d *Disk) renewStamp(old string) error {
	stamp := fmt.Sprintf("%s%016x", stampPrefix, randomID())
	stale, err := d.namesIn(dataDir, stampPrefix)
	if err != nil {
		return err
	}
	if err := d.db.Set([]byte(stampsKey), []byte(stamp+","+old), pebble.Sync); err != nil {
		return err
	}
	if err := d.mark(d.fs.PathJoin(dataDir, stamp)); err != nil {
		return err
	}
	if err := d.db.Set([]byte(stampsKey), []byte(stamp), pebble.Sync); err != nil {
		return err
	}
	for _, name := range stale {
		err = errors.Join(err, d.fs.Remove(d.fs.PathJoin(d.path(dataDir), name)))
	}
	return errors.Join(err, SyncDir(d.fs, d.path(dataDir)))
}

// bindData checks that the data folder is of the log database's time, and ties them together for this run.
func (d *Disk) bindData() error {
	stamp, err := d.checkStamp()
	if err != nil {
		return err
	}
	if err := d.checkJournals(); err != nil {
		return err
	}
	if err := d.renewStamp(stamp); err != nil {
		return err
	}
	return d.dropNotes() // last, since until now only they expose a copy from within the last run
}
