package jsonl

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
)

// chunksAhead is how many chunks ReadAhead parses at once.
const chunksAhead = 4

// parsedChunk is a chunk's records, up to its error if it has one.
type parsedChunk struct {
	records []Record
	lines   []int64
	data    []byte // their keys and values
	err     error
}

// spareChunks holds parsed chunks whose records have been used.
var spareChunks = sync.Pool{New: func() any { return new(parsedChunk) }}

// ReadAhead is [Read] with line numbers and deletions, and parses on several cores. A record's slices last only for the call.
// If it fails, a read of in may still be under way.
func ReadAhead(ctx context.Context, in io.Reader, each func(line int64, record Record) error) error {
	queue, stop := make(chan chan *parsedChunk, chunksAhead), make(chan struct{})
	defer close(stop)
	go parseChunks(NewReader(in), queue, stop)
	for {
		var parsed *parsedChunk
		select {
		case <-ctx.Done():
			return ctx.Err()
		case next, more := <-queue:
			if !more {
				return nil
			}
			parsed = <-next
		}
		for i, record := range parsed.records {
			if err := each(parsed.lines[i], record); err != nil {
				return err
			}
		}
		if parsed.err != nil {
			return parsed.err
		}
		spareChunks.Put(parsed)
	}
}

func parseChunks(r *Reader, queue chan<- chan *parsedChunk, stop <-chan struct{}) {
	defer close(queue)
	for {
		chunk, err := r.Next(256 << 10)
		if errors.Is(err, io.EOF) {
			return
		}
		result := make(chan *parsedChunk, 1)
		select {
		case queue <- result:
		case <-stop:
			return
		}
		if err != nil {
			result <- &parsedChunk{err: err}
			return
		}
		go func() { result <- chunk.parse() }()
	}
}

func (c Chunk) parse() *parsedChunk {
	defer c.Free()
	c.deletes = true
	parsed := spareChunks.Get().(*parsedChunk)
	parsed.records, parsed.lines, parsed.data = parsed.records[:0], parsed.lines[:0], slices.Grow(parsed.data[:0], c.Size())
	keep := func(data []byte) []byte {
		parsed.data = append(parsed.data, data...)
		return parsed.data[len(parsed.data)-len(data):]
	}
	parsed.err = c.Records(func(line int64, r Record) error {
		r.Key, r.Value = keep(r.Key), keep(r.Value)
		parsed.records, parsed.lines = append(parsed.records, r), append(parsed.lines, line)
		return nil
	})
	return parsed
}
