package records

import (
	"bytes"
	"errors"
	"fmt"
	"io"
)

// Quoting says how a file's cells hold separators and line breaks.
type Quoting string

const (
	// Unstated reads the rows on which the other forms agree, and refuses the first on which they do not.
	Unstated Quoting = ""
	// CSV puts quotes around such a cell, and doubles those inside it, as spreadsheets do.
	CSV Quoting = "csv"
	// CSVNull is CSV in which \N without quotes is no value, as ClickHouse writes it.
	CSVNull Quoting = "csv-null"
	// Padded is CSV with a space after each separator.
	Padded Quoting = "padded"
	// Spark puts quotes around such a cell, and a backslash before each quote and backslash inside them.
	Spark Quoting = "spark"
	// MySQLCSV is Backslash with quotes around cells, as MySQL writes with ENCLOSED BY.
	MySQLCSV Quoting = "mysql-csv"
	// Backslash writes \t, \n and \\, and \N for no value, as PostgreSQL, MySQL and ClickHouse do between tabs.
	Backslash Quoting = "backslash"
	// None has no such cells, so every character is text.
	None Quoting = "none"
)

// Quotings lists the forms that can be stated.
var Quotings = []Quoting{CSV, CSVNull, Padded, Spark, MySQLCSV, Backslash, None}

// endsEveryRow reports whether all programs that write the form put a line end after the last row too.
func (q Quoting) endsEveryRow() bool {
	return q == CSVNull || q == Spark || q == MySQLCSV || q == Backslash
}

// escapesQuotes reports whether a backslash inside quotes begins an escape.
func (q Quoting) escapesQuotes() bool { return q == Spark || q == MySQLCSV }

// escapes gives the byte that a character after a backslash stands for.
var escapes = map[byte]byte{'\\': '\\', '\'': '\'', '"': '"', 't': '\t', 'n': '\n', 'r': '\r', 'b': '\b', 'f': '\f', 'v': '\v', '0': 0}

const nullCell = `\N`

// These refuse a row whose form is not stated, and that two forms read differently.
var (
	errLeadingQuote = errors.New("a cell begins with a quote, which may be text or may enclose the cell; " + whichForm)
	errBackslash    = errors.New("a backslash may be text, or begin an escape; " + whichForm)
	errStrayCR      = errors.New("the row has a CR that is not the header's line end; pass --quoting csv if it ends the line, or if it is text, --quoting backslash for MySQL's file and --quoting none for others")
	errUnquotedCR   = errors.New("the row has a CR outside quotes that is not the header's line end; pass --quoting csv if it ends the row, or if it is text, write the file again with all cells in quotes")
	errQuotedEscape = errors.New(`a cell in quotes has \\, \", \0 or a backslash before a line break, which may be text or an escape; pass --quoting spark for Spark's file, --quoting mysql-csv for MySQL's, --quoting csv-null for ClickHouse's, or --quoting csv if backslashes are text`)
	errBareEscape   = errors.New(`a cell without quotes has \\, \0 or a backslash at its end, which may be text or an escape; pass --quoting backslash for MySQL's file, --quoting spark for Spark's, or --quoting csv if backslashes are text`)
	errBareNull     = errors.New(`a cell is \N, which may be text or no value; pass --quoting mysql-csv for MySQL's file, --quoting csv-null for ClickHouse's, --quoting spark for Spark's, or --quoting csv if it is text`)
	errPadding      = errors.New("a space follows a separator, as in the header, and may be part of either that or the cell; pass --quoting padded to drop such spaces, or --quoting csv to keep them")
)

const whichForm = "pass --quoting csv for a spreadsheet's or DuckDB's file, --quoting spark for Spark's, --quoting csv-null for ClickHouse's CSV, " +
	"--quoting backslash for its TSV, PostgreSQL's or MySQL's, --quoting mysql-csv for MySQL's with ENCLOSED BY, or --quoting none if every character is text"

// doubtCell returns the refusal of a cell without quotes that another form would read differently, or nil.
func (r *rowReader) doubtCell(cell []byte) error {
	switch {
	case len(cell) == 0:
	case cell[0] == ' ' && r.spacedHeader && len(r.ends) > 0:
		return errPadding
	case r.quoting == CSV && string(cell) == nullCell:
		return errBareNull
	case r.quoting == CSV && !r.everQuoted && mayBeMySQLs(cell):
		return errBareEscape
	case r.quoting == CSV:
	case cell[0] == '"':
		return errLeadingQuote
	case bytes.IndexByte(cell, '\\') >= 0:
		return errBackslash
	}
	return nil
}

