package schedule

import (
	"slices"
	"sort"
	"time"
)

const (
	// horizon is the longest span over which a Meter gives a rate.
	horizon = 30 * time.Minute
	// Memory is the span of a worker's usual speed.
	Memory = 30 * time.Second
	// Recent is the span of the speeds that move work. It covers several reports.
	Recent = 3 * time.Second
)

// Meter measures a rate over a sliding window. Its clock runs only for the intervals that it is
// given, so time in which there was nothing to do does not lower the rate.
type Meter struct {
	samples []sample // all but the last are at least a hundredth of Memory apart
	older   []sample // from before those, at least a third of Memory apart
}

type sample struct {
	at    time.Duration
	total int64
}

// Add notes an amount that took an interval, which may be zero.
func (m *Meter) Add(interval time.Duration, amount int64) {
	if m.samples == nil {
		m.samples = []sample{{}}
	}
	n := len(m.samples)
	last := m.samples[n-1]
	if n > 1 && last.at-m.samples[n-2].at < Memory/100 {
		m.samples = m.samples[:n-1]
	}
	m.samples = append(m.samples, sample{last.at + interval, last.total + amount})
	for len(m.samples) > 2 && last.at-m.samples[1].at >= Memory {
		if len(m.older) == 0 || m.samples[0].at-m.older[len(m.older)-1].at >= Memory/3 {
			m.older = append(m.older, m.samples[0])
		}
		m.samples = m.samples[1:]
	}
	for len(m.older) > 1 && last.at-m.older[1].at >= horizon {
		m.older = m.older[1:]
	}
}

// Span returns so many seconds as a span for Rate. They may be infinite.
func Span(seconds float64) time.Duration {
	return time.Duration(min(seconds, horizon.Seconds()) * float64(time.Second))
}

// Rate returns the amount a second over the last span, or over all that has been measured if that
// is less. It reports false until that is half of Recent.
func (m *Meter) Rate(span time.Duration) (rate float64, known bool) {
	if len(m.samples) == 0 {
		return 0, false
	}
	last := m.samples[len(m.samples)-1]
	from := m.before(last.at - span)
	if last.at-from.at < min(span, Recent/2) {
		return 0, false
	}
	return last.rateSince(from), true
}

// Typical is Rate, but as the median over five parts of the span. So a slow start or a short outage does not lower it.
func (m *Meter) Typical(span time.Duration) (rate float64, known bool) {
	var rates [5]float64
	part := min(span, m.Measured()) / time.Duration(len(rates))
	if part < Recent/3 {
		return m.Rate(min(span, Recent))
	}
	to := m.before(m.Measured())
	for i := range rates {
		from := m.before(m.Measured() - time.Duration(i+1)*part)
		if from.at == to.at {
			return m.Rate(span) // its samples are too few
		}
		rates[i], to = to.rateSince(from), from
	}
	slices.Sort(rates[:])
	return rates[len(rates)/2], true
}

// before returns the last sample up to a time, or else the first of all.
func (m *Meter) before(at time.Duration) sample {
	samples := m.samples
	if len(m.older) > 0 && at < samples[0].at {
		samples = m.older
	}
	return samples[max(0, sort.Search(len(samples), func(i int) bool { return samples[i].at > at })-1)]
}

func (s sample) rateSince(from sample) float64 {
	return max(0, float64(s.total-from.total)) / (s.at - from.at).Seconds()
}

// Measured returns the sum of all the intervals.
func (m *Meter) Measured() time.Duration {
	if len(m.samples) == 0 {
		return 0
	}
	return m.samples[len(m.samples)-1].at
}

// Credible returns an estimate of the seconds that some bytes will take, or -1 if a measured rate says something far from it.
func Credible(seconds float64, bytes int64, rate float64) float64 {
	const ratio, slack = 3, 2 // the slack is in seconds
	if rate == 0 {
		return -1
	}
	if other := float64(bytes) / rate; max(seconds, other) > ratio*min(seconds, other)+slack {
		return -1
	}
	return seconds
}
