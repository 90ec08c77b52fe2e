package upload

import (
	"bytes"
	"slices"
	"sync"
)

const (
	// A keySet that passes maxRanges joins its ranges in pairs.
	maxRanges = 32
	// comparedBytes is how much of a key a keySet looks at.
	comparedBytes = 72
)

// A keySet holds some keys in little memory, and with them some others. The zero value is empty.
type keySet struct {
	mu     sync.Mutex
	all    bool
	ranges []keyRange // in order
}

// A keyRange has the keys whose first comparedBytes lie from first to last, inclusive.
type keyRange struct{ first, last []byte }

func shortened(key []byte) []byte { return key[:min(len(key), comparedBytes)] }

// find returns the first range that does not end before a shortened key.
func (s *keySet) find(key []byte) int {
	i, _ := slices.BinarySearchFunc(s.ranges, key, func(r keyRange, key []byte) int { return bytes.Compare(r.last, key) })
	return i
}

// add adds a key, or for nil all keys.
func (s *keySet) add(key []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.all = s.all || key == nil; s.all {
		s.ranges = nil
		return
	}
	key = shortened(key)
	i := s.find(key)
	if i < len(s.ranges) && bytes.Compare(s.ranges[i].first, key) <= 0 {
		return
	}
	key = bytes.Clone(key)
	if s.ranges = slices.Insert(s.ranges, i, keyRange{key, key}); len(s.ranges) > maxRanges {
		joined := s.ranges[:0]
		for pair := range slices.Chunk(s.ranges, 2) {
			joined = append(joined, keyRange{pair[0].first, pair[len(pair)-1].last})
		}
		s.ranges = joined
	}
}

// mayHave reports whether the set has any key from first to last, inclusive.
func (s *keySet) mayHave(first, last []byte) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	i := s.find(shortened(first))
	return s.all || i < len(s.ranges) && bytes.Compare(s.ranges[i].first, shortened(last)) <= 0
}
