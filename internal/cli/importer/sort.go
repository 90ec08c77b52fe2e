package importer

import (
	"bytes"
	"context"
	"errors"
	"io"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/limits"
)

const (
	chunkSize  = 8 << 20 // input bytes per run
	maxSorters = 8
	fanIn      = 256 // runs merged at once
)

// A sorter holds the input as sorted runs in one temporary file.
type sorter struct {
	dir              string
	chunkSize, fanIn int

	mu       sync.Mutex
	spill    *spillFile
	runs     []*io.SectionReader
	totals   backup.Totals // of every pair read, to prove that none is lost
	err      error         // of the earliest chunk that failed
	errChunk int

	sorts   *errgroup.Group
	budget  int64
	memory  *semaphore.Weighted
	started int // chunks
}

// A chunk holds the records of one run, before they are sorted.
type chunk struct {
	records []record
	arena   []byte // their keys and values
	totals  backup.Totals
}

func (c *chunk) add(rank int64, table string, key, value []byte) {
	start := len(c.arena)
	c.arena = appendSortKey(c.arena, table, key)
	split := len(c.arena)
	c.arena = append(c.arena, value...)
	c.records = append(c.records, record{rank: rank, sortKey: c.arena[start:split], value: c.arena[split:]})
	if len(key) > 0 {
		c.totals.AddPair(key, value)
	}
}

// read sorts all of the inputs. Of several bad records, it reports the first.
func (s *sorter) read(ctx context.Context, inputs []Input, o Options) (err error) {
	if s.spill, err = createSpill(s.dir); err != nil {
		return err
	}
	s.sorts, ctx = errgroup.WithContext(ctx)
	s.budget = limits.Buffer(int64(s.chunkSize * (min(runtime.GOMAXPROCS(0), maxSorters) + 1)))
	s.memory = semaphore.NewWeighted(s.budget)
	if o.Table == "" {
		err = s.readPairs(ctx, inputs, o)
	} else {
		err = s.readRecords(ctx, inputs, o)
	}
	if s.sorts.Wait() != nil {
		return s.err
	}
	if err == nil && s.spill.size == 0 {
		if len(inputs) == 1 {
			return errors.New(inputs[0].Name + ": the input has no records")
		}
		return errors.New("the input has no records")
	}
	return err
}

// start waits for memory for a chunk of this size, and then builds and sorts it in the background.
func (s *sorter) start(ctx context.Context, size int, build func() (*chunk, error)) error {
	cost, number := min(int64(size), s.budget), s.started
	if err := s.memory.Acquire(ctx, cost); err != nil {
		return err
	}
	s.started++
	s.sorts.Go(func() error {
		defer s.memory.Release(cost)
		c, err := build()
		if err == nil && len(c.records) > 0 {
			err = s.sortChunk(c.records, c.totals)
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		if err != nil && (s.err == nil || number < s.errChunk) {
			s.err, s.errChunk = err, number
		}
		return err
	})
	return nil
}

func (s *sorter) sortChunk(records []record, totals backup.Totals) error {
	slices.SortFunc(records, func(a, b record) int { return a.compare(&b) })
	var run bytes.Buffer
	w := newRunWriter(&run)
	for i := range records {
		if err := w.add(&records[i]); err != nil {
			return err
		}
	}
	if err := w.close(); err != nil {
		return err
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	s.totals.Add(totals)
	size, err := run.WriteTo(s.spill)
	s.runs = append(s.runs, io.NewSectionReader(s.spill.file, s.spill.size-size, size))
	return spillError(err)
}

// each passes every record to use, in order. The record lasts only for the call.
func (s *sorter) each(ctx context.Context, use func(*record) error) error {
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
		start, w := spill.size, newRunWriter(spill)
		if err := merge(ctx, group, func(r *record) error { return spillError(w.add(r)) }); err != nil {
			return err
		}
		if err := w.close(); err != nil {
			return spillError(err)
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
