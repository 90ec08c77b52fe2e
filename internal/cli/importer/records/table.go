package records

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

// separatorLine is the first line with which some programs tell Excel their separator.
var separatorLine = regexp.MustCompile(`^"?sep=([\t !#-~])"?[\r\n]`)

// readTable reads a header and the rows under it.
func readTable(rows *rowReader, separators string, columns Columns, each func(Pair) error) error {
	names, err := readHeader(rows, separators, columns)
	if errors.Is(err, io.EOF) {
		return nil
	} else if err != nil {
		return err
	}
	h, err := newHeader(names, columns)
	if err != nil {
		return lineError(rows.line, err)
	}
	next := rows.next
	switch {
	case columns.Quoting == Unstated && hasManyForms(rows.separator) && !rows.quoted:
		next = (&formFinder{rows: rows, columns: len(names), settled: rows.quoting == None, headerInLF: rows.endsInLF}).next
	case rows.endsInLF && (columns.Quoting == None || columns.Quoting == Backslash):
		next = keepingCR(rows)
	}
	for {
		if err := next(); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		value, err := h.valueOf(rows)
		if err != nil {
			return lineError(rows.line, err)
		}
		if err := each(Pair{Line: rows.line, Key: rows.cell(h.key), Value: value}); err != nil {
			return err
		}
	}
}

// keepingCR returns rowReader.next for a file whose lines end in LF, and whose writer, like MySQL or SQLite, leaves a cell's CR as it is.
// In place of io.EOF it fails if every row ended in CR, since the header then most likely came from another program.
func keepingCR(rows *rowReader) func() error {
	rows.crIsText = true
	var someInLF, someInCR bool
	return func() error {
		err := rows.next()
		if errors.Is(err, io.EOF) && someInCR && !someInLF {
			return lineError(1, errors.New("the header ends in LF and every row in CR or CRLF, which may be text; give the header the rows' line end"))
		}
		someInLF, someInCR = someInLF || rows.endsInLF, someInCR || rows.endsInCR
		return err
	}
}

// hasManyForms reports whether programs disagree on how to quote between a separator.
func hasManyForms(separator byte) bool { return separator == '\t' || separator == '|' }

// readHeader returns the first row, and sets the separator of rows: the one that gives a column
// named key, then the one that gives most columns, then the earliest.
func readHeader(rows *rowReader, separators string, columns Columns) ([]string, error) {
	rows.keep()
	defer rows.stopKeeping()
	rows.lastLine = maxHeaderLines
	defer func() { rows.lastLine = 0 }()
	first, err := rows.nextLine()
	if err != nil {
		return nil, err
	}
	first = bytes.Clone(first)
	var skip int64
	if match := separatorLine.FindSubmatch(first); match != nil {
		separators, skip = string(match[1]), 1
	}
	read := func(separator byte) (names []string, err error) {
		rows.lines, rows.separator, rows.quoting = skip, separator, cmp.Or(columns.Quoting, CSV)
		err = rows.next()
		if err != nil && columns.Quoting == Unstated && hasManyForms(separator) && bytes.IndexByte(first, separator) >= 0 {
			rows.lines, rows.quoting = skip, None
			err = rows.next()
		}
		if err != nil {
			return nil, err
		}
		for i := range rows.ends {
			names = append(names, string(rows.cell(i)))
		}
		return names, nil
	}
	best, bestScore := separators[0], 1
	for _, separator := range []byte(separators) {
		names, _ := read(separator) // if none fits, the last read reports the error
		score := len(names)
		if indexOf(names, columns.Key) >= 0 {
			score += maxColumns
		}
		if score > bestScore {
			best, bestScore = separator, score
		}
	}
	// A header such as `id, name` shows that the file was written with a space after each separator.
	names, _ := read(best)
	unspaced := func(name string) bool { return !strings.HasPrefix(name, " ") }
	rows.padded = len(names) > 1 && unspaced(names[0]) && !slices.ContainsFunc(names[1:], unspaced)
	return read(best)
}

// indexOf finds a column by its exact name, or else the only one that differs in case or in the spaces around it.
func indexOf(names []string, name string) int {
	if i := slices.Index(names, name); i >= 0 {
		return i
	}
	similar := func(s string) bool { return strings.EqualFold(strings.TrimSpace(s), name) }
	i := slices.IndexFunc(names, similar)
	if slices.ContainsFunc(names[i+1:], similar) {
		return -1
	}
	return i
}

// A header says where a row has its key and value.
type header struct {
	key, value int      // indexes of cells; value is -1 for the whole row
	labels     [][]byte // `"name":` for each column, or nil for one that JSON values leave out
	object     []byte   // reused from row to row
}

func newHeader(names []string, columns Columns) (*header, error) {
	for _, name := range []string{columns.Key, cmp.Or(columns.Value, columns.Key)} {
		if indexOf(names, name) < 0 {
			return nil, fmt.Errorf("there is no column %q; the first row must name the columns, and it begins %.40q", name, names[:min(len(names), 20)])
		}
	}
	h := &header{key: indexOf(names, columns.Key), value: -1, labels: make([][]byte, len(names))}
	if columns.Value != "" {
		h.value = indexOf(names, columns.Value)
	}
	seen := map[string]int{}
	for i, name := range names {
		name = strings.TrimSpace(name)
		// Spreadsheets save unused columns with no name. Data frames save their index so, in the first.
		if name == "" && i > 0 {
			continue
		}
		if j, twice := seen[name]; twice && (h.value < 0 || j == h.key || j == h.value) {
			return nil, fmt.Errorf("columns %d and %d are both named %.40q; rename one", j+1, i+1, name)
		}
		seen[name] = i
		label, _ := jsontext.AppendQuote(nil, name) // fails only for invalid UTF-8
		h.labels[i] = append(label, ':')
	}
	return h, nil
}

// valueOf returns the value of the current row, which lasts until the next.
func (h *header) valueOf(row *rowReader) ([]byte, error) {
	if len(row.ends) != len(h.labels) {
		return nil, fmt.Errorf("the header has %d columns and this row has %d; every row needs them all, with quotes around a cell that holds %q or a line break", len(h.labels), len(row.ends), row.separator)
	}
	if h.value >= 0 && row.isNull(h.value) {
		return []byte("null"), nil // as for a JSON record
	}
	if h.value >= 0 {
		return row.cell(h.value), nil
	}
	h.object = append(h.object[:0], '{')
	for i, label := range h.labels {
		switch {
		case label != nil && row.isNull(i):
			h.object = append(append(h.object, label...), "null,"...)
		case label != nil:
			h.object, _ = jsontext.AppendQuote(append(h.object, label...), row.cell(i)) // fails only for invalid UTF-8
			h.object = append(h.object, ',')
		case len(row.cell(i)) > 0:
			return nil, fmt.Errorf("column %d holds %.40q and has no name; name it in the header", i+1, row.cell(i))
		}
	}
	h.object[len(h.object)-1] = '}'
	return h.object, nil
}
