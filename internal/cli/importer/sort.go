package importer

import (
	"bytes"
	"context"
	"io"
	"slices"
	"sync"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/limits"
)

// mergeFanIn returns how many runs are merged at once. Each has a few blocks in memory.
func mergeFanIn() int {
	const fewest, most, perRun = 256, 1024, 3 * runBlock
	return max(fewest, int(limits.Buffer(most*perRun)/perRun))
}

// A sorter holds sorted runs in one temporary file, which it makes for the first.
type sorter struct {
	dir   string
	fanIn int

	mu     sync.Mutex
	spill  *spillFile
	runs   []*io.SectionReader
	totals backup.Totals // of every pair read, spilled or not, to prove that none is lost
}

func (s *sorter) count(totals backup.Totals) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.totals.Add(totals)
}

var runBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// spillChunk adds a sorted chunk as a run, and frees it.
func (s *sorter) spillChunk(c *chunk) (err error) {
	run := runBuffers.Get().(*bytes.Buffer)
	defer runBuffers.Put(run)
	run.Reset()
	if err := writeRun(run, c.each); err != nil {
		return err
	}
	c.free()

	s.mu.Lock()
	defer s.mu.Unlock()
	if s.spill == nil {
		if s.spill, err = createSpill(s.dir); err != nil {
			return err
		}
	}
	size, err := run.WriteTo(s.spill)
	s.runs = append(s.runs, io.NewSectionReader(s.spill.file, s.spill.size-size, size))
	return spillError(err)
}

// each passes every record to use, in order. The record lasts only for the call.
func (s *sorter) each(ctx context.Context, use func(record) error) error {
	for len(s.runs) > s.fanIn {
		if err := s.mergePass(ctx); err != nil {
			return err
		}
	}
	return merge(ctx, s.runs, use)
}

// mergePass replaces the runs with fanIn times fewer, in a new file.
func (s *sorter) mergePass(ctx context.Context) error {
	old, oldRuns := s.spill, s.runs
	spill, err := createSpill(s.dir)
	if err != nil {
		return err
	}
	defer old.file.Close()
	s.spill, s.runs = spill, nil
	for group := range slices.Chunk(oldRuns, s.fanIn) {
		start := spill.size
		if err := writeRun(spill, func(use func(record) error) error { return merge(ctx, group, use) }); err != nil {
			return err
		}
		s.runs = append(s.runs, io.NewSectionReader(spill.file, start, spill.size-start))
	}
	return nil
}

func (s *sorter) close() {
	if s.spill != nil {
		_ = s.spill.file.Close() // its contents are no longer needed
	}
}
