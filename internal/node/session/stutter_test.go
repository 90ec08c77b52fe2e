package session

import (
	"testing"
	"time"
)

func TestOnePauseIsNoStutter(t *testing.T) {
	var s stutter
	if s.note(time.Minute); s.mean() != 0 {
		t.Errorf("after one pause the mean is %v", s.mean())
	}
	for range len(s.late) / 2 {
		s.note(600 * time.Millisecond)
		s.note(0)
	}
	if s.mean() != 280*time.Millisecond {
		t.Errorf("with every other beat late, the mean is %v", s.mean())
	}
}
