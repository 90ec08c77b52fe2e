package engine

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
)

// This file keeps the states that Pebble passes through from looking like damage at the next start.

const (
	catalogPrefix = "REMOTE-OBJ-CATALOG-" // Pebble's list of attached files
	catalogMarker = "remote-obj-catalog"
	optionsPrefix = "OPTIONS-"
)

// replayedLogs holds back the removal of write-ahead logs until a run has durably made its first one.
// Pebble removes those that it has replayed a moment earlier, and a database with no log counts as damaged.
type replayedLogs struct {
	mu       sync.Mutex
	released bool
	paths    []string
}

// hold reports whether the log at path has to stay for now.
func (r *replayedLogs) hold(path string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.released {
		r.paths = append(r.paths, path)
	}
	return !r.released
}

// release returns the logs that were held, and lets later ones go at once.
func (r *replayedLogs) release() (paths []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	paths, r.paths, r.released = r.paths, nil, true
	return paths
}

// logCreated is called once a new write-ahead log is durable.
func (f databaseFS) logCreated() {
	for _, path := range f.replayed.release() {
		if err := f.Remove(path); err != nil {
			f.disk.log.Warn("an old write-ahead log stays until the next start", "error", err.Error())
		}
	}
}

// checkUnmarked fails if path is the catalog that the next start would read. Pebble removes a new
// catalog after any failure to switch to it, even one that came after its marker was made.
func (f databaseFS) checkUnmarked(path string) error {
	name := f.PathBase(path)
	if !strings.HasPrefix(name, catalogPrefix) {
		return nil
	}
	current, err := atomicfs.ReadMarker(f.FS, f.PathDir(path), catalogMarker)
	if err == nil && current == name {
		return errors.New("the catalog is in use")
	}
	return err
}

// wholeRecords returns file, which is at path, without the torn record that a crash may have left at
// its end. Pebble cannot open a catalog with a record that is torn after its first block. Such a record was
// never synced, so nothing depends on it; if a synced one is damaged, the MANIFEST names files that are then unknown.
func (f databaseFS) wholeRecords(path string, file vfs.File) (vfs.File, error) {
	if !strings.HasPrefix(f.PathBase(path), catalogPrefix) {
		return file, nil
	}
	const unbounded = 1 << 62
	records := record.NewReader(io.NewSectionReader(file, 0, unbounded), 0)
	for {
		length := records.Offset()
		next, err := records.Next()
		if err == nil {
			_, err = io.Copy(io.Discard, next)
		}
		if errors.Is(err, io.EOF) || record.IsInvalidRecord(err) {
			return shortenedFile{file, io.NewSectionReader(file, 0, length)}, nil
		} else if err != nil {
			return nil, errors.Join(err, file.Close())
		}
	}
}

type shortenedFile struct {
	vfs.File
	start io.Reader
}

func (f shortenedFile) Read(p []byte) (int, error) { return f.start.Read(p) }

// removeOptions deletes the record of the last run's settings from a database's folder, whose files are names.
// Nothing needs it, it has no checksum, and Pebble would refuse to open if one of its bytes had changed.
func (d *Disk) removeOptions(dir string, names []string) (failures error) {
	for _, name := range names {
		if strings.HasPrefix(name, optionsPrefix) {
			failures = errors.Join(failures, d.fs.Remove(d.fs.PathJoin(dir, name)))
		}
	}
	return failures
}

// openThenCompact opens a database, and lets it compact only once that has succeeded. A failed Open
// does not wait for the compactions that it has begun, and they crash the process.
func openThenCompact(dir string, options *pebble.Options) (*pebble.DB, error) {
	// The usual scheduler also polls ten times a second, for a concurrency limit that changes
	// by itself. Ours only changes with a flush or compaction, which schedule anyway.
	scheduler := &heldScheduler{CompactionScheduler: pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()}
	options.Experimental.CompactionScheduler = scheduler
	db, err := openRecovering(dir, options)
	if err != nil {
		return nil, err
	}
	scheduler.released.Store(true)
	if granted, grant := scheduler.TrySchedule(); granted {
		grant.Done() // which starts whatever has been waiting
	}
	return db, nil
}

// openRecovering is pebble.Open, with an error in place of the panic with which it reports some damage.
func openRecovering(dir string, options *pebble.Options) (_ *pebble.DB, err error) {
	defer func() {
		if fatal := recover(); fatal != nil {
			if err, _ = fatal.(error); err == nil {
				err = fmt.Errorf("%v", fatal)
			}
		}
	}()
	return pebble.Open(dir, options)
}

type heldScheduler struct {
	pebble.CompactionScheduler
	released atomic.Bool
}

func (s *heldScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	if !s.released.Load() {
		return false, nil
	}
	return s.CompactionScheduler.TrySchedule()
}
