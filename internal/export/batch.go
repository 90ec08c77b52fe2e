package export

import (
	"io"
	"unicode/utf8"

	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/pairs"
)

const (
	// lineFrame is about what a line holds besides its name, key and value.
	lineFrame = 56
	// largeValue is the size past which a value fills a page alone.
	largeValue = 1 << 20
)

// A batch is one page that awaits printing. Its reader turns it into lines, unless it is one large
// pair: escapes can make a line six times as long, so only the pair that is being printed has one.
type batch struct {
	lines []byte
	large []client.Pair
	size  int64 // in memory
}

func newBatch(table string, page []client.Pair) (batch, error) {
	if len(page) == 1 && len(page[0].Value) > largeValue {
		return batch{large: page, size: int64(len(page[0].Key) + len(page[0].Value))}, nil
	}
	lines, err := linesOf(table, page)
	return batch{lines: lines, size: int64(cap(lines))}, err
}

func (b batch) writeTo(out io.Writer, table string) (err error) {
	if b.large != nil {
		if b.lines, err = linesOf(table, b.large); err != nil {
			return err
		}
	}
	_, err = out.Write(b.lines)
	return err
}

func linesOf(table string, page []client.Pair) (lines []byte, err error) {
	size := 0
	for _, pair := range page {
		size += len(table) + len(pair.Key) + printedSize(pair.Value) + lineFrame
	}
	lines = make([]byte, 0, size)
	for _, pair := range page {
		if lines, err = pairs.Append(lines, pairs.Record{Table: table, Key: pair.Key, Value: pair.Value}); err != nil {
			return nil, err
		}
	}
	return lines, nil
}

// printedSize estimates a value's length in its line. A large one's escapes are counted, as
// growing its line by copying would take several times the memory.
func printedSize(value []byte) int {
	size := len(value) * 4 / 3
	if len(value) > largeValue && utf8.Valid(value) {
		for _, b := range value {
			if b < ' ' || b == '"' || b == '\\' {
				size += len(`\u0000`) - 1
			}
		}
	}
	return size
}
