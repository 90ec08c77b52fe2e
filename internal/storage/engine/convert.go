package engine

import (
	"errors"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/longshore-db/longshore/internal/storage/space"
)

const (
	// convertSlack is room for the index and properties that a converted table has and its source may lack.
	convertSlack = 16 << 10
	// copyStep is how much more room a copy that may grow sets aside at a time.
	copyStep = 256 << 10
)

var errOutgrown = errors.New("the copy has outgrown its room")

// AttachCopy is Attach by way of rewriting the files into a few local ones. It costs more per
// byte and less per file. The pack is neither synced nor kept. Files that cannot be read give BadFiles.
//
// A restore's plan counts only the files' own bytes. So they are attached as they are if the copy
// would be larger than they are, or would take the disk past the pack's limit.
func (l *Lease) AttachCopy(pack *Pack, files []File) error {
	return l.copyOrAttach(pack, files, l.engine.fastOptions, l.engine.tableOptions)
}

// Convert is AttachCopy for files that another program wrote. They need not record their sizes, and Pebble
// gives a part of such a file an absurd one, which the janitor then has to mend. They may be large, so they get the backup's compression at once.
func (l *Lease) Convert(pack *Pack, files []File) error {
	return l.copyOrAttach(pack, files, l.engine.tableOptions)
}

// copyOrAttach copies the files with the first of the options that makes them fit.
func (l *Lease) copyOrAttach(pack *Pack, files []File, choices ...sstable.WriterOptions) error {
	e, size := l.engine, pack.size+convertSlack
	for _, options := range choices {
		if err := e.promise(size, pack.limit); errors.Is(err, ErrDiskFull) {
			break
		} else if err != nil {
			return err
		}
		c := &conversion{staging: staging{engine: e}, most: size, planned: size}
		c.unwritten.Store(size)
		err := l.attachCopy(pack, files, &c.staging, rollingWriter{options: options, create: c.create})
		e.promised.Add(-c.unwritten.Load())
		if !c.outgrown.Load() {
			return err
		}
	}
	return l.Attach(pack, files)
}

// copyFiles writes the pairs of a pack's files to tables, once it has its turn. A copy holds its largest block several
// times over, and a process has only as many cores as it has memory for.
func (e *Engine) copyFiles(pack *Pack, files []pebble.ExternalFile, tables *rollingWriter) error {
	e.copyTurns <- struct{}{}
	defer func() { <-e.copyTurns }()
	err := pack.whileOpen(func() error {
		if err := pack.spill(); err != nil {
			return err
		}
		return e.readFiles(files, tables)
	})
	return errors.Join(err, tables.finish())
}

// conversion stages tables within the room that was set aside for them.
type conversion struct {
	staging   staging
	most      int64        // bytes that it may write. It sets more room aside as it needs that.
	planned   int64        // bytes that may take the disk up to space.Writes
	limit     space.Limit  // for the bytes beyond those
	written   atomic.Int64 // with those that were refused
	unwritten atomic.Int64 // its part of Engine.promised
	outgrown  atomic.Bool
}

func (c *conversion) create() (objstorage.Writable, error) {
	table, err := c.staging.create()
	if err != nil {
		return nil, err
	}
	return convertedTable{table, c}, nil
}

type convertedTable struct {
	objstorage.Writable
	of *conversion
}

func (t convertedTable) Write(p []byte) error {
	size := int64(len(p))
	if t.of.written.Add(size) > t.of.most {
		t.of.outgrown.Store(true)
		return errOutgrown
	}
	if size > t.of.unwritten.Load() {
		more, limit := max(size, copyStep), space.Writes
		if t.of.written.Load() > t.of.planned {
			limit = t.of.limit
		}
		if t.of.staging.engine.promise(more, limit) != nil {
			t.of.outgrown.Store(true)
			return errOutgrown
		}
		t.of.unwritten.Add(more)
	}
	t.of.unwritten.Add(-size)
	defer t.of.staging.engine.promised.Add(-size)
	return t.Writable.Write(p)
}
