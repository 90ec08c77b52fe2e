package engine

import (
	"container/list"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/limits"
	"github.com/longshore-db/longshore/internal/pace/budget"
)

const (
	packSuffix = ".pack"
	// Packs of up to smallPack bytes share a file, and so its creation and its syncs.
	smallPack      = 256 << 10
	sharedFileSize = 4 << 20
)

// packStore is the directory of pack files. It decides when one may go, and shares a bounded number
// of descriptors among all readers.
type packStore struct {
	fs       vfs.FS
	dir      string
	budget   *budget.Budget
	dirSyncs batcher[struct{}]
	creating sync.Mutex
	// Syncs of dir are numbered from 1. These are the last to have begun, and the last to have succeeded.
	dirSyncsBegun, lastDirSync atomic.Int64

	readFailures atomic.Int64 // counts the reads of attached files that have failed
	bytes        atomic.Int64 // the sum of the files' lengths
	largest      atomic.Int64 // the greatest of them in this run
	gathered     atomic.Int64 // slots in memory
	tails        tails
	recycler     recycler
	keptCached   int64 // bytes that recycler leaves in the page cache
	damage       recentDamage
	mostIdle     int // descriptors that stay open with no reader

	mu     sync.Mutex
	shared *packFile // where the next small pack goes, if anywhere yet
	files  map[uint64]*packFile
	freed  map[uint64]bool // the packs that deleteUnreachable has deleted, while Pebble knows of them
	idle   list.List       // of *packFile with a descriptor and no readers, least recently used first
	closed bool
}

// packFile is guarded by its store's lock.
type packFile struct {
	id       uint64
	writer   *packWriter            // nil for a file of an earlier run
	length   int64                  // bytes given to packs; for a file of an earlier run, 0 until measure
	open     int                    // packs that are open
	opened   int                    // packs that have ever been
	attached bool                   // Pebble may know of it
	span     keys.Span              // holds all of its keys that Pebble may have shown in this run
	cached   map[int64][]cachedRead // by the offset of each file in it

	reader  vfs.File
	readers int
	idleAt  *list.Element
}

func openPackStore(fsys vfs.FS, dir string, budget *budget.Budget) (*packStore, error) {
	names, err := fsys.List(dir)
	if err != nil {
		return nil, err
	}
	s := &packStore{fs: fsys, dir: dir, budget: budget, files: make(map[uint64]*packFile, len(names)), freed: map[uint64]bool{}}
	_, _, s.mostIdle = openFiles()
	s.keptCached = limits.Memory() / keptShare
	s.dirSyncs.run = func([]struct{}) error {
		number := s.dirSyncsBegun.Add(1)
		err := SyncDir(fsys, dir)
		if err == nil {
			s.lastDirSync.Store(number)
		}
		return err
	}
	for _, name := range names {
		if id, err := strconv.ParseUint(strings.TrimSuffix(name, packSuffix), 16, 64); err == nil {
			s.files[id] = &packFile{id: id, attached: true}
		}
	}
	return s, nil
}

// measure counts the files of earlier runs in bytes. It must come before any other use of the store.
func (s *packStore) measure() {
	for id, file := range s.files {
		if info, err := s.fs.Stat(s.path(id)); err == nil { // a fault shows when the file is read
			file.length = info.Size()
			s.bytes.Add(file.length)
			s.largest.Store(max(s.largest.Load(), file.length))
		}
	}
}

func (s *packStore) path(id uint64) string {
	return s.fs.PathJoin(s.dir, packName(id))
}

func packName(id uint64) string {
	return fmt.Sprintf("%016x%s", id, packSuffix)
}

// allocate finds room for a pack, and keeps its file on disk until release.
func (s *packStore) allocate(size int64) (file *packFile, base int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	small := size <= smallPack
	file = s.shared
	if !small || file == nil || file.length+size > sharedFileSize || file.writer.failure.Load() != nil {
		file = &packFile{id: randomID()}
		file.writer = newPackWriter(s, s.path(file.id))
		s.files[file.id] = file
	}
	if small {
		s.shared = file
	}
	base = file.length
	file.length += size
	s.bytes.Add(size)
	s.largest.Store(max(s.largest.Load(), file.length))
	file.open++
	file.opened++
	return file, base
}

// openForWriting creates one file at a time: threads that wait for a directory's lock in the
// kernel spin.
func (s *packStore) openForWriting(path string) (vfs.File, error) {
	s.creating.Lock()
	defer s.creating.Unlock()
	return s.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
}

// release undoes allocate, and deletes a file that is then surely unused.
func (s *packStore) release(file *packFile) error {
	s.mu.Lock()
	if file.open--; file.open == 0 && file.writer != nil {
		file.writer.abandon()
	}
	unused := file.open == 0 && !file.attached && !s.closed // if closed, the next Sweep finds it
	if unused {
		s.forget(file)
	}
	s.mu.Unlock()
	if !unused {
		return nil
	}
	return s.remove(file.id)
}

