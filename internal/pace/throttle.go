package pace

import (
	"math"
	"time"
)

const (
	throttleStep = 100 * time.Millisecond
	stepAnswers  = 6 // fewer say too little, so a step waits for them

	// Limiting begins when this many of the recent answers, and this share, were refusals.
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
	// Once cleanRun expected refusals have not come, the store has room and growth speeds up.
	cleanRun = 4

	// Failures count as they happen while the store goes on to serve curedShare of the requests that it fails.
	// Otherwise only those count that it has served.
	curedShare = 0.5

	// Errors that do not ask for fewer requests start a limit on trial, at trialShare of the answers. After a
	// shortTrial, the limit ends if the rate has halved and their share has not. The next trial then waits for longHold.
	trialShare = 0.25

	minRequestRate = 2
)

// Throttle limits a node's requests to one store to a little more than that store accepts.
//
// An error's code does not prove that the rate caused it: a store may answer 503 for an object that it cannot
// read, or for everything while it is down. So failures count only as far as the store goes on to serve the
// requests that it has failed. Nor does a code rule it out, so other errors are paced too, for as long as that helps.
// Limiting ends when it has held nothing back for shortHold.
type Throttle struct {
	rate float64 // requests a second; zero while there is no limit

	elapsed time.Duration // in this step
	step    answers       // counts
	held    bool

	last, recent answers // a second: in the last step, and smoothed
	counted      answers // as recent, but only with the failures that count
	failedShare  float64 // of the recent answers
	clean        float64 // requests served since the last step with a failure that counted
	unneeded     time.Duration

	trial     *trial // nil if there is no limit, or the store asked for it
	trialWait time.Duration
}

// trial describes how a limit on trial began.
type trial struct {
	rate, failedShare float64
	age               time.Duration
}

// answers sorts how a store met requests.
type answers struct {
	accepted float64
	refused  float64 // the store asked for fewer requests
	failed   float64 // any other error
	cured    float64 // earlier refusals and failures of the accepted requests
}

func (a answers) failures() float64 { return a.refused + a.failed }

// smoothed moves a towards a sample that covers dt.
func (a answers) smoothed(sample answers, dt time.Duration) answers {
	smooth := func(mean, sample float64) float64 { return Smooth(mean, sample, dt, Memory) }
	return answers{smooth(a.accepted, sample.accepted), smooth(a.refused, sample.refused), smooth(a.failed, sample.failed), smooth(a.cured, sample.cured)}
}

// Rate returns the requests a second to send, or zero for no limit.
func (t *Throttle) Rate() float64 { return t.rate }

// Served notes that the store accepted a request, which had failed so many times before.
func (t *Throttle) Served(failures int) {
	t.step.accepted++
	t.step.cured += float64(failures)
}

// Failed notes that the store did not accept a request, and whether it asked for fewer.
func (t *Throttle) Failed(slowDown bool) {
	if slowDown {
		t.step.refused++
	} else {
		t.step.failed++
	}
}

// Held notes that a request had to wait for Rate.
func (t *Throttle) Held() { t.held = true }

// Tick lets dt pass.
func (t *Throttle) Tick(dt time.Duration) {
	t.trialWait = max(t.trialWait-dt, 0)
	if t.elapsed += dt; t.elapsed < throttleStep || t.step.accepted+t.step.failures() < stepAnswers && t.elapsed < Memory {
		return
	}
	seconds := t.elapsed.Seconds()
	now := answers{t.step.accepted / seconds, t.step.refused / seconds, t.step.failed / seconds, t.step.cured / seconds}
	// This step's cures count only from the next, so that the end of an outage does not look like a limit.
	counted, recent := now, t.recent.smoothed(now, t.elapsed)
	if t.recent.cured <= curedShare*recent.failures() {
		counted.refused, counted.failed = min(now.refused, t.last.cured), min(now.failed, t.last.cured)
	}
	t.recent, t.counted = recent, t.counted.smoothed(counted, t.elapsed)
	if now.accepted > 0 { // in an outage, slower requests would only notice its end later
		t.failedShare = Smooth(t.failedShare, counted.failures()/(counted.accepted+counted.failures()), t.elapsed, Memory)
		t.steer(counted)
	}
	t.last, t.elapsed, t.step, t.held = now, 0, answers{}, false
}

// steer starts, moves or ends the limit after a step.
func (t *Throttle) steer(now answers) {
	switch {
	case t.rate == 0:
		t.engage(max((now.accepted+t.last.accepted)/2, 4*minRequestRate))
	case t.trial == nil:
		t.adjust(now.accepted, now.refused)
	default:
		t.adjust(now.accepted, now.failures())
		if t.trial.age += t.elapsed; t.trial.age >= shortTrial && t.rate < t.trial.rate/2 && t.failedShare > t.trial.failedShare/2 {
			t.rate, t.trialWait = 0, longHold
		}
	}
	if t.rate == 0 {
		t.trial, t.unneeded, t.clean = nil, 0, 0
	}
}

// engage starts a limit at the given rate, if enough requests have failed lately.
func (t *Throttle) engage(rate float64) {
	c := t.counted
	switch share := c.failures() / (c.accepted + c.failures()); {
	case c.refused >= engageCount && c.refused >= engageShare*(c.accepted+c.refused):
		t.rate = rate
	case c.failures() >= engageCount && share >= trialShare && t.trialWait == 0:
		t.rate, t.trial = rate, &trial{rate: rate, failedShare: t.recent.failures() / (t.recent.accepted + t.recent.failures())}
	}
}

// adjust moves the rate after a step with so many acceptances and refusals a second.
func (t *Throttle) adjust(accepted, refused float64) {
	if t.clean += t.step.accepted; refused > 0 {
		t.clean = 0
	}
	sent := accepted + refused
	target := clamp(tolerance/math.Sqrt(t.rate), minTarget, maxTarget)
	growth := throttleGain * (target - refused/sent)
	if missing := t.clean * target; missing > cleanRun && growth > 0 {
		growth = min(growth*missing/2, maxGrowth)
	}
	if t.held || growth < 0 || t.rate < 2*sent {
		t.rate = max(t.rate*(1+growth), minRequestRate)
	}
	if t.unneeded += t.elapsed; t.held {
		t.unneeded = 0
	} else if t.unneeded > shortHold {
		t.rate = 0
	}
}
