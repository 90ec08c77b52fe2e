package importer

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/longshore-db/longshore/internal/cli/importer/records"
	"github.com/longshore-db/longshore/internal/storage/jsonl"
)

// recordOverhead is the memory that a [record] takes beside its key and value.
const recordOverhead = 56

// readPairs starts the sorting of inputs in the form of package jsonl. Their chunks are parsed in parallel.
func (s *sorter) readPairs(ctx context.Context, inputs []Input, o Options) error {
	for i, input := range inputs {
		parse := func(lines jsonl.Chunk) (*chunk, error) {
			c := &chunk{arena: make([]byte, 0, lines.Size())}
			if err := lines.Records(func(line int64, r jsonl.Record) error {
				c.add(o.OnDuplicate.rank(i, line), r.Table, r.Key, r.Value)
				return nil
			}); err != nil {
				return nil, fmt.Errorf("%s: %w", input.Name, err)
			}
			return c, nil
		}
		if err := input.Read(func(in io.Reader) error {
			for reader := jsonl.NewReader(in); ; {
				lines, err := reader.Next(s.chunkSize)
				if errors.Is(err, io.EOF) {
					return nil
				} else if err != nil {
					return err
				}
				if err := s.start(ctx, lines.Size(), func() (*chunk, error) { return parse(lines) }); err != nil {
					return err
				}
			}
		}); err != nil {
			return err
		}
	}
	return nil
}

// readRecords starts the sorting of CSV, TSV and JSON records. It parses them itself, since
// only the text before a line break tells whether a record ends there.
func (s *sorter) readRecords(ctx context.Context, inputs []Input, o Options) error {
	// A chunk is measured by its pairs, which repeat the header and so can be far larger than their rows.
	c, size := new(chunk), 0
	flush := func() error {
		full := c
		return s.start(ctx, size, func() (*chunk, error) { return full, nil })
	}
	for i, input := range inputs {
		var count int64
		add := func(p records.Pair) error {
			cost := recordOverhead + len(o.Table) + len(p.Key) + len(p.Value)
			if size+cost > s.chunkSize {
				if err := flush(); err != nil {
					return err
				}
				c, size = &chunk{arena: make([]byte, 0, s.chunkSize), records: make([]record, 0, len(c.records)*9/8)}, 0
			}
			// JSON records may share a line, so their count orders them. Only Fail reports lines.
			count++
			place := count
			if o.OnDuplicate == Fail {
				place = p.Line
			}
			c.add(o.OnDuplicate.rank(i, place), o.Table, p.Key, p.Value)
			size += cost
			return nil
		}
		if err := input.Read(func(in io.Reader) error { return records.Read(in, input.extension(), o.Columns, add) }); err != nil {
			return err
		}
	}
	return flush()
}
