// Package export prints a cluster's tables in the form that import reads,
// through the client API. Output is in order of table and key, while many tables
// and shards are read at once, in bounded memory.
package export

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/base/limits"
	"github.com/longshore-db/longshore/internal/storage/jsonl"
	"github.com/longshore-db/longshore/internal/transport/route"
)

const (
	// readAhead is shared by the parts being read or waiting to be printed. Each
	// takes its listed size, within partLeast and partMost. That allows 512 tiny
	// tables at once, or 8 shards of a large one. The gate holds their real size to it.
	readAhead = 128 << 20
	partLeast = 256 << 10
	partMost  = 16 << 20
	// partUnknown is for a table that began empty, and may have grown to any size.
	partUnknown = 2 << 20
	// A table under this size is read without asking where its shards end.
	oneShard = 2 << 20
	// pagesEncoding is how many pages the part that is being printed may hold, however small it was listed.
	pagesEncoding = 4
	// A page that takes longPart bytes to encode is probably not the last of its part.
	longPart = 1 << 20
	// largestPage is about the size of a page that is one pair of the largest size.
	largestPage = backup.MaxKey + backup.MaxValue
)

// Options say what to export.
type Options struct {
	// Tables holds globs. With none, every ready table is exported. Each must
	// match a table that is ready.
	Tables []string
	// Skipped, if set, is told of each selected table that is not restored yet.
	// If it is nil, such a table fails the export.
	Skipped func(client.Table)
}

// part is a range of one table, on its way to the output.
type part struct {
	number int // in the order of the output
	table  string
	keys   client.Range
	last   bool // of its table
	weight int64
	// large says that the part has a pair that is larger than a page. Until then, it asks only for smaller ones.
	large bool
	// lines is closed once the part is whole, and stays open if reading it fails.
	lines chan batch
	// room holds back the reader while weight bytes of lines await printing.
	room *semaphore.Weighted
}

type exporter struct {
	client  *client.Client
	group   *errgroup.Group
	budget  *semaphore.Weighted // taken in output order, so the next part to print always has its share
	parts   chan *part
	started int // parts
	gate    *gate
}

// Write prints the selected tables to out. It returns nil only if every one of
// them was read to its end. Otherwise out has received a prefix of the export.
func Write(ctx context.Context, c *client.Client, out io.Writer, o Options) error {
	group, ctx := errgroup.WithContext(route.SharedPairs(ctx))
	e := &exporter{client: c, group: group, gate: newGate(), budget: semaphore.NewWeighted(limits.Buffer(readAhead)), parts: make(chan *part, readAhead/partLeast)}
	group.Go(func() error {
		defer close(e.parts)
		return e.list(ctx, o)
	})
	group.Go(func() error {
		buffered := bufio.NewWriterSize(out, 256<<10)
		err := e.print(ctx, buffered)
		if flushErr := buffered.Flush(); err == nil {
			err = flushErr
		}
		return err
	})
	return group.Wait()
}

func readable(t client.Table) bool {
	return t.State != client.StateRestoring && t.State != client.StateFailed
}

// list starts reading each selected table.
func (e *exporter) list(ctx context.Context, o Options) error {
	globs, err := backup.CompileGlobs(o.Tables)
	if err != nil {
		return err
	}
	if err := e.checkMatches(ctx, globs, o.Tables); err != nil {
		return err
	}
	// A table may have been renamed or dropped since that check.
	matched := newMatches(globs, o.Tables)
	for table, err := range e.client.Tables(ctx, o.Tables...) {
		matched.add(table)
		if err == nil && readable(table) {
			err = e.start(ctx, table)
		} else if err == nil && o.Skipped != nil {
			o.Skipped(table)
		} else if err == nil {
			err = fmt.Errorf("%w: the restore of table %q has failed or not finished, or a standby keeps it hidden, so the export would be incomplete; "+
				"finish the restore, select other --tables, or pass --allow-partial", client.ErrBeingRestored, table.Name)
		}
		if err != nil {
			return err
		}
	}
	return matched.check()
}

// checkMatches fails, before anything is printed, if a glob selects nothing.
func (e *exporter) checkMatches(ctx context.Context, globs backup.Globs, patterns []string) error {
	if len(patterns) == 0 {
		return nil
	}
	matched := newMatches(globs, patterns)
	for table, err := range e.client.Tables(ctx, patterns...) {
		if matched.add(table); err != nil || matched.all() {
			return err
		}
	}
	return matched.check()
}

