package engine

import (
	"container/list"
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const packSuffix = ".pack"

// packStore is the directory of packs. It decides when a pack may go, and shares a bounded number
// of descriptors among all readers.
type packStore struct {
	fs       vfs.FS
	dir      string
	dirSyncs batcher[struct{}]

	mu     sync.Mutex
	files  map[uint64]*packFile
	idle   list.List // of *packFile with a descriptor and no readers, least recently used first
	closed bool
}

// packFile is guarded by its store's lock.
type packFile struct {
	id       uint64
	handles  int  // open handles and attaches in progress
	holds    int  // how often handles has gone up
	attached bool // Pebble may know of it

	reader  vfs.File
	readers int
	idleAt  *list.Element
}

func openPackStore(fsys vfs.FS, dir string) (*packStore, error) {
	names, err := fsys.List(dir)
	if err != nil {
		return nil, err
	}
	s := &packStore{fs: fsys, dir: dir, files: make(map[uint64]*packFile, len(names))}
	s.dirSyncs.run = func([]struct{}) error { return SyncDir(fsys, dir) }
	for _, name := range names {
		if id, err := strconv.ParseUint(strings.TrimSuffix(name, packSuffix), 16, 64); err == nil {
			s.files[id] = &packFile{id: id, attached: true}
		}
	}
	return s, nil
}

func (s *packStore) path(id uint64) string {
	return s.fs.PathJoin(s.dir, fmt.Sprintf("%016x%s", id, packSuffix))
}

// add records a new pack, with one handle.
func (s *packStore) add(id uint64) *packFile {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.files[id] = &packFile{id: id, handles: 1}
	return s.files[id]
}

// hold keeps a pack on disk until release. It returns nil if the pack has gone.
func (s *packStore) hold(id uint64) *packFile {
	s.mu.Lock()
	defer s.mu.Unlock()
	file := s.files[id]
	if file != nil {
		file.handles++
		file.holds++
	}
	return file
}

func (s *packStore) markAttached(file *packFile) {
	s.mu.Lock()
	defer s.mu.Unlock()
	file.attached = true
}

// release undoes a hold, and deletes a pack that is then surely unused.
func (s *packStore) release(file *packFile) error {
	s.mu.Lock()
	file.handles--
	unused := file.handles == 0 && !file.attached
	if unused {
		s.forget(file)
	}
	s.mu.Unlock()
	if !unused {
		return nil
	}
	return s.fs.Remove(s.path(file.id))
}

func (s *packStore) isHeld(id uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.files[id] != nil && s.files[id].handles > 0
}

// deleteUnused deletes the packs that Pebble has let go of. A pack qualifies only if it had no
// handle from before Pebble was asked until after, so no attach can have slipped in between.
func (s *packStore) deleteUnused(db *pebble.DB) error {
	candidates := make(map[uint64]int)
	s.mu.Lock()
	for id, file := range s.files {
		if file.handles == 0 {
			candidates[id] = file.holds
		}
	}
	s.mu.Unlock()
	if len(candidates) == 0 {
		return nil
	}
	// Unlike the current tables, this list includes the files that only views still use.
	for _, object := range db.ObjProvider().List() {
		if object.IsExternal() {
			delete(candidates, parseExtent(object.Remote.CustomObjectName).pack)
		}
	}
	var failures error
	for id, holds := range candidates {
		s.mu.Lock()
		file := s.files[id]
		unused := file != nil && file.holds == holds
		if unused {
			s.forget(file)
		}
		s.mu.Unlock()
		if unused {
			if err := s.fs.Remove(s.path(id)); !errors.Is(err, fs.ErrNotExist) {
				failures = errors.Join(failures, err)
			}
		}
	}
	return failures
}

// forget needs mu.
func (s *packStore) forget(file *packFile) {
	delete(s.files, file.id)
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

func (s *packStore) readAt(id uint64, b []byte, offset int64) (int, error) {
	file, reader, err := s.startRead(id)
	if err != nil {
		return 0, err
	}
	defer s.endRead(file)
	return reader.ReadAt(b, offset)
}

func (s *packStore) startRead(id uint64) (*packFile, vfs.File, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	file := s.files[id]
	switch {
	case s.closed:
		return nil, nil, fs.ErrClosed
	case file == nil:
		return nil, nil, &fs.PathError{Op: "open", Path: s.path(id), Err: fs.ErrNotExist}
	case file.reader == nil:
		reader, err := s.fs.Open(s.path(id))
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
	} else if s.idle.Len() > packOpenFiles {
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
