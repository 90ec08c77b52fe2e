package export

import (
	"io"
	"sync"

	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/storage/jsonl"
)

const (
	// lineFrame is about what a line holds besides its name, key and value.
	lineFrame = 56
	// pairFrame is what a client.Pair takes besides its key and value.
	pairFrame = 48
	// largeValue is the size past which a value fills a page alone.
	largeValue = 1 << 20
	// largestReused is more than the lines of an ordinary page take.
	largestReused = 4 << 20
)

// A batch is one page that awaits printing. Its reader turns it into lines, unless it is one large pair
// or that would more than double it, as escapes or a long table name on every line can. Such a page waits as pairs.
type batch struct {
	lines   []byte
	pairs   []client.Pair
	size    int64 // in memory
	printed int   // about the length of its lines, so that they need not grow by copying
	// pending, if set, waits for the batch that is being made in the background. size is then an upper bound.
	pending func() (batch, error)
}

// startBatch is newBatch in the background, so that its caller can read the next page meanwhile.
func startBatch(table string, page []client.Pair) batch {
	b := batch{pending: parallel.Start(func() (batch, error) { return newBatch(table, page) })}
	for _, pair := range page {
		b.size += 2 * int64(len(pair.Key)+len(pair.Value)+pairFrame)
	}
	return b
}

func newBatch(table string, page []client.Pair) (batch, error) {
	b := batch{pairs: page}
	frame := len(table) + jsonl.EscapeBytes([]byte(table)) + lineFrame
	for _, pair := range page {
		b.size += int64(len(pair.Key) + len(pair.Value) + pairFrame)
		b.printed += frame + len(pair.Key) + len(pair.Value)*4/3
	}
	staysPairs := func() bool { return int64(b.printed) > 2*b.size || len(page) == 1 && len(page[0].Value) > largeValue }
	// Counting escapes costs as much as encoding them, and the room for base64 holds those of most text.
	if !staysPairs() {
		if lines, err := b.encodeIfRoom(table, frame); lines != nil || err != nil {
			return batch{lines: lines, size: int64(cap(lines))}, err
		}
	}
	for _, pair := range page {
		b.printed += escapeBytes(pair)
	}
	if staysPairs() {
		return b, nil
	}
	lines, err := b.encode(table)
	return batch{lines: lines, size: int64(cap(lines))}, err
}

func escapeBytes(pair client.Pair) int {
	return jsonl.EscapeBytes(pair.Key) + jsonl.EscapeBytes(pair.Value)
}

// encodeIfRoom is encode, but returns nil if escapes would take the lines past b.printed.
func (b batch) encodeIfRoom(table string, frame int) (lines []byte, err error) {
	const longestEscape = len(`\u0000`)
	lines = newLines(b.printed)
	for _, pair := range b.pairs {
		size, room := len(pair.Key)+len(pair.Value), b.printed-len(lines)-frame
		if size*longestEscape > room && size+escapeBytes(pair) > room {
			return nil, nil
		}
		if lines, err = jsonl.Append(lines, jsonl.Record{Table: table, Key: pair.Key, Value: pair.Value}); err != nil {
			return nil, err
		}
	}
	return lines, nil
}

func (b batch) writeTo(out io.Writer, table string) (err error) {
	if b.pending != nil {
		if b, err = b.pending(); err != nil {
			return err
		}
	}
	if b.pairs != nil {
		if b.lines, err = b.encode(table); err != nil {
			return err
		}
	}
	if _, err = out.Write(b.lines); cap(b.lines) <= largestReused {
		printedLines.Put(&b.lines)
	}
	return err
}

// printedLines holds the buffers of lines that have been printed. Fresh memory costs as much as filling it.
var printedLines sync.Pool

// newLines returns an empty buffer of at least size bytes, and not much more.
func newLines(size int) []byte {
	if old, ok := printedLines.Get().(*[]byte); ok && size <= cap(*old) && cap(*old) <= size+size/2 {
		return (*old)[:0]
	}
	return make([]byte, 0, size+size/16) // so that it can take a slightly larger page next
}

func (b batch) encode(table string) (lines []byte, err error) {
	lines = make([]byte, 0, b.printed)
	for _, pair := range b.pairs {
		if lines, err = jsonl.Append(lines, jsonl.Record{Table: table, Key: pair.Key, Value: pair.Value}); err != nil {
			return nil, err
		}
	}
	return lines, nil
}
