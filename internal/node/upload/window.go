package upload

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/longshore-db/longshore/internal/base/limits"
	"github.com/longshore-db/longshore/internal/base/parallel"
)

const (
	// A copy uploads up to fullUploads full files at once, or smallUploads small ones, while it makes the next.
	fullUploads  = 4
	smallUploads = 24
	// No further upload starts once a copy has this share of the memory in them.
	memoryPerUploadByte = 128
	// Uploads that share a slow link for too long look stalled, so fewer are tried.
	quickUpload, slowUpload = time.Second, 3 * time.Second
)

// A window bounds a copy's uploads, in number and in bytes.
type window struct {
	room int64
	left parallel.Signal // sent when an upload ends
	// entering is held by the one writer that waits for left. All of a copy's writers have the same context.
	entering sync.Mutex

	mu           sync.Mutex
	width, count int
	bytes        int64
}

// newWindow returns a window that begins at the width which an earlier copy reached, if that is not zero.
func newWindow(fileSize int64, width int) *window {
	room := min(fullUploads*fileSize, limits.Memory()/memoryPerUploadByte)
	return &window{room: room, width: cmp.Or(width, 2), left: parallel.NewSignal()}
}

// enter waits until an upload may start. A file of any size may go alone.
func (w *window) enter(ctx context.Context, size int64) error {
	w.entering.Lock()
	defer w.entering.Unlock()
	for !w.admit(size) {
		select {
		case <-w.left:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (w *window) admit(size int64) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.count > 0 && (w.count >= w.width || w.bytes >= w.room) {
		return false
	}
	w.count, w.bytes = w.count+1, w.bytes+size
	return true
}

func (w *window) leave(size int64, took time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case took < quickUpload:
		w.width = min(2*w.width, smallUploads)
	case took > slowUpload:
		w.width = max(1, min(w.width, w.count)/2)
	case w.width < fullUploads: // a large file takes its time on any link
		w.width++
	}
	w.count, w.bytes = w.count-1, w.bytes-size
	w.left.Send()
}
