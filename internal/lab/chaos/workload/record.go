package workload

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/longshore-db/longshore/internal/lab/chaos/history"
)

// A Recorder collects a run's events. It is safe for concurrent use.
type Recorder struct {
	Began time.Time

	mu     sync.Mutex
	events []history.Event
}

// NewRecorder starts a run's clock.
func NewRecorder() *Recorder { return &Recorder{Began: time.Now()} }

// Now returns the time since the run began.
func (r *Recorder) Now() time.Duration { return time.Since(r.Began) }

// Add records an event that returns now. Without a Call, it also began now.
func (r *Recorder) Add(e history.Event) history.Event {
	r.mu.Lock()
	defer r.mu.Unlock()
	if e.Return = r.Now(); e.Call == 0 {
		e.Call = e.Return
	}
	r.events = append(r.events, e)
	return e
}

// Addf records an event that has only a Detail.
func (r *Recorder) Addf(op history.Op, format string, args ...any) {
	r.Add(history.Event{Op: op, Detail: fmt.Sprintf(format, args...)})
}

// Events returns the record so far, in order of return.
func (r *Recorder) Events() []history.Event {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.events)
}

// Save writes events to history.jsonl in a folder.
func Save(dir string, events []history.Event) error {
	var lines bytes.Buffer
	for _, e := range events {
		if err := json.NewEncoder(&lines).Encode(e); err != nil {
			return err
		}
	}
	return os.WriteFile(filepath.Join(dir, "history.jsonl"), lines.Bytes(), 0o600)
}
