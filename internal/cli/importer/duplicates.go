package importer

import (
	"fmt"

	"github.com/longshore-db/longshore/internal/storage/jsonl"
)

// OnDuplicate says what becomes of a key that a table is given more than once.
type OnDuplicate int

// First and last go by the order of the inputs, and then of their lines.
const (
	Fail OnDuplicate = iota
	KeepFirst
	KeepLast
)

// A rank has the input's index, lineBits for the place in it, and the bit inexactRank.
const (
	lineBits = 40
	// inexactRank marks a record that was read back from a file, and has the least rank of that file's.
	inexactRank = 1
)

// rank orders the records of one key so that the one to keep is least. The place is a line or a record's number.
func (d OnDuplicate) rank(input int, place int64) int64 {
	rank := (int64(input)<<lineBits | place) << 1
	if d == KeepLast {
		return -rank
	}
	return rank
}

// duplicateError names both places of a repeated key, from the ranks that [Fail] gave them.
func duplicateError(inputs []Input, table string, key []byte, first, second int64) error {
	placeOf := func(rank int64) (input *Input, place int64) {
		return &inputs[rank>>1>>lineBits], rank >> 1 & (1<<lineBits - 1)
	}
	firstInput, firstPlace := placeOf(first)
	input, place := placeOf(second)
	where := fmt.Sprintf("line %d", firstPlace)
	if firstInput.hasRows {
		where = fmt.Sprintf("row %d", firstPlace)
	}
	if firstInput != input {
		where += " of " + firstInput.Name
	}
	if first&inexactRank != 0 {
		where += " or later"
	}
	err := fmt.Errorf("duplicate key %.64q in table %q, first given on %s; keep one of the two, or pass --on-duplicate first or last", key, table, where)
	if input.hasRows {
		return fmt.Errorf("%s: row %d: %w", input.Name, place, err)
	}
	return fmt.Errorf("%s: %w", input.Name, &jsonl.LineError{Line: place, Err: err})
}
