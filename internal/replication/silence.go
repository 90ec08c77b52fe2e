package replication

// In this host's own beats, so that a host that was paused or starved does not take everyone
// else for dead.
const (
	deadAfter   = 5             // for a peer with no recent false alarms
	longestGap  = 4 * deadAfter // a longer silence is an outage, and not slowness
	alarmMemory = 60            // how long a false alarm counts
)

// silence decides when a peer counts as unheard. One false alarm is forgiven. After a second the
// limit follows the gaps: where every host is overloaded, each alarm causes elections and resent
// entries, which cause the next alarm.
type silence struct {
	beats int // since the last frame
	extra int // beats allowed beyond deadAfter
	wary  int // beats until the last gap over deadAfter is forgotten
}

func (s *silence) heard() bool { return s.beats <= deadAfter+s.extra }

func (s *silence) beat() {
	s.beats++
	if s.wary = max(s.wary-1, 0); s.wary == 0 && s.beats <= deadAfter {
		s.extra = 0
	}
}

// skip has the next beat find the peer unheard.
func (s *silence) skip() { s.beats = max(s.beats, deadAfter+s.extra) }

// end notes a frame, which may be the first of a new run of the peer.
func (s *silence) end(restarted bool) {
	switch {
	case restarted || s.beats > longestGap:
		s.extra, s.wary = 0, 0
	case s.beats > deadAfter:
		if s.wary > 0 {
			s.extra = max(s.extra, min(2*s.beats, longestGap)-deadAfter)
		}
		s.wary = alarmMemory
	}
	s.beats = 0
}
