package gen_test

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/backup/backuptest"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/lab/gen"
)

// A written dataset, read back through its manifest.
type written struct {
	*gen.Dataset
	store   *backuptest.Memory
	summary backup.Summary
	tables  []backup.Table
	files   []backup.File
}

func write(t *testing.T, c gen.Config, mode gen.Mode) written {
	t.Helper()
	d, err := gen.New(c)
	if err != nil {
		t.Fatal(err)
	}
	w := written{Dataset: d, store: new(backuptest.Memory)}
	if _, err := d.Write(t.Context(), w.store, mode, nil); err != nil {
		t.Fatal(err)
	}
	b, err := backup.Open(t.Context(), w.store)
	if err != nil {
		t.Fatal(err)
	}
	w.summary = b.Summary
	if w.tables, err = b.Tables(t.Context(), backup.Selection{}); err != nil {
		t.Fatal(err)
	}
	err = b.Files(t.Context(), w.tables, func(_ int, f backup.File) error {
		w.files = append(w.files, f)
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	if len(w.tables) != c.Tables || int64(len(w.files)) != c.Files {
		t.Fatalf("got %d tables and %d files from %+v", len(w.tables), len(w.files), c)
	}
	return w
}

func near(t *testing.T, what string, got, want, tolerance float64) {
	t.Helper()
	if math.Abs(got-want) > tolerance*want {
		t.Errorf("%s is %.4g, want %.4g within %.0f%%", what, got, want, 100*tolerance)
	}
}

func TestStoredBytesMeetTheRequest(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, c := range []gen.Config{
		{Tables: 1, Files: 1, Bytes: 1e6},
		{Tables: 3, Files: 10, Bytes: 1e6},
		{Tables: 20, Files: 120, Bytes: 20e6},
		{Tables: 640, Files: 2000, Bytes: 10e6},
		{Tables: 500, Files: 1000, Bytes: 1.5e6},
		{Tables: 50, Files: 20, Bytes: 1e6},
		gen.TinyTables(500, 1),
		gen.FixedFiles(3, 8e6, 1e6, 1),
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			near(t, "the stored size", float64(write(t, c, gen.Whole).summary.StoredBytes), float64(c.Bytes), 0.03)
		})
	}
}

func TestCountsAreExactEvenWithTooFewBytes(t *testing.T) {
	for _, c := range []gen.Config{{Tables: 4}, {Tables: 7, Files: 7}, {Tables: 5, Files: 300, Bytes: 10}} {
		w := write(t, c, gen.Whole)
		near(t, "the stored size", float64(w.summary.StoredBytes), float64(w.MinBytes()), 0.1)
	}
}

func TestHeavyTail(t *testing.T) {
	w := write(t, gen.Config{Tables: 2000, Files: 12000, Bytes: 2e9, Seed: 3}, gen.ManifestOnly)
	slices.SortFunc(w.tables, func(a, b backup.Table) int { return cmp.Compare(b.StoredBytes, a.StoredBytes) })
	var top int64
	for _, table := range w.tables[:20] {
		top += table.StoredBytes
	}
	largest := w.tables[0]
	near(t, "the share of the largest 1%", float64(top)/2e9, 0.90, 0.01)
	near(t, "the share of the largest table", float64(largest.StoredBytes)/2e9, 0.25, 0.01)
	files := w.files[largest.FirstFile:][:largest.Files]
	bySize := func(a, b backup.File) int { return cmp.Compare(a.Size, b.Size) }
	near(t, "the spread of file sizes", float64(slices.MaxFunc(files, bySize).Size)/float64(slices.MinFunc(files, bySize).Size), 10, 0.05)
}

func TestFixedFilesHaveOneSizeAndCompressByHalf(t *testing.T) {
	for _, f := range write(t, gen.FixedFiles(3, 10e6, 1e6, 2), gen.Whole).files {
		near(t, "a file's size", float64(f.Size), 1e6, 0.03)
		near(t, "a file's compression", float64(f.Bytes)/float64(f.Size), 2, 0.05)
	}
}

func TestSeedGivesThePairsAndFilesAgain(t *testing.T) {
	c := gen.Config{Tables: 30, Files: 100, Bytes: 2e6, Seed: 7}
	w := write(t, c, gen.Whole)
	again := write(t, c, gen.Whole)
	stored := w.store.Objects()
	if !bytes.Equal(stored[backup.RootName], again.store.Objects()[backup.RootName]) {
		t.Error("the same seed gave another manifest")
	}
	for _, table := range w.tables {
		index, ok := again.TableIndex(table.Name)
		var streamed, picked backup.Totals
		for key, value := range again.Pairs(index) {
			streamed.AddPair(key, value)
		}
		for i := range again.Keys(index) {
			picked.AddPair(again.Pair(index, i))
		}
		if !ok || streamed != table.Totals || picked != table.Totals {
			t.Errorf("%s: made %v and %v, want %v", table.Name, streamed, picked, table.Totals)
		}
	}
	for n, f := range w.files {
		var data bytes.Buffer
		if _, err := again.WriteFile(&data, int64(n)); err != nil || !bytes.Equal(data.Bytes(), stored[f.Name]) {
			t.Errorf("%s was not made again: %v", f.Name, err)
		}
	}
	c.Seed++
	other := write(t, c, gen.Whole)
	if other.summary.Checksum == w.summary.Checksum {
		t.Error("another seed gave the same data")
	}
	if _, err := other.Write(t.Context(), w.store, gen.Whole, nil); !errors.Is(err, backup.ErrExists) {
		t.Errorf("writing over a backup: %v", err)
	}
}
