package manifest

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

const (
	// ParallelProbes is how many files a Round asks for at once.
	ParallelProbes = 64
	// sweepStep is how many tables one call of FindServed tries, and as many urgent ones.
	sweepStep = 256
	// searchTimeout bounds one call of FindServed.
	searchTimeout = 24 * time.Second

	// A file is unserved after failures of this weight in a row, each followed by a success of the control file.
	// A store that fails requests at random, at any rate, gives that verdict less than once in 256 times.
	proofWeight = 8
	attemptGap  = 50 * time.Millisecond

	// A request may be silent for minStall, or for stallRatio times as long as the slowest that has succeeded.
	minStall   = 2 * time.Second
	stallRatio = 3
	maxStall   = 2 * time.Minute
)

// UnservedError is the store's answer for a file that it fails while it serves others.
type UnservedError struct{ error }

func (e UnservedError) Unwrap() error { return e.error }

// Unserved reports whether err is an UnservedError.
func Unserved(err error) bool { return errors.As(err, new(UnservedError)) }

// A Prober finds out which of a manifest's files no location serves. No error says by itself whether it is about the
// file or about the store, so each failure is followed by a request for a control file, which was served before.
//
// A file that is missing or altered at every location counts as served, since a load will find that damage.
// A Prober is safe for concurrent use.
type Prober struct {
	manifest *Manifest

	mu               sync.Mutex
	control          *pb.File                // the last file that was served, if any
	location         int                     // that served it
	slowest          time.Duration           // of the answers that served a file
	unserved         map[backup.Extent]query // by file, the request that showed it
	next, nextUrgent int                     // the tables at which FindServed's sweeps go on
}

// NewProber returns a prober of m's files.
func (m *Manifest) NewProber() *Prober {
	return &Prober{manifest: m, unserved: map[backup.Extent]query{}, next: rand.N(len(m.Tables) + 1)}
}

// A Round is a series of a Prober's requests. Begin it with FindServed. It is safe for concurrent use.
type Round struct {
	*Prober
	stores  []objstore.Store
	roots   []func() error // by store: whether it has the backup's root, read once
	stretch int
	slots   *semaphore.Weighted

	// Requests counts what the round has sent, and Stalls those of them that timed out.
	Requests, Stalls atomic.Int64
}

// Round returns a round that reads from the backup's locations, and waits stretch times as long as usual for a silent request.
func (p *Prober) Round(ctx context.Context, stores []objstore.Store, stretch int) *Round {
	r := &Round{Prober: p, stores: stores, stretch: stretch, slots: semaphore.NewWeighted(ParallelProbes)}
	for _, store := range stores {
		r.roots = append(r.roots, sync.OnceValue(func() error { return p.manifest.checkRoot(ctx, store) }))
	}
	return r
}

// Served asks for n files, and returns how many come before the first that it cannot have, and why. It reads the
// first byte of each, or repeats the request that has shown one unserved. It asks for more files at once as more are
// served, so an early failure costs few requests.
func (r *Round) Served(ctx context.Context, firstFile, n int64) (served int64, _ error) {
	for served < n {
		files, _, err := r.manifest.Files(firstFile+served, min(blockFiles, n-served, served+1))
		if err == nil {
			err = parallel.Ordered(ctx, len(files), ParallelProbes,
				func(ctx context.Context, i int) (_ struct{}, err error) {
					for _, f := range withLists(files[i]) {
						if err == nil {
							err = r.probe(ctx, firstByte(f))
						}
					}
					return struct{}{}, err
				},
				func(int, struct{}) error { served++; return nil })
		}
		if err != nil {
			return served, err
		}
	}
	return served, nil
}

// SlicesServed is [Round.Served] for a table's slices. It asks for one in each segment, and for those that have been unserved.
func (r *Round) SlicesServed(ctx context.Context, table string, start, end []byte) error {
	all, segments := r.manifest.Slices(table, start, end), map[string]bool{}
	parallel.Locked(&r.mu, func() {
		all = slices.DeleteFunc(all, func(s backup.Slice) bool {
			_, unserved := r.unserved[s.Extent]
			asked := segments[s.Name]
			segments[s.Name] = true
			return asked && !unserved
		})
	})
	return parallel.Ordered(ctx, len(all), ParallelProbes,
		func(ctx context.Context, i int) (struct{}, error) {
			return struct{}{}, r.probe(ctx, firstByte(repository.SliceMessage(&all[i]).File))
		},
		func(int, struct{}) error { return nil })
}

// Repeat sends the request that a node reports as failing, for a slice or the file at a position in the backup.
func (r *Round) Repeat(ctx context.Context, position int64, report *pb.UnservedFile) error {
	f := report.Slice
	if f == nil {
		files, _, err := r.manifest.Files(position, 1)
		if err != nil {
			return err
		}
		all := withLists(files[0])
		f = all[min(max(report.List, 0), int64(len(all)-1))]
	}
	if report.WrongHash {
		return r.probe(ctx, query{File: f, to: f.Size, hashed: true})
	}
	return r.probe(ctx, query{File: f, from: report.From, to: report.To})
}

