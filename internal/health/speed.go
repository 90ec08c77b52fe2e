package health

import (
	"cmp"
	"slices"
	"time"
)

// Rate returns the node's download rate when it last had work, in bytes a
// second, and whether that is a measure of the present.
func (n *Status) Rate() (rate float64, current bool) { return n.meter.rate, n.Live && n.meter.current }

// RateOver returns a live node's download rate over the last span, and false
// if it has not had work for that long. The span is at most Memory.
func (n *Status) RateOver(span time.Duration) (float64, bool) {
	rate, ok := n.meter.over(span)
	return rate, ok && n.Live
}

// Speed is RateOver with credit for the replicas that the node has synced, attached and
// read back meanwhile, since a node that is busy with those may download nothing.
func (n *Status) Speed(span time.Duration) (float64, bool) {
	fetched, ok := n.RateOver(span)
	loaded, _ := n.finished.over(span)
	return max(fetched, (fetched+loaded)/2), ok
}

// Waiting reports whether the node's rate is set by the store or by the peers that it copies from,
// in every job that it has work for, and so says nothing about it.
func (n *Status) Waiting() bool {
	for job := range n.Left {
		if report := n.Jobs[job]; report != nil && (!report.Waiting || report.Trouble != "") {
			return false
		}
	}
	return true
}

// Waited returns the share of the last span that the node spent Waiting.
func (n *Status) Waited(span time.Duration) float64 {
	perSecond, _ := n.waited.over(span)
	return perSecond / float64(time.Second)
}

// usual returns the node's speed over all that is remembered of its last spell of work: at least 1, or 0 if unknown.
func (n *Status) usual() float64 {
	if samples := n.meter.samples; len(samples) > 0 {
		if speed, ok := n.Speed(samples[len(samples)-1].at.Sub(samples[0].at)); ok {
			return max(speed, 1)
		}
	}
	return n.formerly
}

func (n *Status) pause() {
	n.formerly = n.usual()
	n.meter.pause()
	n.finished.pause()
	n.waited.pause()
}

// Speeds returns the usual speed of each usable node, and their median, which
// stands in for a node not yet measured. All are zero if none has been.
func (v *View) Speeds() (speeds map[string]float64, median float64) {
	speeds = map[string]float64{}
	var known []float64
	for _, n := range v.Usable() {
		if speeds[n.Name] = v.nodes[n.Name].usual(); speeds[n.Name] > 0 {
			known = append(known, speeds[n.Name])
		}
	}
	median = Median(known)
	for name, speed := range speeds {
		speeds[name] = cmp.Or(speed, median)
	}
	// A node that has been named may have slowed down lately, and lost its work before that could show.
	for _, job := range v.Running() {
		for _, name := range job.ExemptNodes {
			if speeds[name] > 0 && v.nodes[name].usual() > 0 {
				speeds[name] = min(speeds[name], max(v.nodes[name].meter.rate, 1))
			}
		}
	}
	return speeds, median
}

// Median sorts values and returns the middle one, or zero.
func Median(values []float64) float64 {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[len(values)/2]
}

// Ahead returns the node's work left, in bytes. A replica that is fetched counts as half done.
func (n *Status) Ahead() float64 { return float64(n.Backlog() + n.Piled/2) }
