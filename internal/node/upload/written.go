package upload

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
)

const (
	// A log that passes maxLogged entries forgets its older half.
	maxLogged = 1 << 17
	// maxListedBytes bounds one answer.
	maxListedBytes = 3 << 20
)

// A WriteLog lists the spans of keys that one run of a node has changed. A standing backup leaves a shard out only
// if the logs of all its members say that it has not been written.
//
// It never answers from ignorance: a position from another run, or one that it has forgotten, gets an answer that is not
// complete. And reading it removes nothing, so a cut that fails loses nothing. The zero value is ready for use.
type WriteLog struct {
	// period rises with each call of Written. A span is listed once in each period in which it is written.
	period atomic.Uint64

	mu        sync.Mutex
	id        uint64
	forgotten uint64
	entries   []*note
}

// Noted is what a WriteLog has last noted for one replica.
type Noted struct{ last atomic.Pointer[note] }

type note struct {
	span   *keys.Span
	period uint64
}

// Note must be called before a replica writes any pair in span, which must never change. A snapshot needs no note,
// since each write in it is in the log of the member that first applied it.
func (l *WriteLog) Note(noted *Noted, span *keys.Span) {
	if last := noted.last.Load(); last == nil || last.span != span || last.period != l.period.Load() {
		noted.last.Store(l.add(&note{span: span}))
	}
}

func (l *WriteLog) add(n *note) *note {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.entries) == maxLogged {
		l.entries, l.forgotten = slices.Delete(l.entries, 0, maxLogged/2), l.forgotten+maxLogged/2
	}
	n.period = l.period.Load()
	l.entries = append(l.entries, n)
	return n
}

// from returns the entries from a position on, or false if it does not know them. The caller holds the lock.
func (l *WriteLog) from(p *pb.WritePosition) ([]*note, bool) {
	if p.GetLog() == 0 || p.Log != l.id || p.Entries < l.forgotten || p.Entries-l.forgotten > uint64(len(l.entries)) {
		return nil, false
	}
	return l.entries[p.Entries-l.forgotten:], true
}

// since lists the spans that were noted from a position on. If it begins a period, every later write is noted
// after the position that it returns. Otherwise a span that was noted earlier in the period may be written unnoted.
func (l *WriteLog) since(from *pb.WritePosition, beginPeriod bool) *pb.WrittenSpans {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.id == 0 {
		l.id = rand.Uint64() | 1
	}
	if beginPeriod {
		l.period.Add(1)
	}
	written := &pb.WrittenSpans{End: &pb.WritePosition{Log: l.id, Entries: l.forgotten + uint64(len(l.entries))}}
	entries, known := l.from(from)
	if !known {
		return written
	}
	listed, size := map[[2]string]bool{}, 0
	for _, n := range entries {
		span := n.span
		if name := [2]string{string(span.Start), string(span.End)}; !listed[name] {
			listed[name], written.Bounds = true, append(written.Bounds, span.Start, span.End)
			if size += len(span.Start) + len(span.End); size > maxListedBytes {
				return &pb.WrittenSpans{End: written.End}
			}
		}
	}
	written.Complete = true
	return written
}

// Written implements pb.BackupsServer.
func (s *Server) Written(_ context.Context, from *pb.WritePosition) (*pb.WrittenSpans, error) {
	return s.config.Writes.since(from, true), nil
}