// probe returns nil if a file is served or damaged, an UnservedError if it is unserved, and another error if it cannot tell.
func (r *Round) probe(ctx context.Context, q query) error {
	if err := r.slots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.slots.Release(1)
	needed := proofWeight
	parallel.Locked(&r.mu, func() {
		if earlier, known := r.unserved[repository.ExtentOf(q.File)]; known {
			q, needed = earlier, 1
		}
	})
	err := r.judge(ctx, q, needed)
	r.mu.Lock()
	defer r.mu.Unlock()
	if err == nil {
		delete(r.unserved, repository.ExtentOf(q.File))
	} else if Unserved(err) {
		r.unserved[repository.ExtentOf(q.File)] = q
	}
	return err
}

// judge repeats q until it succeeds, or until failures of the needed weight are shown to be the file's own.
func (r *Round) judge(ctx context.Context, q query, needed int) error {
	var previous failure
	for tries, inconclusive := 0, 0; ; tries++ {
		failed := r.attempt(objstore.Retry(ctx, tries), q)
		switch {
		case failed == nil || failed.wrong() && failed.Error() == previous.Error():
			return nil
		case failed.wrong() && previous == nil: // only a second answer tells whether it is damage
		case r.controlServed(ctx):
			if needed -= failed.weight(); needed <= 0 {
				return UnservedError{failed}
			}
		default:
			inconclusive += failed.weight()
		}
		if previous = failed; inconclusive >= proofWeight || !parallel.Sleep(ctx, attemptGap/2+rand.N(attemptGap)) {
			return failed
		}
	}
}

func (r *Round) controlServed(ctx context.Context) bool {
	var control *pb.File
	parallel.Locked(&r.mu, func() { control = r.control })
	return control != nil && r.attempt(ctx, firstByte(control)) == nil
}

// attempt sends q to each location until one serves it, starting with the last that served a file.
func (r *Round) attempt(ctx context.Context, q query) failure {
	var stall time.Duration
	parallel.Locked(&r.mu, func() { stall = min(max(minStall, stallRatio*r.slowest)*time.Duration(r.stretch), maxStall) })
	return r.attemptWithin(ctx, q, stall)
}

func (r *Round) attemptWithin(ctx context.Context, q query, stall time.Duration) (failed failure) {
	var first int
	parallel.Locked(&r.mu, func() { first = r.location })
	failed = make(failure, len(r.stores))
	for n := range r.stores {
		i := (first + n) % len(r.stores)
		r.Requests.Add(1)
		silence, err := q.send(ctx, repository.AsObject(r.stores[i], q.File, r.manifest.ObjectKey()), stall)
		if err == nil {
			parallel.Locked(&r.mu, func() { r.control, r.location, r.slowest = q.File, i, max(r.slowest, silence) })
			return nil
		}
		if errors.Is(err, errStalled) {
			r.Stalls.Add(1)
		}
		// A wrong answer says nothing about the file if the whole backup is gone.
		if failed[i] = err; isWrong(err) && r.roots[i]() != nil {
			failed[i] = r.roots[i]()
		}
	}
	return failed
}

// Failures collects the errors of many probes that could not tell. A few must not end the others, or they
// would hide the files after them. It is safe for concurrent use.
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

// FindServed looks for a control file, and returns one of the store's errors if it finds none. It tries the last one, and
// then goes on with two sweeps over the tables' first files, through the urgent tables and through all. So
// repeated calls find any table whose first file is served.
func (r *Round) FindServed(ctx context.Context, urgent func(table string) bool) error {
	if r.controlServed(ctx) {
		return nil
	}
	var positions []int64
	parallel.Locked(&r.mu, func() {
		positions = slices.Concat(r.sweep(&r.nextUrgent, urgent), r.sweep(&r.next, func(string) bool { return true }))
	})
	var failures Failures
	search, ctx := parallel.WithContext(ctx)
	search.SetLimit(ParallelProbes)
	for began := time.Now(); len(positions) > 0 && ctx.Err() == nil && time.Since(began) < searchTimeout; positions = positions[1:] {
		position := positions[0]
		search.Go(func() error {
			files, _, err := r.manifest.Files(position, 1)
			if err != nil {
				return err
			}
			failed := r.attemptWithin(ctx, firstByte(files[0]), searchTimeout)
			if failed == nil {
				return errFound
			}
			_ = failures.Add(failed) // any number of files may be unserved
			return nil
		})
	}
	switch err := search.Wait(); {
	case errors.Is(err, errFound):
		return nil
	case err != nil:
		return err
	}
	return failures.First()
}

// sweep returns the first files of the next chosen tables, wrapping round, and moves next past them. The caller holds the lock.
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
