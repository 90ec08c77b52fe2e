package restore

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/coordinator/balance"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
)

// A node makes progress when bytes arrive for its replicas, from the store, a peer or a snapshot, and when it reads
// some back or finishes one. Time counts against it only while it has work that it could do by itself.

const (
	// stallTimeout is the least time for which a node may make no progress before it is stalled.
	stallTimeout = 5 * time.Second
	// longestWait is how long a node may wait for its peers' downloads or for its lists of files. By then it should
	// have turned to the store, or asked again.
	longestWait = 20 * time.Second
	// awaitedShards is how many of the shards that one node waits for are looked at to name their senders.
	awaitedShards = 32
)

// stalledNodes returns the nodes that are to lose their work for lack of progress. The deadline grows while the job
// seals no shard, so that a replica which takes long everywhere, such as a huge one that is rewritten, is in the end left alone.
func stalledNodes(v *health.View, job *pb.JobRecord) []string {
	deadline := stallDeadline(v, job)
	return stillNodes(v, job, func(*health.Status) time.Duration { return deadline })
}

// stuckNodes returns those that a job names for it. Naming moves nothing, so the deadline grows past longestWait only
// for a node that is finishing a replica, since not every step of that is counted.
func stuckNodes(v *health.View, job *pb.JobRecord) []string {
	deadline := stallDeadline(v, job)
	return stillNodes(v, job, func(n *health.Status) time.Duration {
		if n.Finishing(job.Number) {
			return deadline
		}
		return min(deadline, longestWait)
	})
}

func stallDeadline(v *health.View, job *pb.JobRecord) time.Duration {
	return max(stallTimeout, v.Now.Sub(v.Flow(job.Number).Sealed)/2)
}

// stillNodes returns the nodes that have made no progress for longer than their deadlines. If that is most of them,
// the cause is not theirs and it returns none.
func stillNodes(v *health.View, job *pb.JobRecord, deadline func(*health.Status) time.Duration) (still []string) {
	usable := v.Usable()
	for _, n := range usable {
		status := v.Status(n.Name)
		allowed := max(deadline(status), 2*v.Lag())
		if limit := status.Jobs[job.Number].GetLimit(); limit == pb.JobReport_PEERS || limit == pb.JobReport_COORDINATOR {
			allowed = max(allowed, longestWait)
		}
		// A copy for repair may take all of its link.
		if status.Still > allowed && !status.OnlyAwaits(job.Number) && balance.Filling(v, n) == 0 {
			still = append(still, n.Name)
		}
	}
	if 2*len(still) > len(usable) {
		return nil
	}
	return still
}

// awaitedSnapshots says whose snapshots a job waits for. It is empty unless most of the working nodes have nothing
// else to do, or some have long been sent nothing. failing says that it names a shard whose copies fail, or that is unavailable.
func awaitedSnapshots(v *health.View, job *pb.JobRecord, working []string) (_ string, failing bool) {
	waiting := slices.DeleteFunc(slices.Clone(working), func(node string) bool { return !v.Status(node).OnlyAwaits(job.Number) })
	inVain := slices.DeleteFunc(slices.Clone(waiting), func(node string) bool { return v.Status(node).AwaitedInVain(job.Number) < longestWait })
	if 2*len(waiting) <= len(working) {
		waiting = inVain
	}
	for _, node := range waiting {
		for s := range awaitedBy(v, job, node) {
			if len(v.StuckCopies(s)) > 0 || v.Availability(s).Unavailable() {
				return shardNote(v, s), true
			}
		}
	}
	if len(inVain) > 0 {
		// If several senders have no other node to serve, the one that gets nothing from them is at fault.
		busy := senders(v, job, slices.DeleteFunc(slices.Clone(working), func(node string) bool { return slices.Contains(inVain, node) }))
		for _, node := range inVain {
			idle := slices.DeleteFunc(senders(v, job, []string{node}), func(sender string) bool { return slices.Contains(busy, sender) })
			if len(idle) > 1 {
				return "no progress on " + node + ", where no snapshot arrives from " + units.Some(idle), false
			}
		}
	}
	if from := senders(v, job, waiting); len(from) > 0 {
		return "waiting for snapshots from " + units.Some(from) + ", to " + units.Some(waiting), false
	}
	return "", false
}

// senders returns the nodes that some others wait for, those with most to send first.
func senders(v *health.View, job *pb.JobRecord, receivers []string) []string {
	owed := owedBytes(v, job, receivers)
	return slices.SortedFunc(maps.Keys(owed), func(a, b string) int { return cmp.Or(cmp.Compare(owed[b], owed[a]), cmp.Compare(a, b)) })
}

// owedBytes returns by sender the bytes that some nodes wait for.
func owedBytes(v *health.View, job *pb.JobRecord, receivers []string) map[string]int64 {
	owed := map[string]int64{}
	for _, node := range receivers {
		for s, bytes := range awaitedBy(v, job, node) {
			if leader, _ := v.Leader(s); leader != nil {
				owed[leader.Node] += bytes
			}
		}
	}
	return owed
}

// awaitedBy yields up to awaitedShards of the shards whose leaders a node waits for, and the bytes that it lacks of each.
func awaitedBy(v *health.View, job *pb.JobRecord, node string) iter.Seq2[*pb.Shard, int64] {
	return func(yield func(*pb.Shard, int64) bool) {
		seen := 0
		for id, bytes := range v.Status(node).Awaited(job.Number) {
			if seen++; seen > awaitedShards || !yield(v.Shard(id), bytes) {
				return
			}
		}
	}
}
