package restore

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
)

// hinderedFor is how long a patch may make no progress before its obstacle is reported.
const hinderedFor = 15 * time.Second

// StandbyNotes is what the leader knows of a standby beyond the view.
type StandbyNotes struct {
	// Newest is the repository's newest point as of Looked, and Behind how much later it is than the standby's.
	Newest string
	Looked time.Time
	Behind time.Duration
	// Trouble says why the standby cannot go on.
	Trouble string
	// Breach says how the cluster is past the bounds, while a promotion waits for that.
	Breach string
	// Load describes its unfinished load, or is nil.
	Load *api.Job
	// Phase is that of the patch that it is at, if any. Moved is when that last got on, and Obstacle what has been in its way since.
	Phase, Obstacle string
	Moved           time.Time
	StoreBytes      int64
}

// StuckPatchTime is how long a committed patch must have been held up before a forced promotion gives it up.
const StuckPatchTime = 20 * time.Second

// ShownPoint returns the last point that a standby has applied whole.
func ShownPoint(job *pb.JobRecord) string {
	if catalog.Patching(job) {
		return job.Following.Before
	}
	return job.Point
}

// FollowsCopies reports whether all of a standby's locations were copies when it last saw them.
func FollowsCopies(job *pb.JobRecord) bool {
	return !slices.ContainsFunc(job.URLs(), func(url string) bool { return !slices.Contains(job.Following.Copies.GetUrls(), url) })
}

// StandbyProgress describes a standby. While it loads tables, its bytes, shards and pace are those of the load.
func StandbyProgress(v *health.View, job *pb.JobRecord, notes StandbyNotes) *api.Job {
	f := job.Following
	pastBounds, behind := catalog.PromotionOutcome(job)
	p := &api.Job{
		Id: job.Id, Kind: catalog.KindOf(job), State: strings.ToLower(job.State.String()), Url: job.Request.Url, Phase: "wait",
		Tables: job.Tables, TablesDone: job.TablesDone, Bytes: job.Bytes, BytesDone: job.Bytes, Points: f.Points, RateLimit: job.RateLimit,
		Seconds: pb.Seconds(job.SubmittedMs, cmp.Or(job.EndedMs, v.Now.UnixMilli())), StartedUnixMs: job.SubmittedMs, SecondsLeft: -1,
		PastBounds: pastBounds,
		Following: &api.Following{
			NewestPoint: notes.Newest, BehindSeconds: max(0, notes.Behind.Seconds()), CaughtUp: f.CaughtUp, Load: notes.Load.GetId(), Now: f.Now,
			Promoted: f.Stage == pb.Following_CATCHING_UP || catalog.Promoted(job), Frozen: f.Frozen, TakesOver: catalog.TakesOver(job), TookOver: f.TookOver,
			ReadBacks: f.ReadBack.GetPasses(), Flaws: f.ReadBack.GetFlaws(), Doubt: f.Doubt, PatchStoreBytes: notes.StoreBytes, Scope: f.Scope,
			OnlyCopies:  FollowsCopies(job),
			NodesBehind: behind, ReadSinceUnixMs: max(job.SubmittedMs, f.ReadBack.GetLastBeganMs()),
		},
	}
	if notes.Newest != "" {
		p.Following.LookedUnixMs = notes.Looked.UnixMilli()
	}
	if p.BackupLacks = job.BackupLacks; p.TablesDone > 0 {
		p.KeysVerified, p.Checksum = job.Verified.GetKeys(), job.Verified.GetChecksum()
	}
	if load := notes.Load; load != nil {
		p.Phase, p.Tables, p.Bytes, p.BytesDone, p.Files, p.Shards, p.ShardsDone = "load", cmp.Or(p.Tables, load.Tables), load.Bytes, load.BytesDone, load.Files, load.Shards, load.ShardsDone
		p.Rate, p.SecondsLeft, p.Bottleneck = load.Rate, load.ReadySecondsLeft, load.Bottleneck
		if load.State != api.JobRunning {
			notes.Trouble = fmt.Sprintf("its load, job %s, is %s: %s", load.Id, load.State, load.Reason)
		}
	}
	switch {
	case job.State == pb.JobRecord_CANCELLED && f.Stage != pb.Following_DONE:
		p.Phase, p.Reason = "done", fmt.Sprintf("its tables stay hidden: `longshore job resume %s` follows again, `longshore job promote %[1]s` opens them, "+
			"and `longshore job cancel %[1]s --discard` deletes them", job.Id)
		if f.TookOver {
			p.Reason += "; its promotion took the repository over, so the source's next backup needs --take-over"
		}
		return p
	case job.State != pb.JobRecord_RUNNING:
		p.Phase, p.Reason = "done", f.Refusal
		return p
	case f.Stage == pb.Following_DISCARDING:
		p.Phase = "discard"
	case notes.Phase != "":
		if p.Phase = notes.Phase; v.Now.Sub(notes.Moved) > hinderedFor {
			notes.Trouble = cmp.Or(notes.Obstacle, notes.Trouble)
		}
		if catalog.Patching(job) && notes.Obstacle != "" && v.Now.Sub(notes.Moved) >= StuckPatchTime {
			notes.Trouble += fmt.Sprintf("; if that cannot be mended, `longshore job promote %s --now --force` opens its tables half changed", job.Id)
		}
	case p.Following.Promoted && notes.Load == nil:
		if p.Phase = "promote"; notes.Breach != "" {
			p.Bottleneck = "every table serves, and it waits for the balancer: " + notes.Breach
		}
	case notes.Load == nil && (job.Point == "" || notes.Behind > 0):
		p.Phase = "plan"
	}
	if job.Held && f.Doubt != "" {
		notes.Trouble = f.Doubt + ", and it applies no points until it is resumed; if it had been promoted, that would undo its clients' writes"
	} else if job.Held {
		notes.Trouble = "an operator has paused it"
	}
	if notes.Trouble != "" {
		p.State, p.Reason = api.JobPaused, notes.Trouble
	}
	if notes.Trouble != "" && f.Stage == pb.Following_CATCHING_UP {
		p.Reason = fmt.Sprintf("a promotion is waiting, and opens the tables once the job goes on, unless `longshore job cancel %s` first calls it off: %s", job.Id, p.Reason)
	}
	return p
}

// Unserved says why one of the tables of a standby's point cannot serve, or is empty.
func Unserved(v *health.View, job *pb.JobRecord) string {
	for _, condition := range []health.Condition{health.IsNotServing, health.HasNoWholeCopy} {
		for s := range v.In(condition) {
			for t := range v.TablesIn(s.Span()) {
				if t.HiddenBy() == job.Number && t.Id <= job.Following.LastTable {
					return fmt.Sprintf("table %q cannot serve: shard %d %s", t.Name, s.Id, v.Note(s))
				}
			}
		}
	}
	return ""
}

// Ruined returns those of a standby's tables that have a shard with no whole copy, and are not yet known to need loading again.
func Ruined(v *health.View, job *pb.JobRecord) (tables []uint64) {
	if job.Following.Stage > pb.Following_CATCHING_UP {
		return nil
	}
	for s := range v.In(health.HasNoWholeCopy) {
		for t := range v.TablesIn(s.Span()) {
			if t.Standby == job.Number && t.State == pb.TableRecord_READY && !t.Unreported && t.Doubt != pb.Doubt_DOUBT_RELOAD {
				tables = append(tables, t.Id)
			}
		}
	}
	return tables
}
