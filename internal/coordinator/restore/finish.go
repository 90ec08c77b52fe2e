package restore

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/coordinator/balance"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
)

// Settling reports whether a running job has nothing left to load or check.
func Settling(v *health.View, job *pb.JobRecord) bool {
	return Filled(v, job) && !catalog.Unchecked(job)
}

// Filled reports whether a running job has nothing left to load.
func Filled(v *health.View, job *pb.JobRecord) bool {
	return catalog.Loaded(job) && v.Flow(job.Number).Loading == 0 && v.Flow(job.Number).Late == 0
}

// NeedsCensus reports whether to look over the whole cluster: always while a
// job waits to finish, and otherwise if something has changed and no job is
// loading, since balancing must not fight a restore.
func NeedsCensus(v *health.View, changed bool) bool {
	for _, job := range v.Running() {
		if Settling(v, job) {
			return v.Informed()
		}
		changed = changed && (job.Held || Filled(v, job))
	}
	return (changed || len(settlingPromotions(v)) > 0) && v.Informed()
}

// Census evens the cluster out and ends the jobs that wait for nothing more.
// It also says, by job, what the others wait for.
func Census(v *health.View, b *balance.Balancer) ([]*pb.Command, map[uint64]string) {
	settling := slices.DeleteFunc(v.Running(), func(job *pb.JobRecord) bool { return !Settling(v, job) })
	r, promotions := balance.NewRound(v), settlingPromotions(v)
	verdict := b.Even(r, append(slices.DeleteFunc(slices.Clone(settling), catalog.Verifies), promotions...))
	v.ClassifyAll(b.Yield)
	waits, unready := map[uint64]string{}, unreadyShards(v, settling)
	for _, job := range settling {
		var command *pb.Command
		if command, waits[job.Number] = finish(v, job, unready[job.Number], verdict); command != nil {
			nameIdleNodes(r, job)
			b.JobEnded(v)
			r.Add(command)
		}
	}
	for _, job := range promotions {
		waits[job.Number] = verdict.WaitsFor(job)
	}
	return r.Commands, waits
}

// nameIdleNodes has a job's summary name the live nodes that are to lead nothing, and so leave the others more than the mean.
func nameIdleNodes(r *balance.Round, job *pb.JobRecord) {
	for _, n := range r.View.Nodes() {
		if verdict := r.View.NodeVerdict(n.Name); !verdict.Is(health.NodeDisconnected) && !verdict.Fit(health.ToLead) {
			r.Add(&pb.Command{Kind: &pb.Command_Exempt{Exempt: &pb.Exempt{Job: job.Number, Node: n.Name}}})
		}
	}
}

// unreadyShards returns, by job, one of its shards that is unhealthy or unannounced.
func unreadyShards(v *health.View, jobs []*pb.JobRecord) map[uint64]*pb.Shard {
	unready, owners := map[uint64]*pb.Shard{}, balance.NewOwners(jobs)
	for _, condition := range []health.Condition{health.IsUnhealthy, health.IsUnannounced} {
		for s := range v.In(condition) {
			if len(unready) == len(jobs) {
				return unready
			}
			for _, job := range owners.Of(s) {
				unready[job.Number] = cmp.Or(unready[job.Number], s)
			}
		}
	}
	return unready
}

// finish returns the command that ends a settling job, or else what the job waits for. unready is from unreadyShards.
func finish(v *health.View, job *pb.JobRecord, unready *pb.Shard, verdict balance.Verdict) (command *pb.Command, waitsFor string) {
	if catalog.Verifies(job) { // it leaves nothing to balance
		return finishWith(job, &pb.Outcome{Traffic: proto.CloneOf(v.Flow(job.Number).Traffic)}), ""
	}
	if v.Reporting(job) {
		return nil, reportingNote(v, job)
	}
	var pastBounds string
	if job.TablesFailed == 0 {
		if unready != nil {
			return nil, fmt.Sprintf("shard %d: %s", unready.Id, note(v, unready))
		}
		if job.Request.GetEmergency() {
			pastBounds = verdict.NoRoom
		}
		if pending := verdict.WaitsFor(job); pending != "" {
			return nil, pending
		}
	}
	outcome := &pb.Outcome{
		Traffic: proto.CloneOf(v.Flow(job.Number).Traffic), Balance: verdict.Balance, SmallShards: verdict.Small, DoubledUp: verdict.DoubledUp, PastBounds: pastBounds,
	}
	return finishWith(job, outcome), ""
}

// reportingNote says what the first few of a job's unreported units wait for. There may be very many that wait only for this leader.
func reportingNote(v *health.View, job *pb.JobRecord) string {
	const few = 256
	seen := 0
	for u := range v.Unreported() {
		if u.Job != job.Number {
			continue
		}
		if s := v.AwaitedBy(u); s != nil {
			return fmt.Sprintf("shard %d: %s", s.Id, cmp.Or(v.Note(s), catalog.UnreportedNote))
		}
		if obstacle := swapObstacle(v, u); obstacle != "" {
			return obstacle
		}
		if seen++; seen == few {
			break
		}
	}
	return "its last tables are being reported"
}

func finishWith(job *pb.JobRecord, outcome *pb.Outcome) *pb.Command {
	return &pb.Command{Kind: &pb.Command_FinishJob{FinishJob: &pb.FinishJob{Job: job.Number, Outcome: outcome}}}
}

// note says what a job waits for in a shard. One that is finished has yet to be looked at again.
func note(v *health.View, s *pb.Shard) string {
	return cmp.Or(v.Explain(s), "waiting for its replicas")
}
