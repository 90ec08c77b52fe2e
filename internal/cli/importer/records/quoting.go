package records

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
)

// Quoting says how a file's cells hold separators and line breaks.
type Quoting string

const (
	// Unstated leaves the form to the file. Between commas and semicolons it is CSV.
	Unstated Quoting = ""
	// CSV puts quotes around such a cell, and doubles those inside it, as spreadsheets do.
	CSV Quoting = "csv"
	// None has no such cells, so every character is text.
	None Quoting = "none"
	// Backslash writes \t, \n and \\, and \N for no value, as PostgreSQL and MySQL do.
	Backslash Quoting = "backslash"
)

// escapes gives the byte that a letter after a backslash stands for.
var escapes = map[byte]byte{'\\': '\\', 't': '\t', 'n': '\n', 'r': '\r', 'b': '\b', 'f': '\f', 'v': '\v', '0': 0}

const nullCell = `\N`

// A formFinder reads rows between tabs or bars, which programs write in all three forms. A row that only one form
// can explain settles the file's. Until then, rows that read in two ways are noted, and the file is refused if it ends so.
type formFinder struct {
	rows    *rowReader
	columns int
	settled bool // as rows.quoting

	unquoted int64 // the first line of a row that has lost quotes which may be text
	joined   int64 // the first line of a row that has taken in lines which may be rows
	doubled  bool  // a quoted cell had a doubled quote, which hardly occurs in text
	bare     bool  // a cell had a quote and was not quoted, which hardly occurs in CSV

	escaped    int64 // the first line with a backslash, and no doubled quote
	notEscaped bool  // some backslash begins no escape

	headerInLF bool  // the header ends in a bare LF
	strayCR    int64 // the first line of a row that has a CR at either end nevertheless
}

// next is rowReader.next. In place of io.EOF it fails if the rows may have been misread.
func (f *formFinder) next() error {
	err := f.readRow()
	afterCR := false // the blank row before it may be the start of its first cell
	for err == nil && f.rows.blank() {
		afterCR = f.rows.endsInBareCR
		err = f.readRow()
	}
	switch quoted := f.settled && f.rows.quoting == CSV; {
	case err == nil && f.unquoted > 0 && f.enclosesARow():
		f.joined = f.rows.line
		return f.ambiguous()
	case quoted:
	case err == nil:
		f.bare = f.bare || !f.rows.quoted && bytes.IndexByte(f.rows.text, '"') >= 0
		f.noteBackslashes()
		if f.headerInLF && (f.rows.endsInCR || afterCR) {
			f.strayCR = cmp.Or(f.strayCR, f.rows.line)
		}
	case !errors.Is(err, io.EOF):
	case f.joined > 0 || f.unquoted > 0 && (!f.doubled || f.bare):
		return f.ambiguous()
	case f.escaped > 0 && !f.notEscaped:
		return lineError(f.escaped, errors.New(`a backslash may be text, or begin an escape as PostgreSQL and MySQL write them; pass --quoting none for text, or --quoting backslash`))
	case f.strayCR > 0:
		return lineError(f.strayCR, errors.New("the row begins or ends in a CR that the header lacks; pass --quoting none if it is text, or --quoting csv if it ends the line"))
	}
	return err
}

func (f *formFinder) ambiguous() error {
	return lineError(cmp.Or(f.joined, f.unquoted), errors.New("a cell begins with a quote, which may be text or may enclose the cell; "+
		"pass --quoting csv for a spreadsheet's file, --quoting backslash for PostgreSQL's or MySQL's, or --quoting none if every character is text"))
}

