package compare

import (
	"errors"
	"sync/atomic"
	"testing"
)

func TestAKeySetNeverGuesses(t *testing.T) {
	var ofNode, ofPatch atomic.Int64
	others := mostKeys() - 3
	ofNode.Store(others)
	s := &keySet{ofNode: &ofNode, ofPatch: &ofPatch}
	s.add([]byte("a"))
	s.add([]byte("b"))
	for i, step := range []struct {
		key   string
		added bool
		err   error
	}{{"a", false, nil}, {"b", false, nil}, {"c", true, nil}, {"c", false, nil}, {"d", false, errForgotten}, {"a", false, errForgotten}} {
		if added, err := s.addIfAbsent([]byte(step.key), 1); added != step.added || !errors.Is(err, step.err) {
			t.Errorf("step %d gives %v and %v, want %+v", i, added, err, step)
		}
	}
	if s.add([]byte("e")); ofNode.Load() != others || ofPatch.Load() != 0 {
		t.Errorf("a set that has forgotten its keys counts for %d", ofPatch.Load())
	}
}
