package engine

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/longshore-db/longshore/internal/base/keys"
)

// A preserved snapshot keeps its files until Discard, through an Install and through a crash. So its owner need not
// know whether an install that was cut short took effect: it installs the snapshot again.

// preservedPrefix begins the names of such a snapshot's tables in the staging folder.
const preservedPrefix = "preserved-"

func isPreserved(name string) bool { return strings.HasPrefix(name, preservedPrefix) }

// A receipt lists a preserved snapshot's files. It is stored, as JSON.
type receipt struct {
	Start   []byte          `json:"start"`
	End     []byte          `json:"end"`
	Tables  []string        `json:"tables"`
	Extents []receiptExtent `json:"extents"`
}

type receiptExtent struct {
	Name  string `json:"name"`
	First []byte `json:"first"`
	Last  []byte `json:"last"`
}

// Preserve makes the snapshot durable, and returns what Restage needs in order to find it again.
func (s *Staged) Preserve() ([]byte, error) {
	e := s.staging.engine
	r := receipt{Start: s.span.Start, End: s.span.End}
	for i, path := range s.staging.paths {
		if err := e.checkStaged(path); err != nil {
			return nil, err
		}
		name := preservedPrefix + e.fs.PathBase(path)
		renamed := e.fs.PathJoin(e.stagingDir, name)
		if err := e.fs.Rename(path, renamed); err != nil {
			return nil, err
		}
		s.staging.paths[i], r.Tables = renamed, append(r.Tables, name)
	}
	for _, file := range s.files.external {
		r.Extents = append(r.Extents, receiptExtent{file.ObjName, file.StartKey, file.EndKey})
	}
	if err := e.syncDirRetrying(e.stagingDir); err != nil {
		return nil, err
	}
	s.preserved = true
	return json.Marshal(r)
}

// checkStaged fails if the disk cannot read a staged table, as Install will have to.
func (e *Engine) checkStaged(path string) error {
	file, err := e.fs.Open(path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	reader, err := e.newReader(e.ctx, readable)
	if err != nil {
		return err
	}
	return reader.Close()
}

// Restage returns a snapshot that an earlier run preserved. It must come before Sweep, which deletes all others.
// If some of its files are gone, Install fails, and the rest stay until Discard.
func (e *Engine) Restage(stored []byte) (*Staged, error) {
	r, err := parseReceipt(stored)
	if err != nil {
		return nil, err
	}
	s := &Staged{staging: staging{engine: e}, files: stagedFiles{pack: &Pack{engine: e}}, span: keys.Span{Start: r.Start, End: r.End}, preserved: true}
	for _, name := range r.Tables {
		s.staging.paths = append(s.staging.paths, e.fs.PathJoin(e.stagingDir, name))
	}
	for _, x := range r.Extents {
		s.files.external = append(s.files.external, externalFile(x.Name, x.First, x.Last))
		s.missing = cmp.Or(s.missing, s.files.pack.hold(parseExtent(x.Name).pack))
	}
	e.unclaimed.paths = slices.DeleteFunc(e.unclaimed.paths, func(path string) bool { return slices.Contains(s.staging.paths, path) })
	return s, nil
}

func parseReceipt(stored []byte) (r receipt, _ error) {
	if err := json.Unmarshal(stored, &r); err != nil {
		return r, fmt.Errorf("read the list of a snapshot's files: %w", err)
	}
	return r, nil
}

// SavePreserved calls SaveUnused for each file that is left of a preserved snapshot, and returns their folder. The bytes are copied
// as they are, so damage in them is no obstacle.
func (e *Engine) SavePreserved(stored []byte, prefix string) (folder string, _ error) {
	r, err := parseReceipt(stored)
	if err != nil {
		return "", err
	}
	var paths []string
	for _, name := range r.Tables {
		paths = append(paths, e.fs.PathJoin(e.stagingDir, name))
	}
	for _, x := range r.Extents {
		paths = append(paths, e.packs.path(parseExtent(x.Name).pack))
	}
	for _, path := range slices.Compact(paths) {
		_, err := e.SaveUnused(prefix, filepath.Ext(path), func(w io.Writer) error {
			file, err := e.fs.Open(path)
			if err != nil {
				return err
			}
			_, err = io.Copy(w, file)
			return errors.Join(err, file.Close())
		})
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return "", fmt.Errorf("copy %s: %w", path, err)
		}
	}
	return e.path(unusedDir), nil
}

// hold keeps a file of an earlier run on disk until the pack is closed.
func (p *Pack) hold(id uint64) error {
	s := p.engine.packs
	s.mu.Lock()
	defer s.mu.Unlock()
	file := s.files[id]
	if file == nil {
		return &fs.PathError{Op: "open", Path: s.path(id), Err: fs.ErrNotExist}
	}
	file.open++
	file.opened++
	p.parts = append(p.parts, packPart{file: file})
	return nil
}
