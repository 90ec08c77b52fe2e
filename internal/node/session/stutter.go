package session

import (
	"slices"
	"time"
)

// stutter holds how late the process was for its last beats, as it is when it is frozen or gets no processor time.
type stutter struct {
	late [16]time.Duration
	next int
}

func (s *stutter) note(late time.Duration) {
	s.late[s.next], s.next = late, (s.next+1)%len(s.late)
}

// mean leaves the worst beat out, since one pause is no stutter.
func (s *stutter) mean() (sum time.Duration) {
	for _, late := range s.late {
		sum += late
	}
	return (sum - slices.Max(s.late[:])) / time.Duration(len(s.late)-1)
}
