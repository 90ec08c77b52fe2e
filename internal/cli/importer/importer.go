// Package importer builds a backup from Parquet, CSV, TSV or JSON, sorted or not, in bounded memory.
//
// The inputs (list.go) are divided by their formats (read.go), and parsed and sorted in parallel, a chunk at a time
// (lanes.go). Chunks that are in order go straight into data files (output.go). The others are spilled as runs (sort.go),
// and merged with those files (build.go). Several machines can each store a part (part.go), for one to join (join.go).
//
// A failed import deletes what it stored, and one that succeeds deletes what killed ones left (attempt.go).
package importer

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/longshore-db/longshore/backup"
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
	// TempDir holds the runs of input that is not sorted, about its compressed size. They
	// have no name there, so even a killed import leaves nothing behind.
	TempDir string
	// Key, if set, encrypts the backup.
	Key *backup.Key
	// BadRows, if set, is the path or URL of a new file for up to MaxBadRows records that cannot be imported.
	BadRows    string
	MaxBadRows int
	// Recheck, if set, is called once the inputs have been read. Its error fails the import.
	Recheck func(context.Context) error
	// Warn, if set, is told of empty inputs that are skipped, and of unused objects that an import which succeeds could not delete.
	Warn func(error)

	// Tests shrink these to reach several runs and merge passes with little data.
	chunkSize, fanIn int
}

func (o Options) warn(err error) {
	if o.Warn != nil {
		o.Warn(err)
	}
}

// A Result is a new backup, and the number of records that were set aside.
type Result struct {
	*backup.Backup
	BadRows int
}

// Import reads every record of the inputs and stores them as a new backup. A bad line of text
// or a refused duplicate there is a [*jsonl.LineError], and a backup that is already there is
// [backup.ErrExists].
func Import(ctx context.Context, inputs []Input, store Store, o Options) (Result, error) {
	if err := checkAbsent(ctx, store); err != nil {
		return Result{}, err
	}
	a := newAttempt(store, o.Key)
	r, entries, err := a.store(ctx, inputs, o, false)
	if err != nil {
		return Result{}, err
	}
	if len(entries) == 0 {
		if err = errors.New("the input has no records"); len(inputs) == 1 {
			err = fmt.Errorf("%s: %w", inputs[0].Name, err)
		}
		if n := r.bad.count(); n > 0 {
			err = fmt.Errorf("%w but %d bad ones, which are in %s", err, n, o.BadRows)
		}
		return Result{}, a.fail(ctx, err)
	}
	b, err := a.commit(ctx, entries, o)
	return Result{b, r.bad.count()}, err
}

func checkAbsent(ctx context.Context, store Store) error {
	err := backup.CheckAbsent(ctx, store)
	if errors.Is(err, objstore.ErrDenied) {
		return fmt.Errorf("%w; an import must see that no backup is there, so on S3 it needs s3:GetObject and s3:ListBucket as well as s3:PutObject", err)
	}
	return err
}

// store stores the inputs' data files and bad rows. If it fails, it has deleted the data files.
// A repeated attempt is one whose work may have been done before.
func (a *attempt) store(ctx context.Context, inputs []Input, o Options, repeated bool) (r *reader, entries []*entry, err error) {
	if o.FileSize < 0 || o.FileSize > MaxFileSize {
		return nil, nil, fmt.Errorf("the file size must be from 1 to %d bytes", MaxFileSize)
	}
	r = &reader{inputs: slices.Clone(inputs), Options: o}
	if r.bad, err = openBadRows(ctx, o, repeated); err != nil {
		return nil, nil, err
	}
	defer r.bad.close()
	if entries, err = build(ctx, r, a); err == nil {
		err = r.checkFooters(ctx)
	}
	if err == nil && o.Recheck != nil {
		err = o.Recheck(ctx)
	}
	if err == nil {
		err = r.bad.save(ctx)
	}
	if err != nil {
		return nil, nil, a.fail(ctx, err)
	}
	r.nameSkipped()
	return r, entries, nil
}

// commit stores the manifest of entries, which are in order, and then deletes what killed attempts left.
func (a *attempt) commit(ctx context.Context, entries []*entry, o Options) (*backup.Backup, error) {
	b, err := a.writeManifest(ctx, entries)
	if err != nil {
		return nil, a.fail(ctx, err)
	}
	if err := sweepUnfinished(ctx, a.Store, append(a.parts, a.id)); err != nil {
		o.warn(err)
	}
	return b, nil
}

func (a *attempt) writeManifest(ctx context.Context, entries []*entry) (*backup.Backup, error) {
	if err := a.begin(ctx); err != nil {
		return nil, err
	}
	manifest, err := backup.CreateWith(ctx, a, a.id, backup.Options{Key: a.key})
	if err != nil {
		return nil, err
	}
	defer manifest.Abort()
	for _, table := range tablesOf(entries) {
		for ; len(entries) > 0 && entries[0].Table == table.Name; entries = entries[1:] {
			if entries[0].Keys > 0 {
				_ = manifest.AddFile(entries[0].File) // EndTable reports any error again
			}
		}
		if err := manifest.EndTable(table.Name, table.Totals); err != nil {
			return nil, err
		}
	}
	return manifest.Commit(ctx)
}

// tablesOf sums up entries that are in order.
func tablesOf(entries []*entry) (tables []backup.Table) {
	for _, e := range entries {
		if len(tables) == 0 || tables[len(tables)-1].Name != e.Table {
			tables = append(tables, backup.Table{Name: e.Table})
		}
		if t := &tables[len(tables)-1]; e.Keys > 0 {
			t.Add(e.Totals)
			t.Files, t.StoredBytes = t.Files+1, t.StoredBytes+e.Size
		}
	}
	return tables
}
