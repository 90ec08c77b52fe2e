// Package importer builds a backup from JSON Lines, sorted or not, in bounded memory.
//
// It is an external merge sort. Chunks of the input are parsed and sorted in
// parallel and spilled as runs (sort.go). The runs are merged (merge.go), and the
// merged stream is cut into data files, which are written in parallel (output.go).
// Nothing is stored before the whole input has parsed.
package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/longshore-db/longshore/backup"
)

// Bounds of [Options.FileSize]. A file's pairs are gathered in memory.
const (
	DefaultFileSize = 32 << 20
	MaxFileSize     = 1 << 30
)

const cleanUpLimit = time.Minute

// A Store receives the backup. A failed import deletes the data files it stored.
type Store interface {
	backup.Store
	Delete(ctx context.Context, name string) error
}

// Options adjusts an import. The zero value is the default.
type Options struct {
	// FileSize is the most key and value bytes in a data file, unless one pair is larger.
	FileSize int64
	// TempDir holds the sorted runs, about the size of the compressed input. They
	// have no name there, so even a killed import leaves nothing behind.
	TempDir string

	// Tests shrink these to reach several runs and merge passes with little data.
	chunkSize, fanIn int
}

// Import reads every record of in and stores them as a new backup. A bad record
// or a repeated key is a [*pairs.LineError], and a backup that is already there is
// [backup.ErrExists].
func Import(ctx context.Context, in io.Reader, store Store, o Options) (*backup.Backup, error) {
	if o.FileSize < 0 || o.FileSize > MaxFileSize {
		return nil, fmt.Errorf("the file size must be from 1 to %d bytes", MaxFileSize)
	}
	id := backup.NewID()
	manifest, err := backup.Create(ctx, store, id)
	if err != nil {
		return nil, err
	}
	defer manifest.Abort()

	sorted := &sorter{dir: o.TempDir, chunkSize: cmp.Or(o.chunkSize, chunkSize), fanIn: cmp.Or(o.fanIn, fanIn)}
	defer sorted.close()
	if err := sorted.read(ctx, in); err != nil {
		return nil, err
	}
	probe := "data/" + id + "/probe"
	err = backup.CheckConditional(ctx, store, probe)
	_ = store.Delete(ctx, probe) // a store that forbids deleting can still take a backup
	if err != nil {
		return nil, err
	}
	out := &output{store: store, manifest: manifest, id: id, fileSize: cmp.Or(o.FileSize, DefaultFileSize)}
	err = out.write(ctx, sorted)
	if err == nil && out.totals != sorted.totals {
		err = fmt.Errorf("sorting changed the data (%v became %v); check the disk that holds temporary files", sorted.totals, out.totals)
	}
	if err != nil {
		return nil, errors.Join(err, out.discard(ctx))
	}
	b, err := manifest.Commit(ctx)
	if errors.Is(err, backup.ErrExists) { // after any other failure the root may have landed
		return nil, errors.Join(err, out.discard(ctx))
	}
	return b, err
}

// discard deletes the data files of an import that failed, even if ctx has ended.
func (o *output) discard(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanUpLimit)
	defer cancel()
	deletes, ctx := errgroup.WithContext(ctx)
	deletes.SetLimit(parallelFiles)
	for n := int64(0); n < o.files && ctx.Err() == nil; n++ {
		deletes.Go(func() error { return o.store.Delete(ctx, backup.DataName(o.id, n)) })
	}
	if err := deletes.Wait(); err != nil {
		return fmt.Errorf("unused files may remain under data/%s: %w", o.id, err)
	}
	return nil
}