func (f *formFinder) readRow() error {
	r := f.rows
	if f.settled {
		return r.readRow()
	}
	continued := bytes.HasSuffix(r.text, []byte{'\\'}) // the last row's line break may have been escaped
	start := r.keep()
	defer r.stopKeeping()
	readAs := func(quoting Quoting) error {
		r.lines, r.quoting = start, quoting
		return r.readRow()
	}
	fits := func(err error) bool { return err == nil && (len(r.ends) == f.columns || r.blank()) }

	err := readAs(CSV)
	if !r.quoted {
		return err
	}
	asCSV, end := fits(err), r.lines
	allFit := func(quoting Quoting) bool {
		all := fits(readAs(quoting))
		for asCSV && all && r.lines < end {
			all = fits(r.readRow())
		}
		return all
	}
	switch asText := allFit(None); {
	case !asText && !f.notEscaped && (continued || allFit(Backslash)):
		if f.joined = cmp.Or(f.joined, start+1); !asCSV {
			return f.ambiguous()
		}
	case !asText:
		f.settled = true
	case !asCSV && f.unquoted > 0:
		return f.ambiguous()
	case !asCSV:
		f.settled = true
		return readAs(None)
	case end > start+1:
		f.joined = cmp.Or(f.joined, start+1)
	}
	f.unquoted = cmp.Or(f.unquoted, start+1)
	err = readAs(CSV)
	f.doubled = f.doubled || r.doubled
	return err
}

// enclosesARow reports whether a cell has a whole line that could be a row. A stray quote has then most likely taken
// in the rows of an unquoted file, even if some ragged line fits no other form.
func (f *formFinder) enclosesARow() bool {
	for i := 0; i < len(f.rows.ends) && f.rows.lines > f.rows.line+1; i++ {
		lines := bytes.Split(f.rows.cell(i), []byte{'\n'})
		if len(lines) > 2 && slices.ContainsFunc(lines[1:len(lines)-1], func(line []byte) bool {
			return f.columns > 1 && bytes.Count(line, []byte{f.rows.separator}) == f.columns-1
		}) {
			return true
		}
	}
	return false
}

func (f *formFinder) noteBackslashes() {
	if f.notEscaped || f.joined > 0 || bytes.IndexByte(f.rows.text, '\\') < 0 {
		return
	}
	for i := range f.rows.ends {
		cell := f.rows.cell(i)
		if string(cell) == nullCell || !f.rows.doubled {
			f.escaped = cmp.Or(f.escaped, f.rows.line)
		}
		f.notEscaped = f.notEscaped || string(cell) != nullCell && !onlyEscapes(cell)
	}
}

// onlyEscapes reports whether each backslash in a cell begins one of escapes, or comes before the separator or line break that ends it.
func onlyEscapes(cell []byte) bool {
	for {
		_, after, _ := bytes.Cut(cell, []byte{'\\'})
		if len(after) == 0 {
			return true
		}
		if _, known := escapes[after[0]]; !known {
			return false
		}
		cell = after[1:]
	}
}

// readEscaped adds the cell that leads rest to the row, and returns what follows it on its last line.
func (r *rowReader) readEscaped(rest []byte) (_ []byte, err error) {
	if after, found := bytes.CutPrefix(rest, []byte(nullCell)); found && r.endsCell(after) {
		r.nulls = append(r.nulls, len(r.ends))
		return after, nil
	}
	for !r.endsCell(rest) {
		if rest[0] != '\\' {
			r.text, rest = append(r.text, rest[0]), rest[1:]
			continue
		}
		if len(rest) == 1 {
			return nil, lineError(r.lines, errors.New("the file ends with a backslash, so it is cut short"))
		}
		c := rest[1]
		meant, known := escapes[c]
		switch {
		case known:
		case c == '\r' || r.endsCell(rest[1:]): // MySQL escapes a separator or line break with a backslash alone
			meant = c
		default:
			return nil, lineError(r.lines, fmt.Errorf("%.2q is no escape; if backslashes are text, pass --quoting none", rest))
		}
		if r.text, rest = append(r.text, meant), rest[2:]; len(r.text) > maxRow {
			return nil, lineError(r.line, errTooLong)
		}
		if len(rest) == 0 && (c == '\n' || c == '\r') {
			if rest, err = r.nextLine(); err != nil && !errors.Is(err, io.EOF) {
				return nil, err
			}
		}
	}
	return rest, nil
}
