package pace

import (
	"cmp"
	"math"
	"testing"
	"time"
)

// A fluidLink is a link with one queue, and work that keeps at most 100 ms of its bytes in it. Package budget has a finer model.
type fluidLink struct {
	LinkGovernor
	queued float64 // bytes
	// foreign returns the delay that something else adds to a step.
	foreign func(step int) time.Duration
	steps   int
	// congested is for how long the queue has held over 50 ms.
	congested time.Duration
}

// run returns the share of the capacity that work uses for a time.
func (l *fluidLink) run(capacity float64, length time.Duration) (used float64) {
	for left := length; left > 0; l.steps++ {
		dt := l.Step()
		room := capacity * (dt + 100*time.Millisecond).Seconds()
		wanted := l.queued + cmp.Or(l.Rate(), math.Inf(1))*dt.Seconds()
		carried := min(wanted, capacity*dt.Seconds())
		l.queued = min(wanted, room) - carried
		s := Load{Time: dt, Bytes: int64(carried), Delay: time.Duration(l.queued / capacity * float64(time.Second)), Backlog: true, Held: wanted < room}
		if s.Delay > 50*time.Millisecond {
			l.congested += dt
		}
		if l.foreign != nil {
			s.Delay += l.foreign(l.steps)
		}
		l.Tick(s)
		used, left = used+carried/capacity/length.Seconds(), left-dt
	}
	return used
}

func TestLinkGovernorFollowsTheCapacityFromBelow(t *testing.T) {
	var l fluidLink
	for _, capacity := range []float64{250e6, 55e6, 250e6} {
		l.run(capacity, longHold+shortTrial)
		l.congested = 0
		if used := l.run(capacity, 5*longHold); used < 0.97 || l.congested > 3*time.Second {
			t.Errorf("used %.2f of %.0f B/s, with a long queue for %v", used, capacity, l.congested)
		}
	}
}

// A sender's full link delays every message, and a busy processor does at times, however little this node asks of its own link.
func TestLinkGovernorGivesUpLittleForDelayThatItDoesNotCause(t *testing.T) {
	for _, every := range []int{1, 2, 5, 10, 30} {
		l := fluidLink{foreign: func(step int) time.Duration { return 20 * time.Millisecond * time.Duration(1-min(step%every, 1)) }}
		l.run(10e6, shortHold) // so the first capacity is far too low
		l.run(100e6, longHold)
		if used := l.run(100e6, 10*longHold); used < 0.83 || every == 1 && used < 0.88 {
			t.Errorf("with one step in %d late, work used %.2f of the capacity", every, used)
		}
	}
}

func TestLinkGovernorSoonCorrectsACapacityMeasuredInAStall(t *testing.T) {
	var l fluidLink
	l.run(100e6, shortHold)
	l.run(5e6, 3*longTrial)
	l.run(100e6, shortHold)
	if used := l.run(100e6, shortHold); used < 0.95 {
		t.Errorf("10 s after a stall, used %.2f of the capacity", used)
	}
}

// A busy processor has bytes counted late, so that a step seems slow and its messages late.
func TestLinkGovernorIsNotMisledByABusyProcessor(t *testing.T) {
	for _, counted := range []int64{5e4, 1e6, 9e6} {
		var l fluidLink
		l.Tick(Load{Time: linkStep, Bytes: counted, Delay: linkStep, Backlog: true})
		l.run(50e6, 2*shortTrial+time.Second)
		if used := l.run(50e6, shortHold); used < 0.95 || l.Rate() > 50e6 {
			t.Errorf("after a step of %d bytes, work used %.2f of the capacity, with a limit of %.0f B/s", counted, used, l.Rate())
		}
	}
}

func TestLinkGovernorLimitsOnlyWorkThatFillsALinkWithAQueue(t *testing.T) {
	for name, change := range map[string]func(*Load){
		"":                       func(*Load) {},
		"another bottleneck":     func(s *Load) { s.Backlog = false },
		"a short delay":          func(s *Load) { s.Delay /= 10 },
		"the clients' own burst": func(s *Load) { s.ClientBytes = s.Bytes * 9 / 10 },
	} {
		s := Load{Time: linkStep, Bytes: 7e6, Backlog: true}
		g, late := new(LinkGovernor), s
		late.Delay = 20 * time.Millisecond
		change(&late)
		for s.ClientBytes = late.ClientBytes; g.age < shortTrial; {
			g.Tick(s)
		}
		if g.Tick(late); g.Rate() > 0 != (name == "") {
			t.Errorf("with %q, the limit is %.0f B/s", name, g.Rate())
		}
	}
}

// A governor sees no pause, so later work is just more steps.
func TestLinkGovernorKeepsItsLimitForLaterWorkUnlessTheCapacityHasFallen(t *testing.T) {
	for capacity, most := range map[float64]time.Duration{100e6: 0, 40e6: 2 * time.Second} {
		var l fluidLink
		l.run(100e6, 15*time.Second)
		l.congested = 0
		if used := l.run(capacity, 20*time.Second); used < 0.9 || l.congested > most {
			t.Errorf("later work used %.2f of %.0f B/s, with a long queue for %v", used, capacity, l.congested)
		}
	}
}

func TestADelayIsFoundWhateverTheClocksSay(t *testing.T) {
	const ms = time.Millisecond
	for _, offset := range []time.Duration{0, time.Hour, -time.Hour} {
		for _, drift := range []float64{0, 5e-4, -5e-4} {
			var d Delay
			for i := range 1000 {
				sent, queued := time.Duration(i*100)*ms, time.Duration(i%4*10)*ms
				got := d.Of(sent+offset+time.Duration(drift*float64(sent)), sent+30*ms+queued)
				if (got - queued).Abs() > ms {
					t.Fatalf("with clocks %v apart and a drift of %v, message %d queued for %v, not %v", offset, drift, i, queued, got)
				}
			}
		}
	}
}
