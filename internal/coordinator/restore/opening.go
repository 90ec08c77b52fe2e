package restore

import (
	"slices"

	"github.com/longshore-db/longshore/internal/coordinator/balance"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/schedule"
	"github.com/longshore-db/longshore/internal/pb"
)

// A table opens once the first pass has loaded its shards, each has been read back and sealed, and none is changing
// members. The loading and the read-back can be foreseen. The rest takes a moment, or else a time that nobody knows.

// heldShards is how many of the shards that hide their tables are looked at. Most wait only for an election.
const heldShards = 256

// firstPassTimeLeft returns the seconds until a job's last shard is sealed, given those that the whole job has left, or -1.
func firstPassTimeLeft(v *health.View, job *pb.JobRecord, whole float64) float64 {
	flow := v.Flow(job.Number)
	if whole < 0 || flow.Left == flow.SecondPassLeft {
		return -1
	}
	share := 1 - float64(flow.SecondPassLeft)/float64(flow.Left)
	speeds, median := v.TypicalSpeeds(job.Number, min(max(shortestSpan, schedule.Span(share*whole)), longestSpan))
	if median == 0 {
		return share * whole
	}
	// Nodes that end the pass early go on to the second, so its bytes at the whole job's rate are only a lower bound.
	// The last replica may begin when the other nodes end, and is then read back.
	firstPass := func(n *health.Status) int64 { return n.Left[job.Number] - n.SecondPassLeft(job.Number) }
	last := lastFinish(v, job, speeds, firstPass, meanShard(job)/median) + readBackShare*meanShard(job)/median
	if mostWait(v, job) {
		last = 0
	}
	return min(whole, max(share*whole, last)+openDelay.Seconds())
}

// readBackShare is about how long a replica takes to read back on a busy node, as a share of the time that it took to load.
const readBackShare = 0.5

// tablesHeldUp reports whether some of a job's tables wait for a node, a move, a repair or the store, for a time that is not known.
func tablesHeldUp(v *health.View, job *pb.JobRecord) bool {
	inFirstPass := func(node string) bool {
		return v.Status(node).Left[job.Number] > v.Status(node).SecondPassLeft(job.Number)
	}
	away := func(node string) bool { return v.Away(node) > 0 && inFirstPass(node) }
	if job.TablesDeferred > 0 || slices.ContainsFunc(v.Absent(), away) || slices.ContainsFunc(stuckNodes(v, job), inFirstPass) {
		return true
	}
	for _, n := range v.Usable() {
		if inFirstPass(n.Name) && balance.Filling(v, n) > 0 { // copies for repair take its link, and report no progress
			return true
		}
	}
	seen := 0
	for s := range v.In(health.IsHeldBack) {
		lacksNode := slices.ContainsFunc(s.Replicas, func(r *pb.Replica) bool { return v.Away(r.Node) > 0 })
		if s.Job == job.Number && s.State == pb.Shard_SEALED && (moving(s) || lacksNode || v.CopiesShareZone(s) || v.Availability(s).Unavailable()) {
			return true
		}
		if seen++; seen == heldShards {
			break
		}
	}
	return false
}

// moving reports whether a sealed shard is changing members.
func moving(s *pb.Shard) bool { return s.State == pb.Shard_SEALED && len(s.Leaving) > 0 }
