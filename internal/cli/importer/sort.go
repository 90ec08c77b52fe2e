package importer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/limits"
	"github.com/longshore-db/longshore/internal/storage/jsonl"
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

	mu     sync.Mutex
	spill  *spillFile
	runs   []*io.SectionReader
	totals backup.Totals // of every pair read, to prove that none is lost
	bad    *jsonl.LineError
}

// read sorts all of in. Of several bad records, it reports the first.
func (s *sorter) read(ctx context.Context, in io.Reader) (err error) {
	if s.spill, err = createSpill(s.dir); err != nil {
		return err
	}
	sorts, sortCtx := errgroup.WithContext(ctx)
	budget := limits.Buffer(int64(s.chunkSize * (min(runtime.GOMAXPROCS(0), maxSorters) + 1)))
	memory := semaphore.NewWeighted(budget)
	for reader := jsonl.NewReader(in); err == nil; {
		var chunk jsonl.Chunk
		if chunk, err = reader.Next(s.chunkSize); err != nil {
			break
		}
		cost := min(int64(chunk.Size()), budget)
		if err = memory.Acquire(sortCtx, cost); err == nil {
			sorts.Go(func() error {
				defer memory.Release(cost)
				return s.sortChunk(chunk)
			})
		}
	}
	sortErr := sorts.Wait()
	switch {
	case s.bad != nil:
		return s.bad
	case sortErr != nil:
		return sortErr
	case !errors.Is(err, io.EOF):
		return fmt.Errorf("read the input: %w", err)
	case s.spill.size == 0:
		return errors.New("the input has no records")
	}
	return nil
}

func (s *sorter) sortChunk(chunk jsonl.Chunk) error {
	var (
		records []record
		totals  backup.Totals
		arena   = make([]byte, 0, chunk.Size())
	)
	err := chunk.Records(func(line int64, r jsonl.Record) error {
		start := len(arena)
		arena = appendSortKey(arena, r.Table, r.Key)
		split := len(arena)
		arena = append(arena, r.Value...)
		records = append(records, record{line: line, sortKey: arena[start:split], value: arena[split:]})
		if len(r.Key) > 0 {
			totals.AddPair(r.Key, r.Value)
		}
		return nil
	})
	if bad, ok := errors.AsType[*jsonl.LineError](err); ok {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.bad == nil || bad.Line < s.bad.Line {
			s.bad = bad
		}
	}
	if err != nil || len(records) == 0 {
		return err
	}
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
