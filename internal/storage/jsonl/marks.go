package jsonl

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"
	"strings"
)

// The marks stand before the closing brace of an export's first and last line. To JSON they are white space, and no string
// can hold them, since it would have to escape the tabs. Before each stands a number in binary, with a tab for 1 and a space for 0.
// Its low bits are the export's id, which tells whose mark it is. The closing mark's other bits count the lines.
// Exports of earlier releases lack the numbers.
const (
	openingMark = "\t \t"
	closingMark = " \t\t"
	idBits      = 16
)

// ErrCut means that the input lacks lines of a [Guard]'s output.
var ErrCut = errors.New("it lacks lines of an export, so it has been cut short or has lost a part; " +
	"export again, or to import a part on purpose, pass it through `jq -c .`")

var (
	toBlanks   = strings.NewReplacer("0", " ", "1", "\t")
	fromBlanks = strings.NewReplacer(" ", "0", "\t", "1")
)

// numbered returns a mark with its number.
func numbered(mark string, lines int64, id uint16) []byte {
	return []byte(toBlanks.Replace(strconv.FormatInt(lines<<idBits|int64(id), 2)) + mark)
}

// cutMark reports whether a record has a mark, and returns the parts of its number, which are zero if it has none.
func cutMark(record []byte, mark string) (lines int64, id uint16, found bool) {
	text, found := bytes.CutSuffix(record, []byte(mark+"}"))
	digits := text[len(bytes.TrimRight(text, " \t")):]
	number, _ := strconv.ParseInt(fromBlanks.Replace(string(digits)), 2, 64)
	return number >> idBits, uint16(number), found
}

// Marks follows the marks of the exports in an input. Whole exports may be joined, with other lines around them, or sorted together.
type Marks struct {
	records   int64
	open      int64  // opening marks less closing ones
	ids       uint16 // the same for the sums of their ids
	before    int64  // the records before the last opening mark
	stated    int64  // the lines that all closing marks count
	misplaced bool   // a closing mark was not as far from the last opening mark as it says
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
	if _, id, found := cutMark(record, openingMark); found {
		m.ids += id
		m.open++
		m.before = m.records - 1
	} else if lines, id, found := cutMark(record, closingMark); found {
		m.ids -= id
		m.open--
		m.stated += lines
		m.misplaced = m.misplaced || lines > 0 && lines != m.records-m.before
	}
}

// CheckWhole returns [ErrCut] unless every export has both its marks and only its lines between them. Lines may be
// anywhere, as after sorting, if the input has just as many as the exports count.
func (m *Marks) CheckWhole() error {
	switch {
	case m.open != 0 || m.ids != 0:
		return ErrCut
	case m.records < m.stated:
		return fmt.Errorf("the input has %d of %d lines: %w", m.records, m.stated, ErrCut)
	case m.records > m.stated && m.misplaced:
		return fmt.Errorf("either lines were added inside an export, or %w", ErrCut)
	}
	return nil
}
