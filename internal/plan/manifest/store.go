package manifest

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"io/fs"
	"iter"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

const (
	// A listing is split into up to maxListings ranges of names, each of about listingFiles or more.
	maxListings  = 32
	listingFiles = 2000

	parallelReads = 128
	// sampledReads files are read even if the listing shows them whole. That finds a store that lists
	// objects but does not serve them, or does not serve ranges.
	sampledReads = 16

	// The check stops after maxProblems bad files, and names namedProblems of them.
	maxProblems   = 100
	namedProblems = 5
)

var errEnough = errors.New("enough bad files have been found")

// CheckStore fails, naming files, unless the store holds every selected data file at its size and
// serves it, or a mirror does. It does not check the files' contents. The manifest needs a spool.
//
// One listing clears a thousand files, but cannot condemn any: it may be denied, or show an archived
// object that has been thawed. So each file that it does not clear is read, as a restore would read it.
func (m *Manifest) CheckStore(ctx context.Context, url string, options objstore.Options, mirrors ...string) error {
	stores, closeAll := OpenAll(ctx, slices.Concat([]string{url}, mirrors), options)
	defer closeAll()
	listed, err := m.list(ctx, objstore.Retrying(stores[0]))
	if err != nil {
		return err
	}
	sampled := map[string]bool{}
	for _, piece := range m.Sample.Pieces[:min(sampledReads, len(m.Sample.Pieces))] {
		sampled[piece.File] = true
	}

	var mu sync.Mutex
	var problems []string
	reads, live := parallel.WithContext(ctx)
	reads.SetLimit(parallelReads)
	for f, err := range m.allFiles() {
		if err != nil || live.Err() != nil {
			reads.Go(func() error { return err })
			break
		}
		if listed.has(f) && !sampled[f.Name] {
			continue
		}
		reads.Go(func() error {
			problem, err := readFileAnywhere(live, stores, f)
			mu.Lock()
			defer mu.Unlock()
			if problem != "" {
				if problems = append(problems, problem); len(problems) >= maxProblems {
					return errEnough
				}
			}
			return err
		})
	}
	err = reads.Wait()
	if len(problems) == 0 {
		return errors.Join(err, ctx.Err())
	}
	count := units.Count(len(problems))
	if err != nil {
		count = "at least " + count
	}
	slices.Sort(problems)
	return fmt.Errorf("%s of the backup's data files cannot be restored: %s", count, strings.Join(problems[:min(len(problems), namedProblems)], "; "))
}

// readFileAnywhere is readFile for the first store, unless another has nothing wrong with the file.
func readFileAnywhere(ctx context.Context, stores []objstore.Store, f *pb.File) (problem string, err error) {
	for i, store := range stores {
		if found, failed := readFile(ctx, objstore.Retrying(repository.AsObject(store, f, nil)), f); found == "" && failed == nil {
			return "", nil
		} else if i == 0 {
			problem, err = found, failed
		}
	}
	return problem, err
}

// readFile reads a file's last byte, and says what is wrong with the file. An error means that the store did not tell.
func readFile(ctx context.Context, store objstore.RetryingStore, f *pb.File) (problem string, err error) {
	size, err := store.ReadByteAt(ctx, f.Name, f.Size-1)
	switch {
	case errors.Is(err, objstore.ErrOutOfRange):
		return fmt.Sprintf("%s is shorter than the %d bytes that the manifest says", f.Name, f.Size), nil
	case errors.Is(err, fs.ErrNotExist):
		return f.Name + " is missing", nil
	case objstore.Lasting(err):
		return err.Error(), nil
	case err != nil:
		return "", fmt.Errorf("cannot check the backup's data files: %w", err)
	case size != f.Size && size != objstore.UnknownSize:
		return fmt.Sprintf("%s has %d bytes, and the manifest says %d", f.Name, size, f.Size), nil
	}
	return "", nil
}

// allFiles yields the entries of the selected files, their change lists and the slices. An error ends it.
func (m *Manifest) allFiles() iter.Seq2[*pb.File, error] {
	return func(yield func(*pb.File, error) bool) {
		for all := range m.slices.Each {
			for i := range all {
				if !yield(repository.SliceMessage(&all[i]).File, nil) {
					return
				}
			}
		}
		for _, t := range m.Tables {
			for at := int64(0); at < t.Files; at += blockFiles {
				files, _, err := m.Files(t.FirstFile+at, min(blockFiles, t.Files-at))
				if err != nil {
					yield(nil, err)
					return
				}
				for _, f := range files {
					for _, part := range withLists(f) {
						if !yield(part, nil) {
							return
						}
					}
				}
			}
		}
	}
}

// listing is the set of objects that a store lists as ready to read, at 8 bytes each.
type listing struct {
	seed    maphash.Seed
	hashes  []uint64         // sorted
	bundles map[string]int64 // their sizes, which no entry gives
}

func (l *listing) hash(name string, size int64) uint64 {
	return maphash.Comparable(l.seed, objstore.Entry{Name: name, Size: size})
}

func (l *listing) has(f *pb.File) bool {
	if backup.IsBundle(f.Name) {
		return repository.ExtentOf(f).Fits(l.bundles[f.Name])
	}
	_, found := slices.BinarySearch(l.hashes, l.hash(f.Name, f.Size))
	return found
}

// list lists the range of names in which the selected files lie. What the store does not list is left out.
func (m *Manifest) list(ctx context.Context, store objstore.RetryingStore) (*listing, error) {
	l := &listing{seed: maphash.MakeSeed(), bundles: map[string]int64{}}
	var first, last string
	files := 0
	for f, err := range m.allFiles() {
		if err != nil {
			return nil, err
		}
		if files++; files == 1 || f.Name < first {
			first = f.Name
		}
		last = max(last, f.Name)
	}
	if files <= sampledReads {
		return l, nil
	}
	// The sample is in random order, so its first names cut the others into ranges of similar sizes.
	_, cut := utf8.DecodeLastRuneInString(first)
	bounds := []string{first[:len(first)-cut], last}
	for _, piece := range m.Sample.Pieces[:min(files/listingFiles, maxListings-1, len(m.Sample.Pieces))] {
		bounds = append(bounds, piece.File)
	}
	slices.Sort(bounds)
	var mu sync.Mutex
	var ranges parallel.Tasks
	for i := range len(bounds) - 1 {
		ranges.Go(func() {
			// After a failure the rest of the range is read file by file, which reports any lasting cause.
			_ = store.ListRange(ctx, bounds[i], bounds[i+1], func(e objstore.Entry) {
				if !e.Cold {
					mu.Lock()
					defer mu.Unlock()
					l.hashes = append(l.hashes, l.hash(e.Name, e.Size))
					if backup.IsBundle(e.Name) {
						l.bundles[e.Name] = e.Size
					}
				}
			})
		})
	}
	ranges.Wait()
	slices.Sort(l.hashes)
	return l, nil
}
