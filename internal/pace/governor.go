package pace

import "time"

const (
	// GovernorStep is the shortest time that one Load of a disk should cover.
	GovernorStep = 150 * time.Millisecond

	// However busy clients keep a resource, background work gets one part in BackgroundShare, so that no load can stop a repair.
	BackgroundShare = 4

	// A disk is saturated if it is congested for saturatedShare of the time.
	saturatedShare = 0.4
	// Work that is slower than minRate is not what makes clients wait.
	minRate = 2 << 20
)

// Load is what happened at a disk or a link in one step.
type Load struct {
	Time  time.Duration
	Bytes int64 // of background work, and of the clients' that went ahead of it
	// Congested is the time during which an operation had queued for longer than an idle disk takes.
	Congested time.Duration
	// ClientBytes is the clients' part of a link's Bytes, and Delay the time for which nearly all of those queued.
	ClientBytes int64
	Delay       time.Duration
	// Backlog says that more background work was waiting, and Held that some of it waited for the rate.
	Backlog, Held bool
}

func (s Load) rate() float64 { return float64(s.Bytes) / s.Time.Seconds() }

func (s Load) clientRate() float64 { return float64(s.ClientBytes) / s.Time.Seconds() }

func (s Load) saturated() bool {
	return s.Backlog && s.Congested.Seconds() >= saturatedShare*s.Time.Seconds() && s.rate() >= minRate
}

// A Governor sets the rate of background work at a resource that clients use too.
type Governor interface {
	// Tick advances by one step of work. A limit outlasts any pause between steps, so later work begins under it.
	Tick(Load)
	// Rate returns the bytes a second that may be used in all, or zero for no limit.
	Rate() float64
}
