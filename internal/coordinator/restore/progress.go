package restore

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/coordinator/balance"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/schedule"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/plan"
)

// Notes is what the leader knows of a job beyond the view.
type Notes struct {
	Trouble  string // why the leader itself cannot go on
	WaitsFor string // what a settling job waits for
	Refused  string // why one of the deferred tables still is
	Rewind   RewindNotes
}

// Progress describes a job. It costs time in nodes and in reports under way, never in all the shards or tables.
func Progress(v *health.View, job *pb.JobRecord, notes Notes) *api.Job {
	p := planProgress(v, job, notes)
	if job.Rewind != nil {
		addRewind(p, job, notes.Rewind, v.Now)
	}
	return p
}

// planProgress is Progress for the tables that the job loads.
func planProgress(v *health.View, job *pb.JobRecord, notes Notes) *api.Job {
	flow := v.Flow(job.Number)
	end := cmp.Or(job.EndedMs, v.Now.UnixMilli())
	var loadedMs int64
	if job.LoadedMs != 0 && flow.Late == 0 {
		loadedMs = max(job.LoadedMs, job.FilledMs)
	}
	p := &api.Job{
		Id: job.Id, Kind: catalog.KindOf(job), State: strings.ToLower(job.State.String()), Url: job.Request.Url, Phase: "done",
		Tables: job.Tables, TablesDone: job.TablesDone, TablesFailed: job.TablesFailed,
		Bytes: job.Bytes, BytesDone: min(job.Bytes, job.BytesSealed+flow.Fetched/int64(catalog.CopiesOf(job))), Files: job.Files,
		Shards: job.Shards, ShardsDone: min(job.Shards, job.ShardsSealed),
		Seconds: pb.Seconds(job.SubmittedMs, end), StartedUnixMs: job.SubmittedMs,
		Phases:    pb.Phases([]string{"plan", "split", "load", "settle"}, []int64{job.SubmittedMs, job.OpenedMs, job.PlannedMs, loadedMs}, end),
		RateLimit: job.RateLimit, Moved: job.Moved, ExemptNodes: slices.Clone(job.ExemptNodes),
		Traffic: job.Outcome.GetTraffic(), Balance: job.Outcome.GetBalance(), SmallShards: job.Outcome.GetSmallShards(),
		BackupLacks: job.BackupLacks, PastBounds: job.Outcome.GetPastBounds(),
		KeysVerified: job.Verified.GetKeys(), Checksum: job.Verified.GetChecksum(), DoubledUp: job.Outcome.GetDoubledUp(),
	}
	for _, moves := range job.Moves {
		p.Moves = append(p.Moves, proto.CloneOf(moves))
	}
	p.Groups, p.GroupsDone, p.GroupsFailed = job.Groups, job.GroupsDone, job.GroupsFailed
	p.TablesReplaced, p.KeepOld = job.TablesReplaced, job.Request.KeepOld
	omitUnreported(v, job, p)
	p.ReadyCopies, p.LateReplicas = uint32(job.ReadyCopies()), int64(flow.Late)
	if p.TablesDone == p.Tables && job.LoadedMs != 0 {
		p.ReadySeconds = pb.Seconds(job.SubmittedMs, job.LoadedMs)
	}
	if catalog.Verifies(job) {
		p.ExemptNodes, p.ReadyCopies, p.ReadySeconds = nil, 0, 0
	}
	if job.State == pb.JobRecord_SUCCEEDED {
		p.ShardsDone = job.Shards // whichever release ran it
	}
	if job.State == pb.JobRecord_FAILED {
		p.Reason = fmt.Sprintf("%d of %d tables failed: %s; put the right files back, then run `longshore job resume %s`",
			job.TablesFailed, job.Tables, strings.Join(job.Damage, "; "), job.Id)
	}
	if job.State == pb.JobRecord_CANCELLED {
		p.Reason = keptReason(v, job)
	}
	if job.State != pb.JobRecord_RUNNING {
		return p
	}
	p.Traffic, p.SecondsLeft = proto.CloneOf(flow.Traffic), -1
	if p.TablesDone+p.TablesFailed < p.Tables {
		p.ReadySecondsLeft = -1
	}
	switch {
	case !catalog.Begun(job):
		p.Phase = "split"
	case Filled(v, job) && catalog.Unchecked(job):
		p.Phase = "check"
	case Settling(v, job):
		p.Phase, p.Bottleneck = "settle", notes.WaitsFor
		if !v.Informed() {
			p.Bottleneck = "a new leading coordinator waits to hear from " + units.Some(v.Absent())
		}
	default:
		p.Phase = "load"
	}
	if p.Reason = pauseReason(v, job, notes); p.Reason != "" {
		p.State = api.JobPaused
	} else if p.Phase == "load" {
		rate, _ := flow.Rate(schedule.Recent)
		p.Rate, p.SecondsLeft = rate/float64(catalog.CopiesOf(job)), timeLeft(v, job)
		p.Bottleneck, p.Yielded = bottleneck(v, job), yielded(v, job)
		if job.ReadyCopies() == 1 && rate > 0 {
			p.Reload = &api.Reload{}
			p.Reload.NodeSeconds, p.Reload.ZoneSeconds = plan.ReloadSeconds(job.Bytes, job.ShardSize, int(job.PlannedNodes), rate)
		}
		if p.ReadySecondsLeft < 0 && !tablesHeldUp(v, job) {
			p.ReadySecondsLeft = firstPassTimeLeft(v, job, p.SecondsLeft)
		}
	}
	if p.Reason == "" {
		p.Reason = lostReason(v, job)
	}
	if p.Reason == "" && len(job.Damage) > 0 {
		p.Reason = "the backup is damaged, and the job will fail once the other tables are restored: " + job.Damage[0]
	}
	if p.Reason == "" && job.TablesDeferred > 0 {
		p.Reason = deferralReason(job, notes)
	}
	nodes := v.FailingNotes()
	if slow := v.Slow(); len(slow) > 0 {
		nodes = append(nodes, "slow nodes: "+units.Some(slow))
	}
	if len(nodes) > 0 && p.State == api.JobPaused {
		p.Reason += "; " + units.Some(nodes)
	} else if len(nodes) > 0 {
		p.Bottleneck = strings.TrimSuffix(units.Some(nodes)+"; "+p.Bottleneck, "; ")
	}
	return p
}

