package records

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"unicode/utf8"

	"github.com/longshore-db/longshore/internal/storage/jsonl"
)

const (
	maxColumns     = 1 << 16
	maxHeaderLines = 10_000
)

var errOpenQuote = errors.New("a quote is never closed, or the file is cut short")

// A rowReader splits text into rows of cells. Unlike encoding/csv, it keeps CRLF inside a quoted
// cell, ends lines at a lone CR too, bounds a row's size, and takes a quote inside an unquoted cell
// as text while it still refuses a quoted cell that never ends.
type rowReader struct {
	scanner   *bufio.Scanner
	encoding  jsonl.Encoding
	separator byte
	padded    bool  // a space after a separator is part of it
	searched  int   // bytes of the scanner's unfinished line that hold no line end
	lines     int64 // read so far
	// kept holds every line scanned while keeping is set, so that lowering lines reads them again.
	kept    [][]byte
	keeping bool

	line int64  // on which the current row begins
	text []byte // its cells, joined
	ends []int  // of each cell in text
}

func newRowReader(in io.Reader, encoding jsonl.Encoding) *rowReader {
	r := &rowReader{scanner: bufio.NewScanner(in), encoding: encoding}
	r.scanner.Buffer(make([]byte, 64<<10), jsonl.MaxLine)
	r.scanner.Split(r.splitLine)
	return r
}

// splitLine is a [bufio.SplitFunc] for lines with their LF, CRLF or CR.
func (r *rowReader) splitLine(data []byte, atEOF bool) (int, []byte, error) {
	end := r.searched
	for end < len(data) && data[end] != '\n' && data[end] != '\r' {
		end++
	}
	if len(data) == 0 || (end+1 >= len(data) && !atEOF) {
		r.searched = end
		return 0, nil, nil
	}
	if bytes.HasPrefix(data[end:], []byte("\r\n")) {
		end++
	}
	end, r.searched = min(end+1, len(data)), 0
	return end, data[:end], nil
}

// nextLine returns a line that lasts until the next call, or io.EOF.
func (r *rowReader) nextLine() (line []byte, err error) {
	if r.lines < int64(len(r.kept)) {
		line = r.kept[r.lines]
	} else {
		more := r.scanner.Scan()
		switch err := r.scanner.Err(); {
		case errors.Is(err, bufio.ErrTooLong):
			return nil, lineError(r.lines+1, errTooLong)
		case err != nil:
			return nil, err
		case !more:
			return nil, io.EOF
		case r.keeping && r.lines == maxHeaderLines:
			return nil, lineError(1, fmt.Errorf("no header ends within %d lines; look for a quote that is never closed", maxHeaderLines))
		}
		if line = r.scanner.Bytes(); r.keeping {
			r.kept = append(r.kept, bytes.Clone(line))
		}
	}
	r.lines++
	if !utf8.Valid(line) || (r.lines == 1 && slices.Contains(line, 0)) {
		return nil, lineError(r.lines, errors.New("the text is not UTF-8; save the file as \"CSV UTF-8\", or convert it, as with `iconv -f windows-1252 -t utf-8`"))
	}
	if err := r.encoding.Check(line); err != nil {
		return nil, lineError(r.lines, err)
	}
	return line, nil
}

// next moves to the next row that is not blank, or returns io.EOF.
func (r *rowReader) next() error {
	for {
		if err := r.readRow(); err != nil || len(bytes.TrimSpace(r.text)) > 0 {
			return err
		}
	}
}

func (r *rowReader) readRow() error {
	rest, err := r.nextLine()
	if err != nil {
		return err
	}
	r.line, r.text, r.ends = r.lines, r.text[:0], r.ends[:0]
	for len(r.ends) < maxColumns {
		if len(rest) > 0 && rest[0] == '"' {
			if rest, err = r.readQuoted(rest); err != nil {
				return err
			}
		}
		cell, after, more := bytes.Cut(rest, []byte{r.separator})
		if !more {
			cell = bytes.TrimRight(cell, "\r\n")
		}
		if r.padded {
			after = bytes.TrimPrefix(after, []byte(" "))
		}
		r.text, rest = append(r.text, cell...), after
		if r.ends = append(r.ends, len(r.text)); !more {
			return nil
		}
	}
	return lineError(r.line, fmt.Errorf("the row has more than %d cells", maxColumns))
}

// readQuoted adds the quoted cell that leads start to the row, and returns what follows it on its
// last line. Many writers of TSV never quote, so there a cell such as `"Big" Joe` is returned unread.
func (r *rowReader) readQuoted(start []byte) ([]byte, error) {
	opened, size := r.lines, len(r.text)
	for rest := start[1:]; len(r.text) <= jsonl.MaxLine; {
		part, after, found := bytes.Cut(rest, []byte{'"'})
		r.text = append(r.text, part...)
		switch {
		case !found:
			var err error
			if rest, err = r.nextLine(); errors.Is(err, io.EOF) {
				return nil, lineError(opened, errOpenQuote)
			} else if err != nil {
				return nil, err
			}
		case len(after) == 0 || after[0] == r.separator || after[0] == '\r' || after[0] == '\n':
			return after, nil
		case after[0] == '"':
			r.text, rest = append(r.text, '"'), after[1:]
		case r.separator == '\t' && r.lines == opened:
			r.text = r.text[:size]
			return start, nil
		default:
			return nil, lineError(opened, fmt.Errorf("%.20q follows a cell's closing quote, on line %d; write a quote inside quotes as two", bytes.TrimRight(after, "\r\n"), r.lines))
		}
	}
	return nil, lineError(opened, errTooLong)
}

// cell returns a cell of the current row.
func (r *rowReader) cell(i int) []byte {
	if i == 0 {
		return r.text[:r.ends[0]]
	}
	return r.text[r.ends[i-1]:r.ends[i]]
}
