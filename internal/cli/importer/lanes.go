package importer

import (
	"context"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/longshore-db/longshore/internal/base/limits"
)

const (
	chunkSize   = 8 << 20   // bytes of records per run
	laneChunks  = 3         // that a lane may have sorted or be sorting, beside the one that it fills
	maxLanes    = 8         // at once
	laneBudget  = 384 << 20 // bytes for them all
	queuedLanes = 1024
)

// Lanes read pieces of the input at the same time, and each turns its piece into sorted chunks. While the order of the
// input matters, a collector takes the chunks in that order. Once it sets unordered, the lanes spill their own.
//
// Lanes get their memory in order, and all of it at their start, so the one that the collector waits for never waits for another.
type lanes struct {
	chunkSize int
	sorter    *sorter
	unordered atomic.Bool

	budget  int64
	memory  *semaphore.Weighted
	queue   chan *lane
	running sync.WaitGroup
	stop    context.CancelFunc // starts no more lanes, and lets those before a failed one run on
	stopped context.Context
	ctx     context.Context // ends the lanes too
}

// A lane reads one piece of the input.
type lane struct {
	*lanes
	filling *chunk
	places  chan struct{}    // has a token for each chunk that is on its way
	sorted  chan chan *chunk // closed once err is final
	spills  sync.WaitGroup
	failed  sync.Once
	err     error
}

// readInOrder calls startAll to start the lanes, and passes their chunks to collect. Of several errors, it returns the one that comes first in the input.
func (s *lanes) readInOrder(ctx context.Context, startAll func(context.Context, *lanes) error, collect func(*chunk) error) error {
	s.budget = limits.Buffer(laneBudget)
	s.memory, s.queue = semaphore.NewWeighted(s.budget), make(chan *lane, queuedLanes)
	ctx, cancel := context.WithCancel(ctx)
	s.ctx = ctx
	s.stopped, s.stop = context.WithCancel(ctx)
	defer s.running.Wait()
	defer cancel()
	var startErr error
	s.running.Go(func() {
		defer close(s.queue)
		startErr = startAll(ctx, s)
	})
	for l := range s.queue {
		for next := range l.sorted {
			if err := collect(<-next); err != nil {
				return err
			}
			<-l.places
		}
		if l.err != nil {
			return l.err
		}
	}
	return startErr
}

// streamMemory is the most that the chunks of one lane hold.
func (s *lanes) streamMemory() int64 { return int64(s.chunkSize) * (laneChunks + 1) }

// start waits for memory, and then calls read in a new lane.
func (s *lanes) start(ctx context.Context, memory int64, read func(*lane) error) error {
	memory = min(max(memory, s.budget/maxLanes), s.budget)
	if err := s.memory.Acquire(s.stopped, memory); err != nil {
		return err
	}
	l := &lane{lanes: s, places: make(chan struct{}, laneChunks), sorted: make(chan chan *chunk, laneChunks)}
	select {
	case s.queue <- l:
	case <-ctx.Done():
		return ctx.Err()
	}
	s.running.Go(func() {
		defer s.memory.Release(memory)
		err := read(l)
		if err == nil {
			err = l.flush()
		}
		l.fail(err)
		l.spills.Wait()
		close(l.sorted)
		for range laneChunks { // the memory is in use until the collector has taken the last chunk
			_ = l.takePlace()
		}
	})
	return nil
}

func (l *lane) fail(err error) {
	if err != nil {
		l.failed.Do(func() { l.err = err })
		l.stop()
	}
}

func (l *lane) takePlace() error {
	select {
	case l.places <- struct{}{}:
		return l.ctx.Err()
	case <-l.ctx.Done():
		return l.ctx.Err()
	}
}

// add takes a pair, or without a key the declaration of a table.
func (l *lane) add(rank int64, table string, key, value []byte) error {
	if l.filling != nil && l.filling.size()+recordSize(table, key, value) > l.chunkSize {
		if err := l.flush(); err != nil {
			return err
		}
	}
	if l.filling == nil {
		l.filling = newChunk(l.chunkSize)
	}
	l.filling.add(rank, table, key, value)
	return nil
}

// flush sorts the chunk that is being filled, in the background.
func (l *lane) flush() error {
	c := l.filling
	if l.filling = nil; c == nil {
		return nil
	}
	if err := l.takePlace(); err != nil {
		return err
	}
	l.sorter.count(c.totals)
	if l.unordered.Load() {
		l.spills.Go(func() {
			c.sort()
			l.fail(l.sorter.spillChunk(c))
			<-l.places
		})
		return nil
	}
	next := make(chan *chunk, 1)
	l.sorted <- next
	go func() {
		c.sort()
		next <- c
	}()
	return nil
}