// mayBeMySQLs reports whether a cell without quotes has backslashes, and each begins an escape that MySQL writes.
// One at the end would escape the separator or line break.
func mayBeMySQLs(cell []byte) bool {
	_, rest, found := bytes.Cut(cell, []byte(`\`))
	for ; len(rest) > 0; _, rest, _ = bytes.Cut(rest[1:], []byte(`\`)) {
		if rest[0] != '\\' && rest[0] != '0' {
			return false
		}
	}
	return found
}

// mayEscape reports whether the text of a quoted cell, up to a quote or a line's end, has a backslash before another, a 0 or that end.
func mayEscape(part []byte) bool {
	return bytes.IndexByte(part, '\\') >= 0 &&
		(bytes.HasSuffix(bytes.TrimRight(part, "\r\n"), []byte(`\`)) || bytes.Contains(part, []byte(`\\`)) || bytes.Contains(part, []byte(`\0`)))
}

// readQuoted adds the quoted cell that leads start to the row, and returns what follows it on its last line.
func (r *rowReader) readQuoted(start []byte) (_ []byte, err error) {
	opened := r.lines
	doubting := r.unstated // until a doubled quote, which no form with escapes has
	for rest := start[1:]; len(r.text) <= maxRow; {
		end := r.quotedTextEnd(rest)
		if doubting && mayEscape(rest[:end]) {
			return nil, lineError(r.lines, errQuotedEscape)
		}
		r.text = append(r.text, rest[:end]...)
		switch rest = rest[end:]; {
		case len(rest) == 0:
			if rest, err = r.nextLine(); errors.Is(err, io.EOF) {
				return nil, lineError(opened, errOpenQuote)
			} else if err != nil {
				return nil, err
			}
		case rest[0] == '\\' && r.quoting == MySQLCSV:
			if err := r.addEscape(rest); err != nil {
				return nil, err
			}
			rest = rest[2:]
		case rest[0] == '\\':
			if len(rest) == 1 || rest[1] != '\\' && rest[1] != '"' {
				return nil, lineError(r.lines, fmt.Errorf("%.2q is no escape of Spark's; if backslashes are text, pass --quoting csv", rest))
			}
			r.text, rest = append(r.text, rest[1]), rest[2:]
		case r.endsCell(rest[1:]):
			return rest[1:], nil
		case rest[1] == '"' && !r.quoting.escapesQuotes():
			r.text, rest, doubting = append(r.text, '"'), rest[2:], false
		default:
			return nil, lineError(opened, fmt.Errorf(`%.20q follows a cell's closing quote, on line %d; a quote inside quotes is "" with --quoting csv and \" with --quoting spark; if quotes are text, pass --quoting none`,
				bytes.TrimRight(rest[1:], "\r\n"), r.lines))
		}
	}
	return nil, lineError(opened, errTooLong)
}

// quotedTextEnd returns how many bytes of a quoted cell's line stand for themselves.
func (r *rowReader) quotedTextEnd(rest []byte) int {
	var end int
	if r.quoting.escapesQuotes() {
		end = bytes.IndexAny(rest, `"\`)
	} else {
		end = bytes.IndexByte(rest, '"')
	}
	if end < 0 {
		return len(rest)
	}
	return end
}

// readEscaped adds the cell that leads rest to the row, and returns what follows it on its last line.
func (r *rowReader) readEscaped(rest []byte) (_ []byte, err error) {
	for !r.endsCell(rest) {
		if rest[0] != '\\' {
			r.text, rest = append(r.text, rest[0]), rest[1:]
			continue
		}
		if err := r.addEscape(rest); err != nil {
			return nil, err
		}
		c := rest[1]
		r.endsInEscapedCRLF = string(rest[1:]) == "\r\n"
		if rest = rest[2:]; len(rest) == 0 && (c == '\n' || c == '\r') {
			if rest, err = r.nextLine(); errors.Is(err, io.EOF) {
				return nil, lineError(r.lines, errors.New("the file ends with a line break inside a cell, so it is cut short"))
			} else if err != nil {
				return nil, err
			}
		}
	}
	return rest, nil
}

// addEscape adds the byte that the first two of rest stand for to the row.
func (r *rowReader) addEscape(rest []byte) error {
	if len(rest) == 1 {
		return lineError(r.lines, errors.New("the file ends with a backslash, so it is cut short"))
	}
	meant, known := escapes[rest[1]]
	switch {
	case known:
	case rest[1] == '\r' || r.endsCell(rest[1:]): // MySQL escapes a separator or line break with a backslash alone
		meant = rest[1]
	case r.quoting == MySQLCSV:
		return lineError(r.lines, fmt.Errorf("%.2q is no escape; if backslashes are text, pass --quoting csv", rest))
	default:
		return lineError(r.lines, fmt.Errorf("%.2q is no escape; if backslashes are text, pass --quoting none", rest))
	}
	if r.text = append(r.text, meant); len(r.text) > maxRow {
		return lineError(r.line, errTooLong)
	}
	return nil
}
