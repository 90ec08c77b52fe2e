package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"

	"github.com/longshore-db/longshore/internal/base/parallel"
)

const (
	// Extents of a bundle are read together if at most prefetchGap bytes lie between them.
	prefetchGap     = 16 << 10
	parallelFetches = 32
)

// Prefetch reads extents into memory, neighbours in one request, and returns a reader that has them.
// It leaves out those that are missing or wrong, which the reader then judges as usual.
func (r DataReader) Prefetch(ctx context.Context, extents []Extent) (DataReader, error) {
	wanted := slices.DeleteFunc(slices.Clone(extents), func(e Extent) bool { return r.prefetched[e] != nil })
	if len(wanted) == 0 {
		return r, nil
	}
	slices.SortFunc(wanted, func(a, b Extent) int { return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Offset, b.Offset)) })
	var mu sync.Mutex
	fetched := map[Extent][]byte{}
	maps.Copy(fetched, r.prefetched)
	reads, reading := parallel.WithContext(ctx)
	reads.SetLimit(parallelFetches)
	for len(wanted) > 0 {
		whole, n := Extent{Name: wanted[0].Name, Offset: wanted[0].Offset}, 0
		for ; n < len(wanted) && wanted[n].Name == whole.Name && wanted[n].Offset <= whole.Offset+whole.Size+prefetchGap; n++ {
			whole.Size = max(whole.Size, wanted[n].Offset+wanted[n].Size-whole.Offset)
		}
		parts := wanted[:n]
		wanted = wanted[n:]
		reads.Go(func() error {
			data, err := readObject(reading, extentSource{r.Source, whole}, whole.Name, whole.Size, whole.Size)
			if err != nil && !errors.Is(err, fs.ErrNotExist) {
				return fmt.Errorf("read data file %s: %w", whole.Name, err)
			}
			r.Key.Apply(whole.Name, whole.Offset, data)
			mu.Lock()
			defer mu.Unlock()
			for _, e := range parts {
				if from := e.Offset - whole.Offset; from+e.Size <= int64(len(data)) && sha256.Sum256(data[from:][:e.Size]) == e.SHA256 {
					fetched[e] = slices.Clone(data[from:][:e.Size])
				}
			}
			return nil
		})
	}
	err := reads.Wait()
	r.prefetched = fetched
	if err == nil && len(r.mirrors) > 0 {
		var rest DataReader
		rest, err = r.nextMirror().Prefetch(ctx, extents)
		r.prefetched = rest.prefetched
	}
	return r, err
}
