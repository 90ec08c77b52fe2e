package load

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/longshore-db/longshore/internal/pace"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

// A job's backup may be at several locations. Each request goes to the one that has failed its file least,
// and to the earliest among equals. But damage must not pass unreported, so a file stays with a location
// that answers wrongly until one such file has been judged there, as it would be with no other location.
const (
	// A wrong answer counts as flawPenalty failures, since it is less likely to pass.
	flawPenalty = 4
	// A location that has failed downFailures requests in a row counts as having failed every file downPenalty
	// times more. One request in every downRetry ignores that, to notice when it is back.
	downFailures = 6
	downPenalty  = 2
	downRetry    = 5 * time.Second
)

// location is one place that holds a copy of a job's backup.
type location struct {
	url   string
	store lazyStore
	root  rootCheck

	failures int // of requests for any file, since one was last checked
	lastSent time.Time
	// judged says that a file has been proven damaged here, or that the peers have failed to confirm one. damaged is the former.
	judged, damaged bool
}

// history is how one location has failed one file.
type history struct {
	at *location

	failures  int // weighted by flawPenalty, since bytes last came from here
	badCopies int // complete, with the wrong hash
	// retries is for objstore.Retry: badCopies, and the failures since bytes last came. Throttling needs no new connection.
	retries int
	// Since the location last accepted a request: those that it did not, and those of them that it throttled.
	unaccepted, throttled int

	// The wrong answers: to single requests, and for the whole file's hash.
	refusals, hashes evidence
	rechecked        bool // a peer has confirmed the damage, or none has to
	damage           flaw // proven by the last failure
	unexplained      bool // the last failure was no step towards such a proof
}

// flaws returns the length of the run of equal wrong answers.
func (h *history) flaws() int { return max(h.refusals.count, h.hashes.count) }

// damagedURLs returns the locations at which a file has been proven damaged, if the job has several.
func (j *job) damagedURLs() (urls []string) {
	for _, at := range j.locations {
		if at.damaged && len(j.locations) > 1 {
			urls = append(urls, at.url)
		}
	}
	return urls
}

// setLocations puts the job's locations in the order of urls, which has all of them. A change gives
// the job a fresh start, since what it knows of the store is about the old ones.
func (j *job) setLocations(urls []string) {
	locations := make([]*location, len(urls))
	for i, url := range urls {
		if locations[i] = j.location(url); locations[i] == nil {
			locations[i] = &location{url: url, root: rootCheck{running: make(slots, 1)}}
		}
	}
	if !slices.Equal(locations, j.locations) {
		j.locations, j.failures, j.throttle = locations, storeFailures{}, pace.Throttle{}
		j.corruption = corruption{}
	}
}

// location returns the job's location with the given URL, or nil.
func (j *job) location(url string) *location {
	if i := slices.IndexFunc(j.locations, func(at *location) bool { return at.url == url }); i >= 0 {
		return j.locations[i]
	}
	return nil
}

// judges reports whether the download's peers are asked about damage. Those of a sealed shard are not, as its first pass has read the same files.
func (d *download) judges() bool { return d.replica.shard.GetState() == pb.Shard_LOADING }

// locate returns where to send the next request for f.
func (d *download) locate(f *file, now time.Time) *location {
	for _, h := range f.histories {
		if d.judges() && !h.at.judged && !h.unexplained && h.flaws() > 0 {
			return h.at
		}
	}
	penalty := func(at *location) (n int) {
		if at.failures >= downFailures && now.Sub(at.lastSent) < downRetry {
			n = downPenalty
		}
		if h := f.historyAt(at); h != nil {
			n += h.failures + flawPenalty*h.badCopies
		}
		return n
	}
	return slices.MinFunc(d.job.locations, func(a, b *location) int { return penalty(a) - penalty(b) })
}

// historyAt returns how a location has failed f, or nil if it never has.
func (f *file) historyAt(at *location) *history {
	if i := slices.IndexFunc(f.histories, func(h *history) bool { return h.at == at }); i >= 0 {
		return f.histories[i]
	}
	return nil
}

// failedAt is historyAt for a location that has just failed f. It never returns nil.
func (f *file) failedAt(at *location) *history {
	h := f.historyAt(at)
	if h == nil {
		h = &history{at: at}
		f.histories = append(f.histories, h)
	}
	return h
}

// lazyStore opens a location's store on first use, and again if that failed.
type lazyStore struct {
	mu    sync.Mutex
	store objstore.Store
}

func (l *Loader) openStore(at *location) (objstore.Store, error) {
	s := &at.store
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.store == nil {
		store, err := l.open(context.WithoutCancel(l.ctx), at.url, objstore.Options{Dial: l.Dial})
		if err != nil {
			return nil, err
		}
		s.store = store
	}
	return s.store, nil
}

// closeStores closes the idle connections of a job that has ended.
func (j *job) closeStores() {
	for _, at := range j.locations {
		at.store.close()
	}
}

func (s *lazyStore) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.store != nil {
		_ = s.store.Close() // only idle connections
	}
}
