package objstore

import (
	"sync"
	"sync/atomic"
	"time"
)

// maxUploadTimeout bounds the wait for an upload that a store has lost.
const maxUploadTimeout = 10 * time.Minute

// An UploadTimeout is how long uploads over one link may be silent, where that is longer than usual.
//
// Bytes in a socket's or a proxy's buffers show no progress, so no fixed time tells a slow link from a dead one.
// Like TCP's retransmission timeout, this one doubles when it runs out, and otherwise follows what was measured.
// The zero value is ready for concurrent use.
type UploadTimeout struct {
	mu      sync.Mutex
	timeout time.Duration

	stored atomic.Int64 // uploads that have succeeded
}

// Get returns the timeout, which is zero before the first upload has ended.
func (t *UploadTimeout) Get() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	return min(t.timeout, maxUploadTimeout)
}

// stalled notes that an upload was given up after that much silence.
func (t *UploadTimeout) stalled(silence time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.timeout = max(t.timeout, 2*silence)
}

// succeeded notes the longest silence of an upload that was stored. The timeout falls gradually, since
// a small object is quick on any link.
func (t *UploadTimeout) succeeded(silence time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.stored.Add(1)
	t.timeout = max(t.timeout-t.timeout/8, 3*silence)
}
