package jsonl

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"
	"strings"
)

// The marks stand before the closing brace of an export's first and last line. To JSON they are white space, and no string
// can hold them, since it would have to escape the tabs. Before the closing mark stands the number of lines, in binary,
// with a tab for 1 and a space for 0. Exports of earlier releases lack that.
const (
	openingMark = "\t \t"
	closingMark = " \t\t"
)

// ErrCut means that the input lacks lines of a [Guard]'s output.
var ErrCut = errors.New("it lacks lines of an export, so it has been cut short or has lost a part; " +
	"export again, or to import a part on purpose, pass it through `jq -c .`")

var (
	toBlanks   = strings.NewReplacer("0", " ", "1", "\t")
	fromBlanks = strings.NewReplacer(" ", "0", "\t", "1")
)

// closingFor returns the white space that ends an export of so many lines.
func closingFor(lines int64) string {
	return toBlanks.Replace(strconv.FormatInt(lines, 2)) + closingMark
}

// Marks follows the marks of the exports in an input. Whole exports may be joined, with other lines around them, or sorted together.
type Marks struct {
	records int64
	open    int64 // opening marks less closing ones
	before  int64 // the records before the last opening mark
	stated  int64 // the lines that all closing marks count
	lacking int64 // of those, the ones that were not between their marks
}

// Add takes the next record, or a blank line.
func (m *Marks) Add(record []byte) {
	for len(record) > 0 && record[len(record)-1] <= ' ' {
		record = record[:len(record)-1]
	}
	if len(record) == 0 {
		return
	}
	m.records++
	if len(record) < held || record[len(record)-held] != '\t' {
		return
	}
	if bytes.HasSuffix(record, []byte(openingMark+"}")) {
		m.open++
		m.before = m.records - 1
	} else if text, found := bytes.CutSuffix(record, []byte(closingMark+"}")); found {
		digits := text[len(bytes.TrimRight(text, " \t")):]
		lines, _ := strconv.ParseInt(fromBlanks.Replace(string(digits)), 2, 48) // zero if there are none
		m.open--
		m.stated += lines
		m.lacking += max(lines-(m.records-m.before), 0)
	}
}

// CheckWhole returns [ErrCut] unless every export has both its marks and its lines between them. Lines may be
// anywhere, as after sorting, if the input has just as many as the exports count.
func (m *Marks) CheckWhole() error {
	switch {
	case m.open != 0:
		return ErrCut
	case m.records < m.stated:
		return fmt.Errorf("the input has %d of %d lines: %w", m.records, m.stated, ErrCut)
	case m.records > m.stated && m.lacking > 0:
		return ErrCut
	}
	return nil
}
