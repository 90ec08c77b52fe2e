package engine

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"regexp"
	"slices"
	"strconv"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble takes damage near the end of a write-ahead log or MANIFEST for a torn write, and opens
// without the records there, although they were synced. The log database would then vouch for
// data that has gone. So after each sync of such a journal its length and checksum are noted in
// the log database. The note is not synced, but whatever is written there later, and relies on
// the data, cannot outlive it.

const (
	walSuffix      = ".log"
	manifestPrefix = "MANIFEST-"
)

var journalName = regexp.MustCompile(`^(MANIFEST-)?(\d+)(\.log)?$`)

// parseJournal returns a journal's kind, and its number, which rises.
func parseJournal(name string) (kind string, number uint64) {
	parts := journalName.FindStringSubmatch(name)
	if parts == nil {
		return "", 0
	}
	number, _ = strconv.ParseUint(parts[2], 10, 64)
	return parts[1] + parts[3], number
}

// journalNote says that a file durably begins with length bytes that have the CRC-32C sum.
type journalNote struct {
	name   string
	length int64
	sum    uint32
}

func (n journalNote) encode() []byte {
	return append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, uint64(n.length)), n.sum), n.name...)
}

func decodeJournalNote(b []byte) journalNote {
	return journalNote{length: int64(binary.BigEndian.Uint64(b)), sum: binary.BigEndian.Uint32(b[8:]), name: string(b[12:])}
}

// journalFile is a journal being written. Pebble writes and syncs it from one goroutine at a time.
type journalFile struct {
	vfs.File
	fs              databaseFS
	dir             string
	written, synced journalNote
	outgrown        bool // it has asked for its memtable to be flushed
}

func (f *journalFile) Write(p []byte) (int, error) {
	sum := crc32.Update(f.written.sum, castagnoli, p) // first, since Write may change p
	n, err := f.File.Write(p)
	if err == nil {
		f.written.sum, f.written.length = sum, f.written.length+int64(n)
	}
	d := f.fs.disk
	if d.outgrows(f.fs.volume, f.written.length) && !f.outgrown && isWriteAheadLog(f.written.name) && d.startFlush != nil && d.opened.Load() {
		f.outgrown = true
		d.startFlush(f.fs.noted)
	}
	return n, d.explainFatal(err)
}

func (f *journalFile) Sync() error     { return f.fs.disk.explainFatal(f.sync(f.File.Sync)) }
func (f *journalFile) SyncData() error { return f.fs.disk.explainFatal(f.sync(f.File.SyncData)) }

func (f *journalFile) sync(sync func() error) error {
	if f.fs.noted {
		f.fs.disk.markLogPosition()
	}
	err := sync()
	if err != nil {
		return err
	}
	f.synced = f.written
	d := f.fs.disk
	switch kind, _ := parseJournal(f.synced.name); {
	case f.fs.noted:
		err = d.db.Set([]byte(journalPrefix+kind), f.synced.encode(), pebble.NoSync)
		if kind == manifestPrefix {
			d.manifestNotes.Add(1)
		}
	case kind == manifestPrefix:
		err = d.seal(f.dir, f.synced)
	default:
		d.logPosition.synced.Store(new(f.synced))
	}
	return err
}

func (f *journalFile) Close() error {
	err := f.File.Close()
	if err == nil && isWriteAheadLog(f.synced.name) {
		err = f.fs.disk.seal(f.dir, f.synced)
	}
	return f.fs.disk.explainFatal(err)
}

// syncManifestNote makes the latest note on the MANIFEST durable.
func (d *Disk) syncManifestNote() error {
	d.noteSync.Lock()
	defer d.noteSync.Unlock()
	noted := d.manifestNotes.Load()
	if noted == d.syncedNotes {
		return nil
	}
	// A plain synced write would panic if a full disk were being closed.
	batch := d.db.NewBatch()
	if err := errors.Join(batch.LogData(nil, nil), d.db.ApplyNoSyncWait(batch, pebble.Sync)); err != nil {
		return err
	}
	if err := errors.Join(batch.SyncWait(), batch.Close()); err != nil {
		return err
	}
	d.syncedNotes = noted
	return nil
}

// checkJournals fails if the data database's journals have lost anything that was noted.
func (d *Disk) checkJournals() error {
	for _, kind := range []string{walSuffix, manifestPrefix} {
		value, err := d.readOwn(journalPrefix + kind)
		if value != nil && err == nil {
			err = d.checkNote(decodeJournalNote(value))
		}
		if err != nil {
			return fmt.Errorf("data database: %w", err)
		}
	}
	return nil
}

// dropNotes comes before the data database is opened, because Pebble may use the name of a file that a crash cut short again.
func (d *Disk) dropNotes() error {
	return errors.Join(d.db.Delete([]byte(journalPrefix+walSuffix), pebble.NoSync), d.db.Delete([]byte(journalPrefix+manifestPrefix), pebble.Sync))
}

// checkNote checks one of the data database's journals, and seals it, since the note is about to go.
func (d *Disk) checkNote(note journalNote) error {
	dir := d.path(dataDir)
	found, err := d.checkJournal(dir, note)
	if err != nil || !found || d.onlyRead || d.sealed(d.fs.PathJoin(dir, note.name)) {
		return err
	}
	return d.seal(dir, note)
}

// checkJournal fails unless a journal in dir is as note says, or has been replaced by a newer one.
func (d *Disk) checkJournal(dir string, note journalNote) (found bool, _ error) {
	names, err := d.fs.List(dir)
	if err != nil {
		return false, err
	}
	if slices.Contains(names, note.name) {
		return true, d.checkSynced(dir, note)
	}
	// A journal goes only after a newer one of its kind exists.
	kind, number := parseJournal(note.name)
	replaced := slices.ContainsFunc(names, func(name string) bool {
		k, n := parseJournal(name)
		return k == kind && n > number
	})
	if !replaced {
		return false, corruptionf("%s is missing", note.name)
	}
	return false, nil
}

// checkSynced fails unless a file in dir is as note says.
func (d *Disk) checkSynced(dir string, note journalNote) error {
	file, err := d.fs.Open(d.fs.PathJoin(dir, note.name))
	if err != nil {
		return err
	}
	sum := crc32.New(castagnoli)
	length, err := io.Copy(sum, io.LimitReader(file, note.length))
	if err == nil && (length != note.length || sum.Sum32() != note.sum) {
		err = corruptionf("%s no longer holds the %d bytes that were synced", note.name, note.length)
	}
	return errors.Join(err, file.Close())
}
