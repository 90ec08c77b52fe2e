package health

import (
	"time"

	"github.com/longshore-db/longshore/internal/coordinator/schedule"
)

// lag measures how far the leader itself is behind.
type lag struct {
	caughtUp time.Time     // when it last had no changed shard left to look at
	longest  time.Duration // between two such times, of late
	until    time.Time     // when that is forgotten
}

// note is called in each of the leader's turns.
func (l *lag) note(now time.Time, behind bool) {
	if since := min(now.Sub(l.caughtUp), schedule.Memory); since >= l.longest || now.After(l.until) {
		l.longest, l.until = since, now.Add(schedule.Recent)
	}
	if !behind {
		l.caughtUp = now
	}
}

// Lag returns how much longer than usual a change has lately waited for this leader, whether that was busy, paused or writing
// its log. Reports may be as much out of date, and nodes may have waited as long for orders, so that is not held against them.
func (v *View) Lag() time.Duration {
	return max(0, v.lag.longest-time.Duration(schedule.Delay*float64(time.Second)))
}

// nextReportDelay returns how long a node's report was queued, given that of the one before, and how far apart the two were
// taken and sent. A busy leader leaves reports in their streams, for longer the more a node sends. The sum leaks
// a hundredth of the time, so that a node's slow clock does not add up to a delay.
func nextReportDelay(before, takenApart, sentApart time.Duration) time.Duration {
	return max(0, before+takenApart-sentApart-sentApart/100)
}
