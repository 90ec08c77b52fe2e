package importer

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/longshore-db/longshore/internal/cli/importer/parquet"
	"github.com/longshore-db/longshore/internal/cli/importer/records"
	"github.com/longshore-db/longshore/internal/storage/jsonl"
)

// footersAhead is how many inputs are examined before their turn, to hide a store's latency.
const footersAhead = 8

var errNeedsKey = errors.New("Parquet needs --table and --key") //nolint:staticcheck // a name

// A reader divides the inputs into lanes, by their formats.
type reader struct {
	inputs []Input
	Options
	bad *badRows

	mu        sync.Mutex
	forms     []records.Form // of the key's columns
	formsFrom string         // the input that first had them
}

// An examined input is an open Parquet file, or else a stream.
type examined struct {
	parquet *parquet.File
	err     error
}

// startAll starts the lanes of every input, in order.
func (r *reader) startAll(ctx context.Context, lanes *lanes) error {
	var ahead []chan examined
	for i := range r.inputs {
		for next := i + len(ahead); len(ahead) < footersAhead && next < len(r.inputs); next++ {
			result, in := make(chan examined, 1), r.inputs[next]
			ahead = append(ahead, result)
			go func() {
				file, err := r.examine(ctx, in)
				result <- examined{file, err}
			}()
		}
		found := <-ahead[0]
		ahead = ahead[1:]
		var err error
		switch {
		case found.err != nil:
			err = fmt.Errorf("%s: %w", r.inputs[i].Name, found.err)
		case found.parquet != nil:
			err = r.startParquet(ctx, lanes, i, found.parquet)
		case r.inputs[i].share.Number > 0: // a stream cannot be divided, so the first share has it all
		case r.Table == "":
			err = r.readStream(ctx, i, func(text *bufio.Reader) error { return r.startPairs(ctx, lanes, i, text) })
		default:
			err = lanes.start(ctx, lanes.streamMemory(), func(l *lane) error {
				return r.readStream(ctx, i, func(text *bufio.Reader) error { return r.readRecords(l, i, text) })
			})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// examine opens an input if it is a Parquet file that can be read where it is.
func (r *reader) examine(ctx context.Context, in Input) (*parquet.File, error) {
	if in.file == nil || in.size < 0 || in.size == 0 && !in.namedParquet() {
		return nil, nil
	}
	source := in.readerAt(ctx)
	if !in.namedParquet() {
		head := make([]byte, parquet.MagicSize)
		if _, err := source.ReadAt(head, 0); err != nil && !errors.Is(err, io.EOF) {
			return nil, err
		} else if !parquet.HasMagic(head) {
			return nil, nil
		}
	}
	if r.Table == "" {
		return nil, errNeedsKey
	}
	file, err := parquet.Open(source, in.size, r.Columns, in.partitions)
	if _, stored := in.file.(object); stored && err != nil {
		head := make([]byte, len(gzipMagic))
		if n, _ := source.ReadAt(head, 0); string(head[:n]) == gzipMagic { // by its Content-Encoding, so it is a stream
			return nil, nil
		}
	}
	return file, err
}

func (r *reader) startParquet(ctx context.Context, lanes *lanes, i int, file *parquet.File) error {
	r.inputs[i].hasRows, r.inputs[i].ending = true, file.Ending()
	for _, section := range file.Sections(r.inputs[i].share) {
		if err := lanes.start(ctx, lanes.streamMemory()+section.Memory, func(l *lane) error {
			if err := section.Read(r.request(l, i)); err != nil {
				return fmt.Errorf("%s: %w", r.inputs[i].Name, err)
			}
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}

// checkFooters fails if a Parquet file has changed since it was opened.
func (r *reader) checkFooters(ctx context.Context) error {
	var checks errgroup.Group
	checks.SetLimit(footersAhead)
	for _, in := range r.inputs {
		if in.hasRows && in.file != nil {
			checks.Go(func() error {
				if err := in.ending.Check(in.readerAt(ctx)); err != nil {
					return fmt.Errorf("%s: %w", in.Name, err)
				}
				return nil
			})
		}
	}
	return checks.Wait()
}

// readStream is [Input.Read], but passes over an empty part of a job that has succeeded. An export is never empty unless it failed.
func (r *reader) readStream(ctx context.Context, i int, use func(*bufio.Reader) error) error {
	in := &r.inputs[i]
	err := in.read(ctx, use)
	if errors.Is(err, errEmpty) && in.finished && r.Table != "" {
		in.skipped = true
		return nil
	}
	return err
}

// nameSkipped warns of each input that readStream has passed over.
func (r *reader) nameSkipped() {
	for _, in := range r.inputs {
		if in.skipped {
			r.warn(fmt.Errorf("skipped %s, which is empty", in.Name))
		}
	}
}

// startPairs gives each chunk of lines, in the form of package jsonl, a lane of its own.
func (r *reader) startPairs(ctx context.Context, lanes *lanes, i int, text *bufio.Reader) error {
	if isParquet(text) {
		return errNeedsKey
	}
	for reader := jsonl.NewReader(text); ; {
		lines, err := reader.Next(lanes.chunkSize)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := lanes.start(ctx, int64(2*lines.Size()), func(l *lane) error {
			defer lines.Free()
			if err := lines.GoodRecords(func(line int64, pair jsonl.Record) error {
				return l.add(r.OnDuplicate.rank(i, line), pair.Table, pair.Key, pair.Value)
			}, r.bad.setAside(r.inputs, i)); err != nil {
				return fmt.Errorf("%s: %w", r.inputs[i].Name, err)
			}
			return nil
		}); err != nil {
			return err
		}
	}
}

func isParquet(text *bufio.Reader) bool {
	head, _ := text.Peek(parquet.MagicSize) // a later read meets any error again
	return parquet.HasMagic(head)
}

// readRecords reads a whole stream in one lane, since only the text before a line break tells whether a record ends there.
func (r *reader) readRecords(l *lane, i int, text *bufio.Reader) error {
	in := &r.inputs[i]
	if !isParquet(text) {
		return records.Read(text, in.extension(), r.request(l, i))
	}
	// Parquet is read from its end, so a stream of it is copied first.
	in.hasRows = true
	copied, err := createSpill(r.TempDir)
	if err != nil {
		return err
	}
	defer copied.file.Close()
	if _, err := text.WriteTo(copied); err != nil {
		return err
	}
	file, err := parquet.Open(copied.file, copied.size, r.Columns, in.partitions)
	if err != nil {
		return err
	}
	for _, section := range file.Sections(parquet.Share{}) {
		if err := section.Read(r.request(l, i)); err != nil {
			return err
		}
	}
	return nil
}

// request sends the records of input i to a lane.
func (r *reader) request(l *lane, i int) *records.Request {
	in := &r.inputs[i]
	var count int64
	return &records.Request{
		Partitions: in.partitions,
		Columns:    r.Columns,
		SetAside:   r.bad.setAside(r.inputs, i),
		Forms:      func(forms []records.Form) error { return r.agree(in.Name, forms) },
		Each: func(p records.Pair) error {
			// JSON records may share a line, so their count orders them. Only Fail reports lines.
			if count++; r.OnDuplicate != Fail && !in.hasRows {
				p.Line = count
			}
			return l.add(r.OnDuplicate.rank(i, p.Line), r.Table, p.Key, p.Value)
		},
	}
}

// agree refuses an input whose key has other forms than the rest, since two rows could then get one key, or one row two.
func (r *reader) agree(name string, forms []records.Form) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.forms == nil {
		r.forms, r.formsFrom = slices.Clone(forms), name
	}
	return compareForms(r.Columns.Key, forms, r.forms, r.formsFrom)
}

func compareForms(columns []string, forms, others []records.Form, othersFrom string) error {
	for i := range min(len(forms), len(others)) {
		if forms[i] != others[i] {
			return fmt.Errorf("the key, %q, is %s here and %s in %s; give it one type, or write :number or :text after its name", columns[i], forms[i], others[i], othersFrom)
		}
	}
	return nil
}
