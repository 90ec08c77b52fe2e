package health

import (
	"sort"
	"time"
)

// meter measures rates over sliding windows of uninterrupted work.
type meter struct {
	samples []sample // all but the last are at least spacing apart
	rate    float64  // over window
	current bool
}

type sample struct {
	at    time.Time
	total int64
}

const (
	// Memory is the longest span over which a node's rate is known.
	Memory  = 30 * time.Second
	window  = 1400 * time.Millisecond
	spacing = 100 * time.Millisecond
)

func (m *meter) add(now time.Time, bytes int64) {
	if n := len(m.samples); n > 0 {
		bytes += m.samples[n-1].total
		if n > 1 && m.samples[n-1].at.Sub(m.samples[n-2].at) < spacing {
			m.samples = m.samples[:n-1]
		}
	}
	m.samples = append(m.samples, sample{now, bytes})
	for len(m.samples) > 2 && now.Sub(m.samples[1].at) >= Memory {
		m.samples = m.samples[1:]
	}
	if rate, ok := m.over(window); ok {
		m.rate, m.current = rate, true
	}
}

// over returns the rate over the shortest stretch that is at least span, and at least window.
func (m *meter) over(span time.Duration) (rate float64, ok bool) {
	if len(m.samples) == 0 {
		return 0, false
	}
	last := m.samples[len(m.samples)-1]
	i := sort.Search(len(m.samples), func(i int) bool { return last.at.Sub(m.samples[i].at) < max(span, window) })
	if i == 0 {
		return 0, false
	}
	from := m.samples[i-1]
	return float64(last.total-from.total) / last.at.Sub(from.at).Seconds(), true
}

func (m *meter) pause() { m.samples, m.current = nil, false }