func deferralReason(job *pb.JobRecord, notes Notes) string {
	return strings.TrimSuffix(fmt.Sprintf("%d of %d tables wait until the store serves their files, which `longshore job tables %s` names: %s",
		job.TablesDeferred, job.Tables, job.Id, notes.Refused), ": ")
}

// pauseReason says why a running job makes no headway, or is empty.
func pauseReason(v *health.View, job *pb.JobRecord, notes Notes) string {
	usable := v.Usable()
	switch {
	case job.Cancelling != nil:
		return "being cancelled"
	case job.Held:
		return fmt.Sprintf("paused by an operator; `longshore job resume %s` goes on", job.Id)
	case v.Queued(job):
		return fmt.Sprintf("waiting for one of %d running jobs to finish", health.MaxActive)
	case notes.Trouble != "":
		return notes.Trouble
	case len(usable) < catalog.Copies && v.Informed() && goesOnWithout(v, job) == nil:
		return fmt.Sprintf("too few nodes: %d are live and %d are needed; away: %s", len(usable), catalog.Copies, units.Some(v.Absent()))
	}
	if job.TablesDeferred > 0 && v.Flow(job.Number).Loading == 0 {
		return deferralReason(job, notes)
	}
	troubled := map[string]string{}
	working, advancing, lacksRoom := 0, 0, balance.NodesWithoutRoom(v, job)
	for _, n := range usable {
		status := v.Status(n.Name)
		if status.Left[job.Number] == 0 {
			continue
		}
		working++
		if t := status.Jobs[job.Number].GetTrouble(); t != "" {
			troubled[n.Name] = t
		} else if !lacksRoom[n.Name] {
			advancing++
		}
	}
	if advancing == 0 {
		if obstacle := balance.Obstacle(v, job); obstacle != "" {
			return obstacle
		}
	}
	// A few nodes' trouble is no pause, as long as others could take their work.
	if 2*len(troubled) > working || len(troubled) > 0 && len(usable)-len(troubled) < catalog.Copies {
		return units.FirstTrouble(troubled)
	}
	if !Settling(v, job) {
		return ""
	}
	if lost := lostReason(v, job); lost != "" || !strings.HasPrefix(notes.WaitsFor, balance.Stuck) {
		return lost
	}
	return notes.WaitsFor
}
