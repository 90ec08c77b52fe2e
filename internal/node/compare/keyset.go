package compare

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/longshore-db/longshore/internal/base/limits"
)

const (
	// All of a node's key sets take at most 1/memoryPerKeyByte of its memory.
	memoryPerKeyByte = 16
	// keyBytes is about what a digest takes, with the spare room of its slice or map.
	keyBytes = 24
)

var errForgotten = errors.New("the keys that differ have not been kept")

func mostKeys() int64 { return limits.Memory() / memoryPerKeyByte / keyBytes }

// A digest stands for a key, however long that is.
type digest [16]byte

func digestOf(key []byte) digest {
	sum := sha256.Sum256(key)
	return digest(sum[:len(digest{})])
}

func compareDigests(a, b digest) int { return bytes.Compare(a[:], b[:]) }

// A keySet has the keys of a held part for which its patch has writes. If the node has no memory for one more, the set forgets
// them all, and from then on says that it cannot tell. It is safe for concurrent use.
type keySet struct {
	// ofNode and ofPatch count its keys, with those of other sets.
	ofNode, ofPatch *atomic.Int64

	mu                  sync.Mutex
	compared            []digest
	later               map[digest]uint64 // the attempt that was last given its write
	unsorted, forgotten bool
}

// add takes a key that the comparison has found to differ.
func (s *keySet) add(key []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.makeRoomLocked() {
		s.compared = append(s.compared, digestOf(key))
		s.unsorted = true
	}
}

// addIfAbsent takes a key that has been written since, and reports whether it is new to an attempt of the leader's.
// It fails if the set cannot tell, or keep it.
func (s *keySet) addIfAbsent(key []byte, attempt uint64) (added bool, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unsorted {
		slices.SortFunc(s.compared, compareDigests)
		s.unsorted = false
	}
	d := digestOf(key)
	_, compared := slices.BinarySearchFunc(s.compared, d, compareDigests)
	if given, later := s.later[d]; compared || later && given == attempt {
		return false, nil
	} else if !later && !s.makeRoomLocked() {
		return false, errForgotten
	}
	if s.later == nil {
		s.later = map[digest]uint64{}
	}
	s.later[d] = attempt
	return true, nil
}

// makeRoomLocked counts one more key, or else forgets all.
func (s *keySet) makeRoomLocked() bool {
	if s.forgotten || s.ofNode.Load() >= mostKeys() {
		s.forgetLocked()
		return false
	}
	s.count(1)
	return true
}

func (s *keySet) count(keys int64) {
	s.ofNode.Add(keys)
	s.ofPatch.Add(keys)
}

func (s *keySet) forget() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.forgetLocked()
}

func (s *keySet) forgetLocked() {
	s.count(-int64(len(s.compared) + len(s.later)))
	s.compared, s.later, s.forgotten = nil, nil, true
}
