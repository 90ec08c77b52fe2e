// Package importer builds a backup from JSON Lines, CSV, TSV or JSON records, sorted or not, in bounded memory.
//
// It is an external merge sort. Chunks of the input (read.go) are sorted in
// parallel and spilled as runs (sort.go). The runs are merged (merge.go), and the
// merged stream is cut into data files, which are written in parallel (output.go).
// Nothing is stored before the whole input has parsed. A failed import deletes what it
// stored, and one that succeeds deletes what killed ones left (attempt.go).
package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/limits"
	"github.com/longshore-db/longshore/internal/cli/importer/records"
	"github.com/longshore-db/longshore/internal/storage/finalize"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

// Bounds of [Options.FileSize]. A file's pairs are gathered in memory, so a process with little of that writes smaller files.
const (
	DefaultFileSize = 32 << 20
	MaxFileSize     = 1 << 30
)

// A Store receives the backup. objstore.RetryingStore is one.
type Store interface {
	finalize.Store
	Delete(ctx context.Context, name string) error
	Sweep(ctx context.Context, folder string, keep func(name string) bool) error
}

// Options adjusts an import. The zero value is the default.
type Options struct {
	// Table, if set, receives a pair for each record of the inputs, made of its Columns.
	// Otherwise the inputs are in the form of package jsonl.
	Table   string
	Columns records.Columns
	// OnDuplicate settles repeated keys.
	OnDuplicate OnDuplicate
	// FileSize is the most key and value bytes in a data file, unless one pair is larger.
	FileSize int64
	// TempDir holds the sorted runs, about the size of the compressed input. They
	// have no name there, so even a killed import leaves nothing behind.
	TempDir string
	// Key, if set, encrypts the backup.
	Key *backup.Key
	// Warn, if set, is told of unused objects that an import which succeeds could not delete.
	Warn func(error)

	// Tests shrink these to reach several runs and merge passes with little data.
	chunkSize, fanIn int
}

// Import reads every record of the inputs and stores them as a new backup. A bad record
// or a refused duplicate is a [*jsonl.LineError], and a backup that is already there is
// [backup.ErrExists].
func Import(ctx context.Context, inputs []Input, store Store, o Options) (*backup.Backup, error) {
	if o.FileSize < 0 || o.FileSize > MaxFileSize {
		return nil, fmt.Errorf("the file size must be from 1 to %d bytes", MaxFileSize)
	}
	a := &attempt{Store: store, id: backup.NewID(), key: o.Key}
	manifest, err := backup.CreateWith(ctx, a, a.id, backup.Options{Key: o.Key})
	if errors.Is(err, objstore.ErrDenied) {
		return nil, fmt.Errorf("%w; an import must see that no backup is there, so on S3 it needs s3:GetObject and s3:ListBucket as well as s3:PutObject", err)
	} else if err != nil {
		return nil, err
	}
	defer manifest.Abort()

	sorted := &sorter{dir: o.TempDir, chunkSize: cmp.Or(o.chunkSize, chunkSize), fanIn: cmp.Or(o.fanIn, fanIn)}
	defer sorted.close()
	if err := sorted.read(ctx, inputs, o); err != nil {
		return nil, err
	}
	if err := a.begin(ctx); err != nil {
		return nil, err
	}
	out := &output{
		inputs: inputs, onDuplicate: o.OnDuplicate,
		store: store, key: o.Key.ObjectKey(), manifest: manifest, id: a.id, fileSize: limits.Buffer(cmp.Or(o.FileSize, DefaultFileSize)),
	}
	err = out.write(ctx, sorted)
	if err == nil && out.totals != sorted.totals {
		err = fmt.Errorf("sorting changed the data (%v became %v); check the disk that holds temporary files", sorted.totals, out.totals)
	}
	var b *backup.Backup
	if err == nil {
		b, err = manifest.Commit(ctx)
	}
	if err != nil {
		manifest.Abort()
		return nil, a.fail(ctx, err)
	}
	if err := sweepUnfinished(ctx, store, a.id); err != nil && o.Warn != nil {
		o.Warn(err)
	}
	return b, nil
}
