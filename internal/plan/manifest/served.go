package manifest

import (
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

const (
	// ParallelProbes is how many requests a Prober has in flight.
	ParallelProbes = 64
	// sweepStep is how many tables one call of ServesSome tries, and as many urgent ones.
	sweepStep = 256
)

// A Prober finds out which of a manifest's files a store serves, by reading a byte of each.
// A file that the store calls missing or empty counts as served, since a load will find that damage.
type Prober struct {
	manifest *Manifest
	requests *semaphore.Weighted

	lastServed       []int64 // the file that ServesSome last found, if any
	next, nextUrgent int     // the tables at which its sweeps go on
}

// NewProber returns a prober of m's files.
func (m *Manifest) NewProber() *Prober {
	return &Prober{manifest: m, requests: semaphore.NewWeighted(ParallelProbes), next: rand.N(len(m.Tables) + 1)}
}

// Served asks the store for n files, and returns how many come before the first that it cannot have, and why.
// It asks for more at once as more are served, so an early refusal costs few requests. It is safe for concurrent use.
func (p *Prober) Served(ctx context.Context, store objstore.PatientStore, firstFile, n int64) (served int64, _ error) {
	for served < n {
		files, _, err := p.manifest.Files(firstFile+served, min(blockFiles, n-served, served+1))
		if err == nil {
			err = parallel.Ordered(ctx, len(files), ParallelProbes,
				func(ctx context.Context, i int) (struct{}, error) {
					return struct{}{}, p.probe(ctx, store, files[i].Name)
				},
				func(int, struct{}) error { served++; return nil })
		}
		if err != nil {
			return served, err
		}
	}
	return served, nil
}

func (p *Prober) probe(ctx context.Context, store objstore.PatientStore, name string) error {
	if err := p.requests.Acquire(ctx, 1); err != nil {
		return err
	}
	defer p.requests.Release(1)
	_, err := store.ReadByteAt(ctx, name, 0)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, objstore.ErrOutOfRange) {
		return nil
	}
	return err
}

// Failures collects the errors of many probes. A few must not end the others, or one file that the store always
// fails would hide all those after it. It is safe for concurrent use.
type Failures struct {
	count atomic.Int64
	first atomic.Pointer[error]
}

// Add notes err, if it is not nil. It returns err once ParallelProbes have failed, which shows that the store is down.
func (f *Failures) Add(err error) error {
	if err == nil {
		return nil
	}
	if f.first.CompareAndSwap(nil, &err); f.count.Add(1) < ParallelProbes {
		return nil
	}
	return err
}

// First returns the first error that was added, or nil.
func (f *Failures) First() error {
	if first := f.first.Load(); first != nil {
		return *first
	}
	return nil
}

// errFound ends a search.
var errFound = errors.New("found a file that is served")

// ServesSome reports whether it has found a table whose first file the store serves. Each call tries the last one
// found, and then goes on with two sweeps, through the urgent tables and through all. So repeated calls find any
// such table. One goroutine may call it at a time.
func (p *Prober) ServesSome(ctx context.Context, store objstore.PatientStore, urgent func(table string) bool) bool {
	var failures Failures
	search := func(files []int64) error {
		return parallel.Ordered(ctx, len(files), ParallelProbes,
			func(ctx context.Context, i int) (served bool, _ error) {
				_, err := p.Served(ctx, store, files[i], 1)
				if objstore.Refused(err) {
					return false, nil
				}
				return err == nil, failures.Add(err)
			},
			func(i int, served bool) error {
				if !served {
					return nil
				}
				p.lastServed = []int64{files[i]}
				return errFound
			})
	}
	err := search(p.lastServed)
	if err == nil {
		err = search(slices.Concat(p.sweep(&p.nextUrgent, urgent), p.sweep(&p.next, func(string) bool { return true })))
	}
	return errors.Is(err, errFound)
}

// sweep returns the first files of the next chosen tables, wrapping round, and moves next past them.
func (p *Prober) sweep(next *int, chosen func(table string) bool) (files []int64) {
	tables := p.manifest.Tables
	for seen := 0; seen < len(tables) && len(files) < sweepStep; seen++ {
		if t := tables[*next%len(tables)]; t.Files > 0 && chosen(t.Name) {
			files = append(files, t.FirstFile)
		}
		*next++
	}
	return files
}
