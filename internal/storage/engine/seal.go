package engine

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble replays whichever write-ahead logs it finds, and a MANIFEST up to its first flaw. If an older
// log is lost, or the record of its flush, the database opens with a hole among later writes. So a
// journal gets a seal: an empty file beside it, whose name holds its synced length, checksum and name.
// Each log is sealed as it is closed, and the log database's MANIFEST at every sync.

const sealFormat = "SEAL-%d-%d-%s"

// seal durably vouches for the journal in dir that note describes, in place of its earlier seals.
func (d *Disk) seal(dir string, note journalNote) error {
	journal := d.fs.PathJoin(dir, note.name)
	path := d.fs.PathJoin(dir, fmt.Sprintf(sealFormat, note.length, note.sum, strings.TrimSuffix(note.name, walSuffix)))
	file, err := d.createRetrying(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	d.seals.Store(path, journal)
	if err := errors.Join(file.Close(), d.syncDirRetrying(dir)); err != nil {
		return err
	}
	_, err = d.removeSeals(journal, path)
	return err
}

func (d *Disk) sealed(journal string) bool {
	for _, of := range d.seals.Range {
		if of == journal {
			return true
		}
	}
	return false
}

// unseal lets the file at path be removed or written again.
func (d *Disk) unseal(path string) error {
	removed, err := d.removeSeals(path, "")
	if removed && err == nil {
		err = d.syncDirRetrying(d.fs.PathDir(path))
	}
	return err
}

func (d *Disk) removeSeals(journal, except string) (removed bool, _ error) {
	for seal, of := range d.seals.Range {
		if of != journal || seal == except {
			continue
		}
		if err := d.fs.Remove(seal.(string)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return removed, err
		}
		d.seals.Delete(seal)
		removed = true
	}
	return removed, nil
}

// checkSeals fails if a sealed journal in dir is missing or has changed.
func (d *Disk) checkSeals(dir string) error {
	names, err := d.fs.List(dir)
	if err != nil {
		return err
	}
	for _, name := range names {
		var note journalNote
		if _, err := fmt.Sscanf(name, sealFormat, &note.length, &note.sum, &note.name); err != nil {
			continue
		}
		if !strings.HasPrefix(note.name, manifestPrefix) {
			note.name += walSuffix
		}
		if err := d.checkSynced(dir, note); err != nil {
			return err
		}
		d.seals.Store(d.fs.PathJoin(dir, name), d.fs.PathJoin(dir, note.name))
	}
	return nil
}
