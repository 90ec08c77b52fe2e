package engine

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// staging is a set of local tables on their way into the data database. Open deletes any that a
// crash left behind, unless they were preserved (preserve.go).
type staging struct {
	engine *Engine
	paths  []string
}

// prepareStaging empties the staging folder, which must be on the data database's volume for its tables to be linked there.
func (e *Engine) prepareStaging() error {
	folder := stagingDir
	if e.dataVolume != e.volumes[0] {
		if err := e.makeEmpty(folder); err != nil {
			return err
		}
		folder = e.fs.PathJoin(dataDir, stagingDir)
	}
	e.stagingDir, e.unclaimed = e.path(folder), staging{engine: e}
	if err := e.makeDir(e.stagingDir); err != nil {
		return err
	}
	return e.eachFile(folder, func(name string) error {
		path := e.fs.PathJoin(e.stagingDir, name)
		if !isPreserved(name) {
			return e.fs.Remove(path)
		}
		e.unclaimed.paths = append(e.unclaimed.paths, path)
		return nil
	})
}

// create starts one more table. Finishing it syncs it.
func (s *staging) create() (objstorage.Writable, error) {
	e := s.engine
	path := e.fs.PathJoin(e.stagingDir, fmt.Sprintf("%016x.sst", randomID()))
	file, err := e.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	s.paths = append(s.paths, path)
	return objstorageprovider.NewFileWritable(&yieldingFile{File: &stagedFile{File: file, engine: e}, disk: e.Disk, volume: e.dataVolume}), nil
}

// discard deletes the tables that were not ingested.
func (s *staging) discard() {
	for _, path := range s.paths {
		_ = s.engine.fs.Remove(path) // an ingest has removed it already
	}
	s.paths = nil
}

// rollingWriter writes sorted pairs as a series of tables of bounded size.
type rollingWriter struct {
	options sstable.WriterOptions
	create  func() (objstorage.Writable, error)
	current *sstable.Writer
	length  int // bytes of pairs in current
}

func (c *rollingWriter) add(key, value []byte) error { return c.addRecord(key, value, false) }

func (c *rollingWriter) addRecord(key, value []byte, deleted bool) (err error) {
	const maxLength = 64 << 20
	if c.current == nil {
		destination, err := c.create()
		if err != nil {
			return err
		}
		c.current, c.length = sstable.NewWriter(destination, c.options), 0
	}
	if deleted {
		err = c.current.Delete(key)
	} else {
		err = c.current.Set(key, value)
	}
	if err != nil {
		return err
	}
	if c.length += len(key) + len(value); c.length >= maxLength {
		return c.finish()
	}
	return nil
}

// finish ends the current table, if there is one.
func (c *rollingWriter) finish() error {
	current := c.current
	if current == nil {
		return nil
	}
	c.current = nil
	return current.Close()
}
