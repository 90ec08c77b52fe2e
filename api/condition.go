package api

import (
	"bytes"
	"crypto/sha256"
)

// Holds reports whether the condition is true of a key that has value, or that is not found.
func (c *Condition) Holds(value []byte, found bool) bool {
	switch test := c.Test.(type) {
	case *Condition_Absent:
		return !found
	case *Condition_Value:
		return found && bytes.Equal(value, test.Value)
	case *Condition_ValueSha256:
		digest := sha256.Sum256(value)
		return found && bytes.Equal(digest[:], test.ValueSha256)
	}
	return false
}
