package gen

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"runtime"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/parallel"
)

// A Mode says how much of a dataset [Dataset.Write] makes and stores.
type Mode int

const (
	// Whole stores the manifest and the data files, or for a thin dataset the recipe for them.
	Whole Mode = iota
	// ManifestOnly makes no files. The manifest is valid and can be planned, but its
	// sizes are estimates and its digests and checksums match no data.
	ManifestOnly
)

const (
	maxWriters   = 128
	writeBudget  = 1 << 30 // bytes of files held in memory at once
	maxWholeFile = 2 << 30
	cheapBatch   = 1024 // for entries that are too cheap to make one goroutine apiece
)

// Write stores the dataset as a backup, making its files in parallel. It returns
// [backup.ErrExists] rather than overwrite one. progress, if not nil, receives
// each file's size as the file is done.
func (d *Dataset) Write(ctx context.Context, store backup.Store, mode Mode, progress func(size int64)) (*backup.Backup, error) {
	if mode == ManifestOnly {
		invent := func(_ context.Context, n int64) (backup.File, error) { return d.inventFile(n), nil }
		return d.write(ctx, store, maker{backup.NewID(), cheapBatch, maxWriters, invent}, progress) // its pages differ from the true ones
	}
	writers, err := d.writers()
	if err != nil {
		return nil, err
	}
	if d.Thin {
		digest := func(_ context.Context, n int64) (backup.File, error) { return d.WriteFile(io.Discard, n) }
		return d.writeOnRequest(ctx, store, maker{d.id, 1, 2 * runtime.GOMAXPROCS(0), digest}, progress)
	}
	whole := func(ctx context.Context, n int64) (backup.File, error) { return d.storeFile(ctx, store, n) }
	return d.write(ctx, store, maker{d.id, 1, writers, whole}, progress)
}

// A maker makes the files of one attempt at a backup: each of its writers, a batch at a time.
type maker struct {
	id      string
	batch   int64
	writers int
	file    func(ctx context.Context, n int64) (backup.File, error)
}

// writers returns how many files may be made at once.
func (d *Dataset) writers() (int, error) {
	largest := d.largestFile()
	if largest > maxWholeFile {
		return 0, fmt.Errorf("the largest file would have %d bytes, and the limit is 2 GiB; ask for more files", largest)
	}
	return int(min(max(writeBudget/largest, 1), maxWriters)), nil
}

func (d *Dataset) write(ctx context.Context, store backup.Store, m maker, progress func(size int64)) (*backup.Backup, error) {
	manifest, err := backup.Create(ctx, store, m.id)
	if err != nil {
		return nil, err
	}
	defer manifest.Abort()

	var (
		table  int
		totals backup.Totals
		added  int64
	)
	// endTables ends the tables, empty ones included, that have all their files.
	endTables := func() error {
		for ; table < d.Tables && d.firstFile[table+1] == added; table++ {
			if err := manifest.EndTable(d.TableName(table), totals); err != nil {
				return err
			}
			totals = backup.Totals{}
		}
		return nil
	}
	produce := func(ctx context.Context, i int) ([]backup.File, error) {
		return m.files(ctx, int64(i)*m.batch, min(int64(i+1)*m.batch, d.Files))
	}
	err = parallel.Ordered(ctx, int((d.Files+m.batch-1)/m.batch), m.writers, produce, func(_ int, files []backup.File) error {
		for _, f := range files {
			if err := endTables(); err != nil {
				return err
			}
			if err := manifest.AddFile(f); err != nil {
				return err
			}
			totals.Add(f.Totals)
			added++
			if progress != nil {
				progress(f.Size)
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	if err := endTables(); err != nil {
		return nil, err
	}
	return manifest.Commit(ctx)
}

// files makes the files numbered from start to end-1.
func (m maker) files(ctx context.Context, start, end int64) (files []backup.File, err error) {
	files = make([]backup.File, end-start)
	for i := 0; i < len(files) && err == nil; i++ {
		files[i], err = m.file(ctx, start+int64(i))
	}
	return files, err
}

func (d *Dataset) storeFile(ctx context.Context, sink backup.Sink, n int64) (backup.File, error) {
	data := bytes.NewBuffer(make([]byte, 0, d.estimateSize(n)*103/100+1024))
	f, err := d.WriteFile(data, n)
	if err != nil {
		return backup.File{}, err
	}
	if err := sink.Put(ctx, f.Name, bytes.NewReader(data.Bytes())); err != nil {
		return backup.File{}, fmt.Errorf("store %s: %w", f.Name, err)
	}
	return f, nil
}

// inventFile returns an entry like the true one, as hard to compress and parse.
func (d *Dataset) inventFile(n int64) backup.File {
	_, start, end := d.locate(n)
	name, pairs := d.FileName(n), uint64(end-start)
	return backup.File{
		Name:     name,
		Size:     d.estimateSize(n),
		SHA256:   sha256.Sum256([]byte(name)),
		FirstKey: appendKey(nil, start),
		LastKey:  appendKey(nil, end-1),
		Totals:   backup.Totals{Keys: pairs, Bytes: pairs * uint64(d.kind.pairBytes), Checksum: mix(d.Seed + uint64(n))},
	}
}

func (d *Dataset) estimateSize(n int64) int64 {
	return int64(d.sizes.size(float64(d.firstPair[n+1] - d.firstPair[n])))
}

func (d *Dataset) largestFile() int64 {
	largest := int64(1)
	for n := range d.Files {
		largest = max(largest, d.estimateSize(n))
	}
	return largest
}
