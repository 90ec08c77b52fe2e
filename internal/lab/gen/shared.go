package gen

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/parallel"
)

// level cuts the tables that are above limit down to it, and shares what they lose among the others
// in proportion. bytes is descending, and its mean is at most limit.
func level(bytes []float64, limit float64) {
	var rest float64
	for _, b := range bytes {
		rest += b
	}
	left := rest
	for rank, b := range bytes {
		bytes[rank] = min(limit, left*b/rest)
		left -= bytes[rank]
		rest -= b
	}
}

// sharedFiles returns the pairs in the nth file of every table, given each table's number of files.
func (d *Dataset) sharedFiles(random *rand.Rand, files []int64) []int64 {
	if len(files) == 0 {
		return nil
	}
	weights := make([]float64, slices.Max(files))
	for i := range weights {
		weights[i] = d.fileWeight(random)
	}
	var sum float64
	for _, count := range files {
		for _, weight := range weights[:count] {
			sum += weight
		}
	}
	pairs := make([]int64, len(weights))
	for i, weight := range weights {
		pairs[i] = d.pairsFor(random, d.totalBytes()*weight/sum)
	}
	return pairs
}

// WriteLinked stores the same backup as [Dataset.Write] does, for a dataset with Distinct. It makes
// only the longest table's files, and the others are hard links to them. dir is the store's folder.
func (d *Dataset) WriteLinked(ctx context.Context, store backup.Store, dir string, progress func(size int64)) (*backup.Backup, error) {
	if d.Distinct == 0 {
		return nil, errors.New("the tables share no data")
	}
	writers, err := d.writers()
	if err := cmp.Or(err, backup.CheckAbsent(ctx, store)); err != nil {
		return nil, err
	}
	var first, count int64 // the longest table's files
	for t := range d.Tables {
		if n := d.firstFile[t+1] - d.firstFile[t]; n > count {
			first, count = d.firstFile[t], n
		}
	}
	var originals []backup.File
	err = parallel.Ordered(ctx, int(count), writers,
		func(ctx context.Context, i int) (backup.File, error) { return d.storeFile(ctx, store, first+int64(i)) },
		func(_ int, f backup.File) error { originals = append(originals, f); return nil })
	if err != nil {
		return nil, err
	}
	link := func(_ context.Context, n int64) (backup.File, error) {
		t, _, _ := d.locate(n)
		f := originals[n-d.firstFile[t]]
		from, to := filepath.Join(dir, f.Name), filepath.Join(dir, d.FileName(n))
		f.Name = d.FileName(n)
		if err := os.MkdirAll(filepath.Dir(to), 0o777); err != nil {
			return f, err
		}
		// What has the name already, an original or an earlier attempt's link, has the same bytes.
		if err := os.Link(from, to); !errors.Is(err, fs.ErrExist) {
			return f, err
		}
		return f, nil
	}
	return d.write(ctx, store, maker{d.id, cheapBatch, writers, link}, progress)
}
