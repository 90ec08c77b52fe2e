package pace

import (
	"math"
	"time"
)

const (
	throttleStep   = 100 * time.Millisecond
	stepAnswers    = 6 // fewer say too little, so a step waits for them
	throttleMemory = time.Second

	// Limiting begins when this many of the recent answers, and this share, were 503s.
	engageCount = 6
	engageShare = 0.12
	// The rate settles where a share of requests is refused. Some must be, or the store would have
	// room to spare; and a store that refuses a few at random must not slow anything. The share is
	// tolerance over the rate's square root: slower nodes put up with more, which evens nodes out.
	tolerance            = 0.75
	minTarget, maxTarget = 0.03, 0.2

	// Each step, the rate moves by throttleGain times the distance from that share.
	throttleGain = 0.4
	maxGrowth    = 0.3
	// Once cleanRun expected 503s have not come, the store has room and growth speeds up.
	cleanRun = 4

	// A run of burstRefusals that then lasts for throttleMemory is an outage, which says nothing about the rate that the store
	// bears. It is over once burstAccepted answers in a row are accepted, and the rate is then what it was before.
	burstRefusals = 16
	burstAccepted = 3

	minRequestRate = 2
	// Limiting ends when it has held nothing back for this long.
	releaseAfter = 10 * time.Second
)

// Throttle limits a node's requests to one store to a little more than that store accepts.
type Throttle struct {
	rate float64 // requests a second; zero while there is no limit

	elapsed           time.Duration // in this step
	accepted, refused int
	held              bool

	recentAccepted, recentRefused float64 // a second
	lastAccepted                  float64
	clean                         int
	unneeded                      time.Duration

	run    int           // refusals in a row
	before float64       // the rate when they began
	outage time.Duration // since they reached burstRefusals; zero if they have not
}

// Rate returns the requests a second to send, or zero for no limit.
func (t *Throttle) Rate() float64 { return t.rate }

// Answered notes whether the store refused a request for its rate.
func (t *Throttle) Answered(refused bool) {
	if refused {
		if t.run == 0 { // an acceptance among refusals is a limit, not the end of an outage
			t.before, t.outage = t.rate, 0
		}
		t.refused++
		t.run++
		t.clean = 0
		return
	}
	t.accepted++
	t.clean++
	if t.run = 0; t.outage >= throttleMemory && t.clean == burstAccepted {
		*t = Throttle{rate: t.before}
	} else if t.outage < throttleMemory {
		t.outage = 0
	}
}

// Held notes that a request had to wait for Rate.
func (t *Throttle) Held() { t.held = true }

// Tick lets dt pass.
func (t *Throttle) Tick(dt time.Duration) {
	if t.run >= burstRefusals {
		t.outage += dt
	}
	if t.elapsed += dt; t.elapsed < throttleStep || t.accepted+t.refused < stepAnswers && t.elapsed < throttleMemory {
		return
	}
	accepted, refused := float64(t.accepted)/t.elapsed.Seconds(), float64(t.refused)/t.elapsed.Seconds()
	t.recentAccepted = Smooth(t.recentAccepted, accepted, t.elapsed, throttleMemory)
	t.recentRefused = Smooth(t.recentRefused, refused, t.elapsed, throttleMemory)
	switch {
	case t.rate > 0 && t.outage > 0: // slower requests would only notice its end later
	case t.rate > 0 && t.accepted+t.refused > 0:
		t.adjust(accepted+refused, refused/(accepted+refused))
	case t.rate == 0 && t.recentRefused >= engageCount && t.recentRefused >= engageShare*(t.recentAccepted+t.recentRefused):
		t.rate, t.unneeded = max((accepted+t.lastAccepted)/2, 4*minRequestRate), 0
	}
	t.lastAccepted = accepted
	t.elapsed, t.accepted, t.refused, t.held = 0, 0, 0, false
}

func (t *Throttle) adjust(sent, refusedShare float64) {
	target := clamp(tolerance/math.Sqrt(t.rate), minTarget, maxTarget)
	growth := throttleGain * (target - refusedShare)
	if missing := float64(t.clean) * target; missing > cleanRun && growth > 0 {
		growth = min(growth*missing/2, maxGrowth)
	}
	if t.held || growth < 0 || t.rate < 2*sent {
		t.rate = max(t.rate*(1+growth), minRequestRate)
	}
	if t.unneeded += t.elapsed; t.held {
		t.unneeded = 0
	} else if t.unneeded > releaseAfter {
		t.rate = 0
	}
}
