package coordinator

import (
	"maps"
	"sync"
	"time"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/coordinator/restore"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/transport/directory"
)

// A forecast takes a look at every unpublished shard, so it is made only when a client asks. It is
// then used for forecastLife, or for forecastRest times as long as it took to make.
const (
	forecastLife = 250 * time.Millisecond
	forecastRest = 30
)

// forecastCache holds when the unpublished shards of all running jobs are expected to open.
type forecastCache struct {
	mu       sync.Mutex
	openings map[uint64]restore.Opening // by shard; replaced, never changed
	expires  time.Time
}

// forecast returns the shards' expected openings, which the caller may keep. The caller holds the lock.
func (l *leader) forecast() map[uint64]restore.Opening {
	f := &l.forecasts
	f.mu.Lock()
	defer f.mu.Unlock()
	if began := time.Now(); began.After(f.expires) {
		f.openings = map[uint64]restore.Opening{}
		for _, job := range l.view.Running() {
			maps.Copy(f.openings, restore.Forecast(l.view, job))
		}
		f.expires = time.Now().Add(max(forecastLife, forecastRest*time.Since(began)))
	}
	return f.openings
}

// beingRestored returns the error for a table that its job has yet to open. The caller holds the lock.
func (l *leader) beingRestored(t *pb.TableRecord) error {
	var seconds float64
	for s := range l.view.ShardsIn(keys.TableSpan(t.Id)) {
		if opening, known := l.forecast()[s.Id]; known && t.State == pb.TableRecord_RESTORING && !t.Deferred {
			seconds = directory.SecondsLeft(time.Until(opening.At))
		}
		break // all its shards open together
	}
	return directory.BeingRestored(t.Id, t.Name, l.view.Job(t.Job).Id, seconds)
}
