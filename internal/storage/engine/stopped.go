package engine

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/internal/base/keys"
)

// Stopped is the data directory of a stopped process, opened only to be read. It may be on a read-only volume.
type Stopped struct {
	*Disk
	// Flaw, if not nil, is why the directory may lack synced writes. Open would set such a directory aside.
	Flaw  error
	data  *pebble.DB // nil for a coordinator
	packs *packStore
}

// unchangedFS reads the real file system. It skips Pebble's lock files and tidying up, and any other change meets an empty one in memory.
type unchangedFS struct{ vfs.FS }

func (unchangedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return vfs.Default.Open(name, options...)
}

func (unchangedFS) OpenDir(name string) (vfs.File, error)  { return vfs.Default.OpenDir(name) }
func (unchangedFS) List(dir string) ([]string, error)      { return vfs.Default.List(dir) }
func (unchangedFS) Stat(name string) (vfs.FileInfo, error) { return vfs.Default.Stat(name) }
func (unchangedFS) Lock(string) (io.Closer, error)         { return io.NopCloser(nil), nil }
func (unchangedFS) Remove(string) error                    { return nil }

// OpenStopped opens a node's or a coordinator's directory, and keeps the process from starting until Close.
func OpenStopped(dir string) (_ *Stopped, err error) {
	s := &Stopped{Disk: newDisk(Config{FS: unchangedFS{vfs.NewMem()}, Dir: dir, Log: slog.New(slog.DiscardHandler)})}
	s.onlyRead = true
	defer func() {
		if err != nil {
			err = errors.Join(fmt.Errorf("read %s: %w", dir, err), s.Close())
		}
	}()
	if !s.findSetAside() { // no process uses such a folder
		if err := s.lockToRead(); err != nil {
			return nil, err
		}
	}
	if err := s.checkFormat(); err != nil {
		return nil, err
	}
	if s.db, err = s.openToRead(logDir); err != nil {
		return nil, err
	}
	s.Flaw = errors.Join(s.readIdentity(), s.checkSeals(s.path(logDir)))
	if _, err := s.fs.Stat(s.path(CheckpointDir)); err == nil {
		return s, nil
	}
	_, stamp := s.checkStamp()
	s.Flaw = errors.Join(s.Flaw, stamp, s.checkSeals(s.path(dataDir)), s.checkLogPosition(), s.checkJournals())
	if s.packs, err = openPackStore(s.fs, s.path(packDir), &s.budget); err != nil {
		return nil, err
	}
	if s.data, err = s.openToRead(dataDir); err != nil {
		return nil, err
	}
	return s, nil
}

// findSetAside reports whether the directory holds contents that were set aside, and finds their parts on other volumes.
func (s *Stopped) findSetAside() bool {
	exists := func(path string) bool { _, err := s.fs.Stat(path); return err == nil }
	dir, err := filepath.Abs(s.dir)
	if err != nil || exists(s.path(lockFile)) {
		return false
	}
	s.elsewhere = map[string]string{}
	for _, folder := range []string{logDir, dataDir, packDir, CheckpointDir} {
		if part := filepath.Join(filepath.Dir(dir), folder, filepath.Base(dir)); exists(part) {
			s.elsewhere[folder] = part
		}
	}
	return exists(s.fs.PathJoin(s.path(logDir), "LOCK"))
}

// SetAsideIn returns the folders that were set aside in a data directory.
func SetAsideIn(dir string) (paths []string) {
	entries, _ := os.ReadDir(dir) // it only serves as a hint
	for _, entry := range entries {
		if asideName.MatchString(entry.Name()) {
			paths = append(paths, filepath.Join(dir, entry.Name()))
		}
	}
	return paths
}

// untornFS reads Pebble's list of attached files as Open does: see wholeRecords.
type untornFS struct{ vfs.FS }

func (f untornFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return databaseFS{FS: f.FS}.wholeRecords(name, file)
}

func (s *Stopped) lockToRead() error {
	file, err := os.Open(s.path(lockFile))
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("it is not the data folder of a node or coordinator, which would hold a file %s", lockFile)
	} else if err != nil {
		return err
	}
	s.lock = file
	if err := syscall.FcntlFlock(file.Fd(), syscall.F_SETLK, &syscall.Flock_t{Type: syscall.F_RDLCK}); err != nil {
		return fmt.Errorf("stop the process that is using it: %w", err)
	}
	return nil
}

func (s *Stopped) openToRead(name string) (*pebble.DB, error) {
	options := &pebble.Options{
		FS: untornFS{s.fs}, ReadOnly: true, ErrorIfNotExists: true, Logger: pebbleLogger{s.log},
		EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}}, // the read returns the error
	}
	options.Experimental.RemoteStorage = remoteStorage(s.packs)
	db, err := openRecovering(s.path(name), options)
	if err != nil {
		return nil, fmt.Errorf("%s database: %w", name, err)
	}
	return db, nil
}

// OfNode reports whether the directory is a node's. Only then does it have pairs.
func (s *Stopped) OfNode() bool { return s.data != nil }

// Read visits the stored pairs of span, in order. They are valid only during the call.
func (s *Stopped) Read(span keys.Span, visit func(key, value []byte) error) error {
	iter, err := s.data.NewIter(&pebble.IterOptions{LowerBound: span.Start, UpperBound: span.End})
	if err != nil {
		return err
	}
	for valid := iter.First(); valid; valid = err == nil && iter.Next() {
		var value []byte
		if value, err = iter.ValueAndErr(); err == nil {
			err = visit(iter.Key(), value)
		}
	}
	return errors.Join(err, iter.Close())
}

// Tables returns the ids of the tables that have stored pairs in span, up to any damage.
func (s *Stopped) Tables(span keys.Span) (tables []uint64, err error) {
	iter, err := s.data.NewIter(&pebble.IterOptions{LowerBound: span.Start, UpperBound: span.End})
	if err != nil {
		return nil, err
	}
	for valid := iter.First(); valid; {
		table, _ := keys.Decode(iter.Key())
		tables, valid = append(tables, table), iter.SeekGE(keys.TableSpan(table).End)
	}
	return tables, iter.Close()
}

// Close also undoes a failed OpenStopped.
func (s *Stopped) Close() (err error) {
	for _, db := range []*pebble.DB{s.data, s.db} {
		if db != nil {
			err = errors.Join(err, db.Close())
		}
	}
	if s.packs != nil {
		err = errors.Join(err, s.packs.Close())
	}
	if s.lock != nil {
		err = errors.Join(err, s.lock.Close())
	}
	return err
}
