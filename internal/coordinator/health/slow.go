package health

import (
	"slices"
	"time"

	"github.com/longshore-db/longshore/internal/pb"
)

// A node is failing only beside its peers, since the cluster works around it by using them. This file finds the nodes that
// are slow by a fixed measure, so that they are named even if all are alike. No work is taken from them.

const (
	// A disk is slow once its test writes have taken over slowDiskSync for debtLimit, and until they have not for as long.
	slowDiskSync = 2 * slowSync
	// freezeMemory is how long a node stays slow after a merge has run out of time waiting for it, unless it freezes a replica.
	freezeMemory = 10 * time.Minute
)

// slowness is one node's record of being slow.
type slowness struct {
	disk         bool
	contrary     time.Duration // for how long its test writes have said otherwise than disk
	missedFreeze time.Time     // zero if it has frozen a replica since
}

// noteSync counts a step of time in which the node's last test write had taken delay.
func (s *slowness) noteSync(delay, step time.Duration) {
	if s.contrary += step; (delay > slowDiskSync) == s.disk {
		s.contrary = 0
	} else if s.contrary >= debtLimit {
		s.disk, s.contrary = !s.disk, 0
	}
}

// MissedFreeze notes that a merge has run out of time, against the nodes for which its right shard is waiting.
// A slow disk explains it well enough, as the others may only have waited for that one's vote. So does this leader, if orders
// and reports have waited for it for half of the merge's time.
func (v *View) MissedFreeze(right *pb.Shard) {
	if slices.ContainsFunc(right.Replicas, func(r *pb.Replica) bool { return v.Status(r.Node).account.slowness.disk }) {
		return
	}
	for _, o := range v.owed(right.Id) {
		if n := v.Status(o.node); v.Lag()+n.reportDelay < right.Freeze.Limit()/2 {
			n.account.slowness.missedFreeze = v.Now
		}
	}
}

// Slowness says what a node that is present and not failing is slow at. It is empty for any other.
func (v *View) Slowness(node string) string {
	switch n := v.Status(node); {
	case !n.present() || n.failing():
		return ""
	case n.account.slowness.disk && n.account.syncDelay > slowDiskSync:
		return "its disk takes " + n.account.syncDelay.Round(100*time.Millisecond).String() + " to write"
	case v.Now.Sub(n.account.slowness.missedFreeze) < freezeMemory:
		return "a merge ran out of time waiting for it"
	default:
		return ""
	}
}

// Slow returns the names of the nodes that have a Slowness.
func (v *View) Slow() (names []string) {
	for _, n := range v.Nodes() {
		if v.Slowness(n.Name) != "" {
			names = append(names, n.Name)
		}
	}
	return names
}
