package meter

import (
	"bytes"
	"math/rand/v2"
	"slices"

	"github.com/longshore-db/longshore/internal/base/keys"
)

const (
	// A shard's keys are sampled, by their load, once it has had sampleFrom in a window.
	sampleFrom = 16
	sampleKeys = 128
	// leastSample is enough to tell how a key divides the load.
	leastSample = 48
	// longestEdge is past the name of any key group.
	longestEdge = keys.PrefixLen + 1024
	// An edge leaves each side at least one part in leastPart of the load.
	leastPart = 6
)

// A sample holds keys at which a shard could end.
type sample [][]byte

func (s *sample) add(key []byte) {
	if group := keys.Group(key[keys.PrefixLen:]); group != nil {
		key = key[:keys.PrefixLen+len(group)]
	}
	key = bytes.Clone(key[:min(len(key), longestEdge)])
	if len(*s) < sampleKeys {
		*s = append(*s, key)
	} else {
		(*s)[rand.IntN(sampleKeys)] = key
	}
}

// dividedBy reports whether an edge leaves enough of a sorted sample on each side.
func (s sample) dividedBy(edge []byte) bool {
	left, _ := slices.BinarySearchFunc(s, edge, bytes.Compare)
	return len(s) > 0 && min(left, len(s)-left)*leastPart >= len(s)
}

// Edges are the keys that have divided a shard's load in two samples in a row, in order. So there are none
// if one key or key group has nearly all of it, or if it moves on through the keys, as appends do.
type Edges [][]byte

// A trend follows a shard's samples from window to window.
type trend struct {
	last, next sample // next is too small so far
	edges      Edges
}

func (t *trend) add(more sample) {
	if t.next = append(t.next, more...); len(t.next) < leastSample {
		return
	}
	slices.SortFunc(t.next, bytes.Compare)
	t.edges = slices.DeleteFunc(Edges(slices.Clone(t.next)), func(key []byte) bool { return !t.last.dividedBy(key) || !t.next.dividedBy(key) })
	t.last, t.next = t.next, nil
}
