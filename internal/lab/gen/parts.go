package gen

import (
	"bytes"
	"context"
	"encoding/gob"
	"fmt"
	"io"
	"runtime"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/parallel"
)

// The digests of a thin backup of 36 TB take 12 core-hours, so machines can share them. Of count parts, part index has
// every file whose number leaves that remainder. Its name has the dataset's id, so parts of different datasets never mix.

func (d *Dataset) partName(index, count int64) string {
	return fmt.Sprintf("parts/%s/%d-of-%d", d.id, index+1, count)
}

// WritePart stores the manifest's entries for one part of a thin dataset. Repeating it is harmless.
func (d *Dataset) WritePart(ctx context.Context, store backup.Sink, index, count int64) error {
	var entries []backup.File
	digest := func(_ context.Context, i int) (backup.File, error) {
		return d.WriteFile(io.Discard, index+int64(i)*count)
	}
	err := parallel.Ordered(ctx, int((d.Files-index+count-1)/count), 2*runtime.GOMAXPROCS(0), digest, func(_ int, f backup.File) error {
		entries = append(entries, f)
		return nil
	})
	if err != nil {
		return err
	}
	var part bytes.Buffer
	if err := gob.NewEncoder(&part).Encode(entries); err != nil {
		return err
	}
	return store.Put(ctx, d.partName(index, count), bytes.NewReader(part.Bytes()))
}

// JoinParts stores a thin dataset as [Dataset.Write] does, from the count parts that are in the store.
func (d *Dataset) JoinParts(ctx context.Context, store backup.Store, count int64) (*backup.Backup, error) {
	var parts [][]backup.File
	for index := range count {
		entries, err := d.readPart(ctx, store, index, count)
		if err != nil {
			return nil, fmt.Errorf("part %d/%d, made with the same flags: %w", index+1, count, err)
		}
		parts = append(parts, entries)
	}
	entry := func(_ context.Context, n int64) (backup.File, error) { return parts[n%count][n/count], nil }
	return d.writeOnRequest(ctx, store, maker{d.id, cheapBatch, 1, entry}, nil)
}

func (d *Dataset) readPart(ctx context.Context, store backup.Source, index, count int64) (entries []backup.File, err error) {
	part, err := store.Get(ctx, d.partName(index, count))
	if err != nil {
		return nil, err
	}
	defer part.Close()
	err = gob.NewDecoder(part).Decode(&entries)
	return entries, err
}