// start queues a table's parts, and sets a reader to work on each.
func (e *exporter) start(ctx context.Context, table client.Table) (err error) {
	ranges := []client.Range{{}}
	if table.Bytes >= oneShard {
		if ranges, err = e.client.Ranges(ctx, table.Name); err != nil {
			return fmt.Errorf("export of table %q: %w", table.Name, err)
		}
	}
	// Lines take about twice the bytes of their pairs.
	weight := min(max(int64(table.Bytes)/int64(len(ranges))*2, partLeast), partMost)
	if table.Keys == 0 {
		weight = partUnknown
	}
	for i, keys := range ranges {
		if err := e.budget.Acquire(ctx, weight); err != nil {
			return err
		}
		keys.TableID = table.ID
		p := &part{
			number: e.started, table: table.Name, keys: keys, last: i == len(ranges)-1,
			weight: weight, lines: make(chan batch, 32), room: semaphore.NewWeighted(weight),
		}
		e.started++
		e.parts <- p // never blocks: the budget admits no more parts than the channel holds
		e.group.Go(func() error {
			if err := e.read(ctx, p, e.client.ScanPages); err != nil {
				return fmt.Errorf("export of table %q: %w", table.Name, err)
			}
			close(p.lines)
			return nil
		})
	}
	return nil
}

type scanFunc func(context.Context, string, client.Range) iter.Seq2[[]client.Pair, error]

// read queues the rest of a part, and moves the start of its keys past what it has queued.
func (e *exporter) read(ctx context.Context, p *part, scan scanFunc) error {
	scanning, least := route.SmallPairs(ctx), int64(0)
	if p.large {
		scanning, least = ctx, largestPage
	}
	turn, err := e.gate.await(ctx, p.number, least)
	if err != nil {
		return err
	}
	for page, err := range scan(scanning, p.table, p.keys) {
		if errors.Is(err, route.ErrLargePair) {
			p.large = true
			e.gate.unused(turn)
			return e.read(ctx, p, scan)
		} else if errors.Is(err, client.ErrUnavailable) && ctx.Err() == nil && e.gate.timedOut(turn) {
			p.keys.ReadAhead = false
			return e.read(ctx, p, scan)
		} else if err != nil {
			return err
		}
		if len(page) > 0 {
			p.keys.Start = slices.Concat(page[len(page)-1].Key, []byte{0})
		}
		lines, err := e.prepare(p, page)
		if err != nil {
			return err
		}
		e.gate.arrived(turn, lines.size)
		if err := p.queue(ctx, lines); err != nil {
			return err
		}
		// The output waits for this part, and no other can be far ahead of it.
		if lines.pending != nil && lines.size >= longPart && !p.keys.ReadAhead && !turn.narrow {
			p.keys.ReadAhead = true
			return e.read(ctx, p, scan)
		}
		if turn, err = e.gate.await(ctx, p.number, least); err != nil {
			return err
		}
	}
	e.gate.unused(turn)
	return nil
}

// prepare makes a batch of a page. The output waits for the part that is being printed, so its reader does not stop to encode.
func (e *exporter) prepare(p *part, page []client.Pair) (batch, error) {
	limits.ExpectGarbage()
	if !p.large && e.gate.isPrinting(p.number) {
		return startBatch(p.table, page), nil
	}
	return newBatch(p.table, page)
}

// queue hands lines to the output, once the part has room for them.
func (p *part) queue(ctx context.Context, lines batch) error {
	if lines.size == 0 {
		return nil
	}
	if err := p.room.Acquire(ctx, p.cost(lines)); err != nil {
		return err
	}
	select {
	case p.lines <- lines:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (p *part) cost(lines batch) int64 {
	if lines.pending != nil {
		return min(lines.size, p.weight/pagesEncoding)
	}
	return min(lines.size, p.weight)
}

// print writes the parts in order, and declares each table that has no pairs.
func (e *exporter) print(ctx context.Context, out io.Writer) error {
	empty := true
	for p := range e.parts {
		wrote, err := e.printPart(ctx, p, out)
		if err != nil {
			return err
		}
		e.budget.Release(p.weight)
		e.gate.nextPart()
		if empty = empty && !wrote; empty && p.last {
			line, err := jsonl.Append(nil, jsonl.Record{Table: p.table})
			if err != nil {
				return err
			}
			if _, err := out.Write(line); err != nil {
				return err
			}
		}
		empty = empty || p.last
	}
	return nil
}

func (e *exporter) printPart(ctx context.Context, p *part, out io.Writer) (wrote bool, _ error) {
	for {
		select {
		case lines, more := <-p.lines:
			if !more {
				return wrote, nil
			}
			if err := lines.writeTo(out, p.table); err != nil {
				return wrote, err
			}
			wrote = true
			p.room.Release(p.cost(lines))
			e.gate.printed(lines.size)
		case <-ctx.Done():
			return wrote, ctx.Err()
		}
	}
}
