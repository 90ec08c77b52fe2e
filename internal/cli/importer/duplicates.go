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

// lineBits is how many low bits of a rank hold the place in an input. The input's index is above them.
const lineBits = 40

// rank orders the records of one key so that the one to keep is least. The place is a line or a record's number.
func (d OnDuplicate) rank(input int, place int64) int64 {
	rank := int64(input)<<lineBits | place
	if d == KeepLast {
		return -rank
	}
	return rank
}

// duplicateError names both places of a repeated key, from the ranks that [Fail] gave them.
func duplicateError(inputs []Input, table string, key []byte, first, second int64) error {
	const lineMask = 1<<lineBits - 1
	where := fmt.Sprintf("line %d", first&lineMask)
	if first>>lineBits != second>>lineBits {
		where += " of " + inputs[first>>lineBits].Name
	}
	err := fmt.Errorf("duplicate key %.64q in table %q, first given on %s; keep one of the two, or pass --on-duplicate first or last", key, table, where)
	return fmt.Errorf("%s: %w", inputs[second>>lineBits].Name, &jsonl.LineError{Line: second & lineMask, Err: err})
}
