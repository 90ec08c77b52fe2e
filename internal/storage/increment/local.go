package increment

import (
	"bytes"
	"context"
	"crypto/sha256"
	"slices"

	"github.com/longshore-db/longshore/backup"
)

// A LocalFile is a data file that can be stored as it is.
type LocalFile struct {
	// File has the size and bounds. If it has totals too, those and its SHA-256 are known to be right.
	backup.File
	// Read fills data with the file. With known totals, it fails unless these are the bytes that they describe.
	Read func(data []byte) error
	// Each visits the pairs in data, of a file with known totals.
	Each func(data []byte, visit func(key, value []byte)) error
}

// copyFile stores a file as it is, unless it finds anything unusual. Reading the pairs then shows whether that is damage.
func (t *table) copyFile(ctx context.Context, local LocalFile) (copied bool, _ error) {
	data := newBuffer(int(local.Size))
	f, sound := t.readLocal(ctx, local, data)
	if !sound {
		t.forgetHashes()
		return false, ctx.Err()
	}
	for block := range slices.Chunk(data, 256<<10) {
		if err := t.Pace(len(block)); err != nil {
			return false, err
		}
	}
	t.Totals.Add(f.Totals)
	return true, t.storeFile(f, data)
}

// readLocal reads a file into data, notes its hashes, and returns its entry.
func (t *table) readLocal(ctx context.Context, local LocalFile, data []byte) (f backup.File, sound bool) {
	if local.Read(data) != nil {
		return f, false
	}
	if local.Keys > 0 {
		t.unlisted = !t.mayListHashes(local.Keys, local.Size)
		// A restore verifies the pairs, but not that their bounds are exact.
		first, last, err := backup.ScanEnds(ctx, bytes.NewReader(data), local.Size)
		sound = err == nil && bytes.Equal(first, local.FirstKey) && bytes.Equal(last, local.LastKey)
		return local.File, sound && (!t.Point || local.Each(data, t.noteHash) == nil)
	}
	if _, columnar := backup.CountRecords(ctx, bytes.NewReader(data), local.Size); !columnar {
		return f, false
	}
	f, err := backup.ScanFile(ctx, bytes.NewReader(data), local.Size, t.noteHash)
	f.Size, f.SHA256 = local.Size, sha256.Sum256(data)
	return f, err == nil && bytes.Equal(f.FirstKey, local.FirstKey) && bytes.Equal(f.LastKey, local.LastKey)
}

// sum returns the totals of the pairs in a range. It reads no file whose totals are known, and gives the pairs that it reads to a digester, unless that is nil.
func (t *table) sum(start, end []byte, files []LocalFile, read *backup.Digester) (totals backup.Totals, _ error) {
	add := func(key, value []byte) error {
		if totals.AddPair(key, value); read != nil {
			read.Add(key, value)
		}
		return nil
	}
	for _, f := range files {
		if f.Keys == 0 {
			continue
		}
		if err := t.Source.Each(start, f.FirstKey, add); err != nil {
			return totals, err
		}
		totals.Add(f.Totals)
		start = after(f.LastKey)
	}
	err := t.Source.Each(start, end, add)
	return totals, err
}
