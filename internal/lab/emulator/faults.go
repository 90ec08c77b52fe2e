package emulator

import (
	"hash/crc32"
	"math"
	"net/http"
	"strings"
	"time"
)

// Faults says what goes wrong. Rates are shares of requests, from 0 to 1.
type Faults struct {
	// Match limits every fault to the objects whose key contains it.
	Match string

	Errors   float64 // answered 500 InternalError
	Cuts     float64 // the connection closes partway through the body
	Stalls   float64 // the body stops partway for StallFor, then goes on
	StallFor time.Duration
	Flips    float64 // one bit of the body is wrong

	// Unservable is the share of data files that are refused every time, each with a status of its own: 400, 500 or 503.
	Unservable float64

	Down     bool // connections close without an answer
	SlowDown bool // 503 SlowDown
	Denied   bool // 403 AccessDenied
	ReadOnly bool // the same, for all but GET
	Archived bool // reads get 403 InvalidObjectState
	// Expired answers 400 ExpiredToken, except to requests signed with AccessKeyID.
	Expired bool
	// AccessKeyID, if set, is the only one accepted.
	AccessKeyID string
}

// SetFaults replaces the faults for requests that arrive from now on.
func (s *Server) SetFaults(f Faults) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.faults = f
}

// fate is what happens to one request.
type fate struct {
	latency   time.Duration
	down      bool
	refusal   error
	cut, flip bool
	stall     time.Duration
	where     float64 // the share of the body that comes before a cut, stall or flip
}

func (f fate) faulty() bool { return f.down || f.refusal != nil || f.cut || f.flip || f.stall > 0 }

// normalP99 is the 99th percentile of the standard normal distribution.
const normalP99 = 2.3263

// draw decides a request's fate. One seed gives one sequence of fates, in order of arrival.
func (s *Server) draw(r *request) fate {
	s.mu.Lock()
	defer s.mu.Unlock()
	c, faults := &s.config, &s.faults
	f := fate{latency: c.Latency}
	if s.Instant.Load() {
		f.latency = 0
	} else if c.Latency > 0 && c.LatencyP99 > c.Latency {
		tail := float64(c.LatencyP99) / float64(c.Latency)
		f.latency = time.Duration(float64(c.Latency) * math.Pow(tail, s.random.NormFloat64()/normalP99))
	}
	if !strings.Contains(r.key, faults.Match) {
		return f
	}
	happens := func(rate float64) bool { return s.random.Float64() < rate }
	trusted := faults.AccessKeyID != "" && strings.Contains(r.Header.Get("Authorization"), "Credential="+faults.AccessKeyID+"/")
	readsObject := r.Method == http.MethodGet && r.key != ""
	hash := crc32.ChecksumIEEE([]byte(r.key))
	switch {
	case faults.Down:
		f.down = true
	case faults.SlowDown:
		f.refusal = errSlowDown
	case faults.Expired && !trusted:
		f.refusal = errExpired
	case faults.AccessKeyID != "" && !trusted:
		f.refusal = errUnknownKey
	case faults.Denied, faults.ReadOnly && r.Method != http.MethodGet:
		f.refusal = errDenied
	case faults.Archived && readsObject:
		f.refusal = errArchived
	case readsObject && strings.HasSuffix(r.key, ".sst") && float64(hash) < faults.Unservable*(1<<32):
		f.refusal = []error{errBadArgument, errInternal, errSlowDown}[hash%3]
	case happens(faults.Errors):
		f.refusal = errInternal
	case readsObject:
		f.cut, f.flip, f.where = happens(faults.Cuts), happens(faults.Flips), s.random.Float64()
		if happens(faults.Stalls) {
			f.stall = faults.StallFor
		}
	}
	return f
}
