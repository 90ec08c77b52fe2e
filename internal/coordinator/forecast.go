package coordinator

import (
	"bytes"
	"context"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/coordinator/restore"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/transport/directory"
)

// A forecast takes a look at every unpublished shard, so it is made only when a client asks, and on a snapshot without
// the lock. It is then used for forecastLife, or for forecastRest times as long as it took to make.
const (
	forecastLife = 250 * time.Millisecond
	forecastRest = 30
	// forecastWait is how long a look-up waits for a new forecast before it answers from the last.
	forecastWait = 50 * time.Millisecond
)

// forecastCache holds when the unpublished shards of all running jobs are expected to open.
type forecastCache struct {
	mu       sync.Mutex
	openings []restore.Opening // in key order; replaced, never changed
	expires  time.Time
	making   chan struct{} // closed when the one under way is done; nil if none is
}

func (f *forecastCache) latest() []restore.Opening {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.openings
}

// renewForecast replaces a forecast that has expired, and waits for that until ctx ends. The caller does not hold the lock.
func (l *leader) renewForecast(ctx context.Context) (renewed bool) {
	f := &l.forecasts
	var making chan struct{}
	parallel.Locked(&f.mu, func() {
		if f.making == nil && time.Now().After(f.expires) {
			f.making = make(chan struct{})
			l.detach(l.makeForecast)
		}
		making = f.making
	})
	if making == nil {
		return false
	}
	select {
	case <-making:
		return true
	case <-ctx.Done():
		return false
	}
}

func (l *leader) makeForecast() {
	var forecasts []*restore.Forecast
	l.change(func() {
		if l.ctx.Err() == nil {
			for _, job := range l.view.Running() {
				if forecast := restore.NewForecast(l.view, job); forecast != nil {
					forecasts = append(forecasts, forecast)
				}
			}
		}
	})
	began := time.Now()
	var openings []restore.Opening
	for _, forecast := range forecasts {
		openings = append(openings, forecast.Openings()...)
	}
	slices.SortFunc(openings, func(a, b restore.Opening) int { return bytes.Compare(a.Span.Start, b.Span.Start) })

	f := &l.forecasts
	f.mu.Lock()
	defer f.mu.Unlock()
	close(f.making)
	f.openings, f.making, f.expires = openings, nil, time.Now().Add(max(forecastLife, forecastRest*time.Since(began)))
}

// beingRestored returns the error for a table that its job has yet to open. The caller holds the lock.
func (l *leader) beingRestored(t *pb.TableRecord) error {
	var seconds float64
	openings, span := l.forecasts.latest(), keys.TableSpan(t.Id)
	// All its shards open together, so the first will do.
	i := sort.Search(len(openings), func(i int) bool { return bytes.Compare(openings[i].Span.End, span.Start) > 0 })
	if i < len(openings) && openings[i].Span.Overlaps(span) && t.State == pb.TableRecord_RESTORING && !t.Deferred && t.Standby == 0 {
		seconds = directory.SecondsLeft(time.Until(openings[i].At))
	}
	return directory.BeingRestored(t.Id, t.Name, l.view.Job(t.HiddenBy()).Id, seconds)
}
