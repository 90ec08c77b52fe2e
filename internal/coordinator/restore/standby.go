package restore

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/plan"
)

// renameBytes bounds the new names in one [pb.ApplyPoint], which must fit a log entry. Further tables are loaded again under their new names.
const renameBytes = 4 << 20

// A Difference is what it takes to turn a standby's tables into those of a point.
type Difference struct {
	// Lacking has the digests of the tables that must be loaded, by their names in the point.
	Lacking map[string][]byte
	// Apply does the rest, once none is lacking. Its point, digest and selection are left to the caller.
	Apply *pb.ApplyPoint
}

// Compare matches the tables of a point with those of a standby that have ids below end. A table matches one with the same
// digest, and by preference with the same name. The result depends on nothing else, so a new leader gets the same.
func Compare(layout *catalog.Catalog, standby, end uint64, prefix string, point []plan.Content) Difference {
	type identity struct{ name, digest string }
	var held []*pb.TableRecord
	same := map[identity]uint64{}
	for t := range layout.TablesIn(keys.TablesSpan(0, end)) {
		if t.Standby == standby && t.State == pb.TableRecord_READY {
			held, same[identity{t.Name, string(t.Content)}] = append(held, t), t.Id
		}
	}

	d := Difference{map[string][]byte{}, &pb.ApplyPoint{Tables: int64(len(point)), Totals: &pb.Totals{}, Renamed: map[uint64]string{}}}
	kept := map[uint64]bool{}
	var changed []plan.Content
	for _, t := range point {
		d.Apply.Totals.Add(pb.TotalsOf(t.Totals))
		if id, found := same[identity{prefix + t.Name, string(t.Digest)}]; found {
			kept[id] = true
		} else {
			changed = append(changed, t)
		}
	}

	spare := map[string][]uint64{} // by digest
	for _, t := range held {
		if !kept[t.Id] {
			spare[string(t.Content)] = append(spare[string(t.Content)], t.Id)
		}
	}
	room := renameBytes
	for _, t := range changed {
		if ids, name := spare[string(t.Digest)], prefix+t.Name; len(ids) > 0 && len(name) <= room {
			spare[string(t.Digest)], kept[ids[0]], d.Apply.Renamed[ids[0]], room = ids[1:], true, name, room-len(name)
		} else {
			d.Lacking[t.Name] = t.Digest
		}
	}
	for _, t := range held {
		if !kept[t.Id] {
			d.Apply.Leaving = append(d.Apply.Leaving, t.Id)
		}
	}
	return d
}

// StandbyNotes is what the leader knows of a standby beyond the view.
type StandbyNotes struct {
	// Newest is the repository's newest point as of Looked, and Behind how much later it is than the standby's.
	Newest string
	Looked time.Time
	Behind time.Duration
	// Trouble says why the standby cannot go on.
	Trouble string
	// Load describes its unfinished load, or is nil.
	Load *api.Job
}

// StandbyProgress describes a standby. While it loads tables, its bytes, shards and pace are those of the load.
func StandbyProgress(v *health.View, job *pb.JobRecord, notes StandbyNotes) *api.Job {
	f := job.Following
	p := &api.Job{
		Id: job.Id, Kind: catalog.KindOf(job), State: strings.ToLower(job.State.String()), Url: job.Request.Url, Phase: "wait",
		Tables: job.Tables, TablesDone: job.TablesDone, Bytes: job.Bytes, BytesDone: job.Bytes, Points: f.Points, RateLimit: job.RateLimit,
		Seconds: pb.Seconds(job.SubmittedMs, cmp.Or(job.EndedMs, v.Now.UnixMilli())), StartedUnixMs: job.SubmittedMs, SecondsLeft: -1,
		Following: &api.Following{
			NewestPoint: notes.Newest, BehindSeconds: max(0, notes.Behind.Seconds()), CaughtUp: f.CaughtUp, Load: notes.Load.GetId(), Now: f.Now,
			Promoted: f.Stage == pb.Following_CATCHING_UP || catalog.Promoted(job), Frozen: f.Frozen, TakesOver: catalog.TakesOver(job), TookOver: f.TookOver,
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
		p.Phase = "done"
		return p
	case f.Stage == pb.Following_DISCARDING:
		p.Phase = "discard"
	case p.Following.Promoted && notes.Load == nil:
		p.Phase = "promote"
	case notes.Load == nil && (job.Point == "" || notes.Behind > 0):
		p.Phase = "plan"
	}
	if job.Held {
		notes.Trouble = "an operator has paused it"
	}
	if notes.Trouble != "" {
		p.State, p.Reason = api.JobPaused, notes.Trouble
	}
	return p
}

// Unserved says why one of a promoted standby's tables cannot serve, or is empty.
func Unserved(v *health.View, job *pb.JobRecord) string {
	for s := range v.In(health.IsNotServing) {
		for t := range v.TablesIn(s.Span()) {
			if t.Job == job.Number {
				return fmt.Sprintf("its tables are open, but table %q cannot serve: shard %d %s", t.Name, s.Id, v.Note(s))
			}
		}
	}
	return ""
}
