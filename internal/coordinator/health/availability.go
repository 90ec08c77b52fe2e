package health

import (
	"bytes"
	"slices"
	"time"

	"github.com/longshore-db/longshore/internal/pb"
)

// electionTime is how long a shard may go without a leader before it counts as unavailable. It
// covers a handover, and reports that are still on their way.
const electionTime = 3 * time.Second

// Availability is how well a shard serves now. A shard has exactly one, and they are listed from worst to best.
// A new one needs only its place in this list and its case in [View.Availability].
//
// Whether a shard can ever serve again is another question, which needs proof: see [View.Lost].
type Availability uint8

const (
	// Unsealed is a shard that is loading or damaged, and has no Raft group yet.
	Unsealed Availability = iota
	// Down is one that cannot serve until a node returns, or a late replica has loaded.
	Down
	// Leaderless is one that has not served for longer than an election takes, for any other reason.
	Leaderless
	// Electing is one that has not served for a moment.
	Electing
	// Absorbed is one whose replicas have stopped, because the shard that it is merged into already serves its keys.
	Absorbed
	// Degraded is one that serves, and has an order under way, or a replica that does not run or is damaged.
	Degraded
	// AwaitingLateCopy is one that is healthy, and has a late replica still to load.
	AwaitingLateCopy
	// Complete is one that is healthy, and whose replicas all have the data.
	Complete
)

// Unavailable reports whether clients cannot read a sealed shard's keys, and have waited longer than an election explains.
func (a Availability) Unavailable() bool { return Unsealed < a && a < Electing }

// Serves reports whether the shard's own group answers clients.
func (a Availability) Serves() bool { return a >= Degraded }

// Healthy reports whether the shard has a leader, all its replicas running and readable, and no order or stuck copy pending.
func (a Availability) Healthy() bool { return a >= AwaitingLateCopy }

// Word returns the state that a listing gives for a sealed shard.
func (a Availability) Word() string {
	switch {
	case a >= Absorbed:
		return "serving"
	case a.Unavailable():
		return "unavailable"
	default:
		return "electing"
	}
}

// Availability works out how well a shard serves, as far as the latest reports show.
func (v *View) Availability(s *pb.Shard) Availability {
	if s.State != pb.Shard_SEALED {
		return Unsealed
	}
	switch healthy := s.Settled && v.allRun(s); {
	case healthy && !s.HasLate():
		return Complete
	case healthy:
		return AwaitingLateCopy
	case v.serves(s):
		return Degraded
	case v.servedByLeft(s):
		return Absorbed
	case !v.decides(s, v.ableMembers(s)) || v.LacksData(s):
		return Down
	}
	if since := v.unservedSince(s.Id); !since.IsZero() && v.Now.Sub(since) > electionTime {
		return Leaderless
	}
	return Electing
}

// allRun reports whether all of a shard's replicas run with no fault, and one leads or is asleep.
func (v *View) allRun(s *pb.Shard) bool {
	led := false
	for _, r := range s.Replicas {
		report := v.Report(s, r)
		if report.GetState() != pb.ReplicaReport_RUNNING || r.Abandoned || report.Unreadable != "" || len(report.StuckCopies) > 0 {
			return false
		}
		// A failing node whose replica has never heard from the leader may be cut off, which takes longer to establish.
		if v.Status(r.Node).failing() {
			if _, leading := v.Leader(s); report.Term < leading.GetTerm() {
				return false
			}
		}
		led = led || report.Leading || report.Asleep
	}
	return led
}

func (v *View) serves(s *pb.Shard) bool {
	leader, _ := v.Leader(s)
	return leader != nil && v.MayServe(s)
}

// MayServe reports whether a sealed shard serves, or only lacks a leader, for however long.
func (v *View) MayServe(s *pb.Shard) bool {
	return v.missedSplitNote(s) == "" && v.decides(s, countMembers(s, v.Runs))
}

func (v *View) servedByLeft(s *pb.Shard) bool {
	if !v.Absorbing(s) {
		return false
	}
	left := v.Shard(s.Freeze.Left)
	_, report := v.Leader(left)
	return v.serves(left) && bytes.Equal(report.GetEnd(), left.Absorb.End)
}

// ableMembers counts the members that could vote with no absent node returning. One whose report is still on its way counts.
func (v *View) ableMembers(s *pb.Shard) (able int) {
	for _, r := range s.Members() {
		report := v.Report(s, r)
		waits := slices.ContainsFunc(report.GetWaitingFor(), func(node string) bool { return v.Status(node) != nil && v.Away(node) > 0 })
		if v.Away(r.Node) <= 0 && !v.Unrecoverable(s, r) && !waits && report.GetState() != pb.ReplicaReport_JOINING {
			able++
		}
	}
	return able
}
