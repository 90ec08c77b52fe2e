package api

import (
	"bytes"
	"crypto/sha256"
)

// Limits of a request with several keys, with which it fits in one entry of a shard's log.
const (
	// MaxItems counts its writes, conditions or keys.
	MaxItems = 10_000
	// MaxBytes counts their keys and values. It has room for the largest pair with a condition on its digest.
	MaxBytes = 16<<20 + 256<<10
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
