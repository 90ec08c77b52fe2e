package jsonl

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/longshore-db/longshore/backup"
)

const (
	// MaxLine is the longest line, in bytes. It fits the largest record with
	// every byte written as a six-character escape.
	MaxLine = 6*(backup.MaxTableName+backup.MaxKey+backup.MaxValue) + 4096

	whitespace    = " \t\r\n"
	byteOrderMark = "\ufeff"
)

// ErrHole means that text has zero bytes where records may have been.
var ErrHole = errors.New("the line has a run of zero bytes, as a power cut or an unfinished download leaves in place of rows; " +
	"copy the file again, or if they are data, write it as JSON or Parquet")

// A LineError is a mistake in the input.
type LineError struct {
	Line int64 // counted from 1
	Err  error
}

func (e *LineError) Error() string { return fmt.Sprintf("line %d: %v", e.Line, e.Err) }
func (e *LineError) Unwrap() error { return e.Err }

// A SetAside takes a bad record, with its line and its text. It returns nil if reading may go on without that record.
type SetAside func(line int64, text []byte, cause error) error

// Try returns a [*LineError] unless the record is set aside. A line that shows the whole input to be wrong never is,
// nor is one with a run of zero bytes, which may stand where any number of records were.
func (s SetAside) Try(line int64, text []byte, cause error) error {
	if s != nil && bytes.Contains(text, []byte("\x00\x00\x00\x00")) {
		return &LineError{line, ErrHole}
	}
	if s != nil && !errors.Is(cause, ErrDeletion) && !errors.Is(cause, errExportFailed) {
		if cause = s(line, text, cause); cause == nil {
			return nil
		}
	}
	return &LineError{line, cause}
}

// TryJSON is [SetAside.Try] for bad JSON. It never sets aside text that may be several records, which would count as one.
func (s SetAside) TryJSON(line int64, text []byte, cause error) error {
	if s != nil && mayBeSeveral(text) {
		return &LineError{line, fmt.Errorf("%w; the line may hold several records, so it is not set aside", cause)}
	}
	return s.Try(line, text, cause)
}

// mayBeSeveral reports whether an object begins in text after one has ended. Quotes are ignored, since one may be missing.
func mayBeSeveral(text []byte) bool {
	var depth int
	var last byte // that is not white space
	var ended bool
	for _, c := range text {
		switch {
		case c == '{' && (ended || last == '}'):
			return true
		case c == '{':
			depth++
		case c == '}':
			depth--
			ended = ended || depth <= 0
		}
		if c > ' ' {
			last = c
		}
	}
	return false
}

// A Reader cuts its input into chunks of whole lines, which can be parsed in
// parallel. It takes CRLF, blank lines and byte-order marks, UTF-16's included.
type Reader struct {
	source   io.Reader
	in       *bufio.Reader // the decoded source; nil before the first chunk
	encoding Encoding
	lines    int64 // in the chunks so far
	marks    Marks
}

// A Chunk is a run of whole lines.
type Chunk struct {
	text      []byte
	firstLine int64
	encoding  Encoding
	deletes   bool // it may have deletions
}

// NewReader returns a Reader of in.
func NewReader(in io.Reader) *Reader { return &Reader{source: in} }

// Read calls each with every record of in, in order. The record's slices last
// only for the call.
func Read(in io.Reader, each func(Record) error) error {
	for r := NewReader(in); ; {
		chunk, err := r.Next(256 << 10)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := chunk.Records(func(_ int64, record Record) error { return each(record) }); err != nil {
			return err
		}
	}
}

// Next returns the next size bytes and the rest of their last line, or io.EOF.
// In place of that, input that has been cut short ends with [ErrCut].
func (r *Reader) Next(size int) (Chunk, error) {
	if r.in == nil {
		var err error
		if r.in, r.encoding, err = Decode(r.source); err != nil {
			return Chunk{}, err
		}
	}
	var memory []byte
	if freed, ok := freeTexts.Get().(*[]byte); ok {
		memory = *freed
	}
	buffer := bytes.NewBuffer(slices.Grow(memory[:0], size+r.in.Size()))
	_, err := io.CopyN(buffer, r.in, int64(size))
	text := buffer.Bytes()
	chunk := Chunk{firstLine: r.lines + 1, encoding: r.encoding}
	r.lines += int64(bytes.Count(text, []byte("\n"))) + 1
	lastLine := bytes.LastIndexByte(text, '\n') + 1
	for more := err == nil; more; more = errors.Is(err, bufio.ErrBufferFull) {
		var part []byte
		part, err = r.in.ReadSlice('\n')
		if text = append(text, part...); len(text)-lastLine > MaxLine {
			return Chunk{}, &LineError{r.lines, fmt.Errorf("the line passes %d bytes, more than any record with a value within the limit of 16 MiB", MaxLine)}
		}
	}
	if errors.Is(err, io.EOF) && len(text) == 0 {
		return Chunk{}, cmp.Or(r.marks.CheckWhole(), err)
	}
	if err != nil && (len(text) == 0 || !errors.Is(err, io.EOF)) {
		return Chunk{}, err
	}
	for line := range bytes.Lines(text) {
		r.marks.Add(line)
	}
	chunk.text = text
	return chunk, nil
}

var freeTexts sync.Pool

// Free lets later chunks use this one's memory.
func (c Chunk) Free() { freeTexts.Put(&c.text) }

// Size is the chunk's length in bytes. Its keys and values are no longer.
func (c Chunk) Size() int { return len(c.text) }

// Records calls each with every record and its line number. The record's slices
// last only for the call. A bad record ends it with a [*LineError].
func (c Chunk) Records(each func(line int64, record Record) error) error {
	return c.GoodRecords(each, nil)
}

// GoodRecords is [Chunk.Records], but tries to set bad records aside. A bad last line without its end is a sign of a cut, and never is.
func (c Chunk) GoodRecords(each func(line int64, record Record) error, setAside SetAside) error {
	p := parser{deletes: c.deletes}
	number := c.firstLine - 1
	for line := range bytes.Lines(c.text) {
		if number++; line[len(line)-1] != '\n' {
			setAside = nil
		}
		// Any line may have a mark, since files get concatenated.
		line = bytes.TrimSuffix(bytes.TrimPrefix(line, []byte(byteOrderMark)), []byte("\n"))
		if len(line) > 0 && line[len(line)-1] <= ' ' {
			line = bytes.TrimRight(line, whitespace)
		}
		if len(line) == 0 {
			continue
		}
		record, err := p.parse(line)
		if err = cmp.Or(c.encoding.Check(line), err); err != nil {
			err = setAside.TryJSON(number, line, err)
		} else {
			err = each(number, record)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