func (s *packStore) remove(id uint64) error {
	if err := s.fs.Remove(s.path(id)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// quietFiles maps each file with no open pack to how many it has had. What Pebble says about a
// file afterwards stays true for as long as that number stays the same.
func (s *packStore) quietFiles() map[uint64]int {
	s.mu.Lock()
	defer s.mu.Unlock()
	quiet := make(map[uint64]int)
	for id, file := range s.files {
		if file.open == 0 {
			quiet[id] = file.opened
		}
	}
	return quiet
}

// deleteUnused deletes the files that Pebble has let go of.
func (s *packStore) deleteUnused(db *pebble.DB) error {
	candidates := s.quietFiles()
	if len(candidates) == 0 {
		return nil
	}
	// Unlike the current tables, this list includes those that only views still use.
	known := map[uint64]bool{}
	for _, object := range db.ObjProvider().List() {
		if object.IsExternal() {
			id := parseExtent(object.Remote.CustomObjectName).pack
			known[id] = true
			delete(candidates, id)
		}
	}
	s.mu.Lock()
	maps.DeleteFunc(s.freed, func(id uint64, _ bool) bool { return !known[id] })
	s.mu.Unlock()
	return s.deleteQuiet(candidates)
}

// deleteQuiet deletes some files from quietFiles, unless they have had another pack since.
func (s *packStore) deleteQuiet(candidates map[uint64]int) (failures error) {
	for id, opened := range candidates {
		s.mu.Lock()
		file := s.files[id]
		unused := file != nil && file.opened == opened
		if unused {
			s.forget(file)
		}
		s.mu.Unlock()
		if unused {
			failures = errors.Join(failures, s.remove(id))
			s.budget.Compute(context.Background(), budget.Slice)
		}
	}
	return failures
}

// forget needs mu.
func (s *packStore) forget(file *packFile) {
	delete(s.files, file.id)
	s.bytes.Add(-file.length)
	if s.shared == file {
		s.shared = nil
	}
	if file.idleAt != nil {
		s.closeIdle(file)
	}
}

// closeIdle needs mu.
func (s *packStore) closeIdle(file *packFile) {
	s.idle.Remove(file.idleAt)
	_ = file.reader.Close() // read-only
	file.reader, file.idleAt = nil, nil
}

// checkPresent fails if file is attached and its pack has been deleted, which an open descriptor would hide.
func (s *packStore) checkPresent(file objstorage.ObjectMetadata) error {
	if !file.IsExternal() {
		return nil
	}
	_, err := s.fs.Stat(s.path(parseExtent(file.Remote.CustomObjectName).pack))
	return err
}

func (s *packStore) readAt(id uint64, b []byte, offset int64) (int, error) {
	if s.tails.read(id, b, offset, false) {
		return len(b), nil
	}
	file, reader, err := s.startRead(id)
	if err != nil {
		return 0, err
	}
	defer s.endRead(file)
	defer s.budget.Watch().Abandon() // the page cache may answer
	return reader.ReadAt(b, offset)
}

func (s *packStore) startRead(id uint64) (*packFile, vfs.File, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	file := s.files[id]
	switch {
	case s.closed:
		return nil, nil, fs.ErrClosed
	case file == nil && s.freed[id]: // only Pebble's background work can ask, and this is no damage
		return nil, nil, &fs.PathError{Op: "open", Path: s.path(id), Err: errPackFreed}
	case file == nil:
		return nil, nil, &fs.PathError{Op: "open", Path: s.path(id), Err: fs.ErrNotExist}
	case file.reader == nil:
		// Readers read ahead for themselves. The kernel would do so by megabytes, which a client's read then waits behind.
		reader, err := s.fs.Open(s.path(id), vfs.RandomReadsOption)
		if err != nil {
			return nil, nil, err
		}
		file.reader = reader
	case file.idleAt != nil:
		s.idle.Remove(file.idleAt)
		file.idleAt = nil
	}
	file.readers++
	return file, file.reader, nil
}

func (s *packStore) endRead(file *packFile) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if file.readers--; file.readers > 0 {
		return
	}
	file.idleAt = s.idle.PushBack(file)
	if s.closed || s.files[file.id] != file {
		s.closeIdle(file)
	} else if s.idle.Len() > s.mostIdle {
		s.closeIdle(s.idle.Front().Value.(*packFile))
	}
}

// Close closes the shared descriptors. It may be repeated.
func (s *packStore) Close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closed = true
	for s.idle.Len() > 0 {
		s.closeIdle(s.idle.Front().Value.(*packFile))
	}
	return nil
}
