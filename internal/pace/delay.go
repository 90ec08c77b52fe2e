package pace

import "time"

// Two clocks drift apart by less than one part in maxDrift.
const maxDrift = 1000

// Delay finds how long one sender's messages have queued on their way. The two clocks need not agree, since
// it compares each message with the quickest so far.
type Delay struct {
	least    time.Duration // of arrival minus departure
	lastSeen time.Duration
	begun    bool
}

// Of returns the delay of a message that left at sent on its sender's clock, and arrived at now on this one's.
func (d *Delay) Of(sent, now time.Duration) time.Duration {
	if d.least += (now - d.lastSeen) / maxDrift; !d.begun || now-sent < d.least {
		d.least = now - sent
	}
	d.lastSeen, d.begun = now, true
	return now - sent - d.least
}
