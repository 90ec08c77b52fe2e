// Package ledger judges what reads return after a move to another cluster, from the writes that clients have sent.
package ledger

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"time"
)

// Never is when a write whose outcome is unknown was acknowledged. Other times here are Unix nanoseconds.
const Never = math.MaxInt64

// A Write is one that a client has sent. A key's first write stands for what the backup had.
type Write struct {
	Value        []byte // nil deletes the key
	Began, Acked int64
}

// A Ledger needs each key to have one request under way at most, so that its writes are in order. The zero Ledger allows no write to be lost.
//
// A lost cluster takes with it the writes after some moment, the cut. Each read then narrows down when that was,
// and all must agree on one moment, which is no earlier than the promotion has said.
type Ledger struct {
	// The writes that were acknowledged between these times may have been lost.
	promised, lost int64
	// The cut lies between these.
	cutAfter, cutBefore int64
}

// Lose notes that the cluster was lost just now, and that its successor claims every write acknowledged before a time.
func (l *Ledger) Lose(promised time.Time) {
	*l = Ledger{promised: promised.UnixNano(), lost: time.Now().UnixNano(), cutBefore: Never}
}

// Check fails unless a key can have a value after its writes.
func (l *Ledger) Check(writes []Write, value []byte) error {
	matches, after, before := 0, int64(0), int64(Never)
	firstLost, overwritten := int64(Never), false
	for _, w := range slices.Backward(writes) {
		if bytes.Equal(w.Value, value) && (!overwritten || w.Acked == Never) {
			if matches, after, before = matches+1, w.Began, firstLost; w.Began > l.lost {
				after = 0
			}
		}
		if l.promised <= w.Acked && w.Acked <= l.lost {
			firstLost = w.Acked
		} else if w.Acked != Never {
			overwritten = true
		}
	}
	if matches == 0 {
		return fmt.Errorf("after %d writes, it has a value of %d bytes that was overwritten or never written", len(writes)-1, len(value))
	}
	if matches == 1 && l.lost > 0 { // two deletions look alike
		if l.cutAfter, l.cutBefore = max(l.cutAfter, after), min(l.cutBefore, before); l.cutAfter > l.cutBefore {
			return fmt.Errorf("the tables are at no one moment: they have a write that began %v after another, which they lack, was acknowledged", time.Duration(l.cutAfter-l.cutBefore))
		}
	}
	return nil
}
