package jsonl

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"strconv"
	"strings"
)

// The marks stand before the closing brace of an export's first and last line. To JSON they are white space, and no string
// can hold them, since it would have to escape the tabs. Before each stands a number in binary, with a tab for 1 and a space for 0.
// Its low bits are the export's id, which tells whose mark it is. Above them, the closing mark has the export's [tally].
// Exports of earlier releases lack the numbers.
const (
	openingMark = "\t \t"
	closingMark = " \t\t"
	idBits      = 16
	sumBits     = 32
)

// ErrCut means that the input lacks lines of a [Guard]'s output.
var ErrCut = errors.New("it lacks lines of an export, so it has been cut short or has lost a part; " +
	"export again, or if it was edited on purpose, pass it through `jq -c .`")

var (
	toBlanks   = strings.NewReplacer("0", " ", "1", "\t")
	fromBlanks = strings.NewReplacer(" ", "0", "\t", "1")
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// A tally stands for some lines, in any order.
type tally struct {
	lines int64
	sum   uint32 // of their CRC-32Cs, without marks and newlines
}

func (t tally) plus(other tally) tally { return tally{t.lines + other.lines, t.sum + other.sum} }

// opening returns the mark of an export's first line.
func opening(id uint16) []byte { return []byte(toBlanks.Replace(fmt.Sprintf("%b", id)) + openingMark) }

// closing returns the mark of an export's last line.
func closing(id uint16, all tally) []byte {
	return []byte(toBlanks.Replace(fmt.Sprintf("%b%0*b%0*b", all.lines, sumBits, all.sum, idBits, id)) + closingMark)
}

// cutMark returns what precedes a record's mark, and the parts of the mark's number, which are zero if it has none.
func cutMark(record []byte, mark string) (text []byte, id uint16, stated tally, found bool) {
	if record, found = bytes.CutSuffix(record, []byte(mark+"}")); !found {
		return nil, 0, tally{}, false
	}
	text = bytes.TrimRight(record, " \t")
	digits := fromBlanks.Replace(string(record[len(text):]))
	split := max(len(digits)-sumBits-idBits, 0)
	lines, _ := strconv.ParseInt(digits[:split], 2, 64)
	low, _ := strconv.ParseUint(digits[split:], 2, 64)
	return text, uint16(low), tally{lines, uint32(low >> idBits)}, true
}

// Marks follows the marks of the exports in an input. Whole exports may be joined, with other lines around them, or sorted together.
type Marks struct {
	open      int64  // opening marks less closing ones
	ids       uint16 // the same for the sums of their ids
	all       tally
	recent    tally // from the last opening mark on
	stated    tally // by all closing marks
	misplaced bool  // a closing mark did not state the recent lines
}

// Add takes the next record, or a blank line.
func (m *Marks) Add(record []byte) {
	if record = bytes.TrimSpace(bytes.TrimPrefix(record, []byte(byteOrderMark))); len(record) == 0 {
		return
	}
	if len(record) < held || record[len(record)-held] != '\t' {
		m.count(record)
	} else if text, id, _, found := cutMark(record, openingMark); found {
		m.ids += id
		m.open++
		m.recent = tally{}
		m.count(slices.Concat(text, []byte("}")))
	} else if text, id, stated, found := cutMark(record, closingMark); found {
		m.ids -= id
		m.open--
		m.count(slices.Concat(text, []byte("}")))
		m.stated = m.stated.plus(stated)
		m.misplaced = m.misplaced || stated.lines > 0 && stated != m.recent
	} else {
		m.count(record)
	}
}

func (m *Marks) count(unmarked []byte) {
	line := tally{1, crc32.Checksum(unmarked, castagnoli)}
	m.all, m.recent = m.all.plus(line), m.recent.plus(line)
}

// CheckWhole returns [ErrCut] unless every export has both its marks and just its lines between them. Lines may be
// anywhere, as after sorting, if the input has just those of the exports.
func (m *Marks) CheckWhole() error {
	switch {
	case m.open != 0 || m.ids != 0:
		return ErrCut
	case !m.misplaced || m.all == m.stated:
		return nil
	case m.all.lines < m.stated.lines:
		return fmt.Errorf("the input has %d of %d lines: %w", m.all.lines, m.stated.lines, ErrCut)
	}
	return fmt.Errorf("either lines were changed or added inside an export, or %w", ErrCut)
}
