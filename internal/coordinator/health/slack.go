package health

import (
	"slices"
	"time"
)

// Where most nodes are heard late, the cause is shared: their processors, the network or this leader are overloaded. To give a node up
// then throws its work away, and has the others make connections and load that work again, so that yet more nodes are late.
// Every timeout on a node therefore grows with the silences that the median node keeps.

const (
	// usualGap is the longest that a healthy node's reports are apart.
	usualGap = 600 * time.Millisecond
	// gapMemory is for how long a longer gap counts.
	gapMemory = 30 * time.Second
	// slackRatio covers the latest node. On starved machines its gaps were up to five times the median node's.
	slackRatio = 8
	mostSlack  = time.Minute
)

// gaps holds the recent times of over usualGap between two of a node's reports, oldest first.
type gaps []gap

type gap struct {
	ended  time.Time
	length time.Duration
}

// recurring returns the second longest gap, since one pause is no overload. It forgets the old ones.
func (g *gaps) recurring(now time.Time) time.Duration {
	*g = slices.DeleteFunc(*g, func(old gap) bool { return now.Sub(old.ended) > gapMemory })
	longest, second := usualGap, usualGap
	for _, gap := range *g {
		longest, second = max(longest, gap.length), max(second, min(longest, gap.length))
	}
	return second
}

// noteGap is called for each report and each renewed session, before the node's time of reporting is set. It costs time in nodes at most once in a usualGap.
func (v *View) noteGap(n *Status) {
	if length := v.Now.Sub(n.reported); length > usualGap {
		n.gaps = append(n.gaps, gap{v.Now, length})
	}
	if v.Now.Sub(v.lag.nodesMeasured) < usualGap {
		return
	}
	var recurring, stutters []time.Duration
	for _, other := range v.nodes {
		if other.Live {
			recurring, stutters = append(recurring, other.gaps.recurring(v.Now)), append(stutters, other.account.stutter)
		}
	}
	if len(recurring) > 0 {
		v.lag.nodesMeasured, v.lag.nodesLate, v.lag.nodesStutter = v.Now, median(recurring)-usualGap, median(stutters)
	}
}

// MostAreLate reports whether the median node's reports keep coming so late that they say little of any one node.
func (v *View) MostAreLate() bool { return v.lag.nodesLate > time.Second }

// Slack returns the time to add to any timeout on a node. It is zero in a healthy cluster.
func (v *View) Slack() time.Duration { return min(slackRatio*v.lag.nodesLate, mostSlack) }

// Starved reports whether most nodes' processes wait long for a processor.
func (v *View) Starved() bool { return v.lag.nodesStutter > slowBeat }
