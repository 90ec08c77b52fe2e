package restore

import (
	"cmp"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
)

// DefaultMaxPause is the longest that a group may be expected to close for, unless a request says.
const DefaultMaxPause = 30 * time.Second

// What a switch costs. The figures are for disks of 55 MiB/s: see journal/restore/rollback.md.
const (
	switchTime = 500 * time.Millisecond
	shardTime  = 600 * time.Microsecond
	// A node stores writeRate bytes of a patch a second, of which each write counts for writeOverhead more than it has.
	writeRate     = 6e6
	writeOverhead = 32
)

// MaxPause returns the limit of a request. It is negative if no table is to be changed in place.
func MaxPause(r *api.RestoreRequest) time.Duration {
	return cmp.Or(time.Duration(r.MaxPauseMs)*time.Millisecond, DefaultMaxPause)
}

// Ranged reports whether a request is for only some of its tables' keys.
func Ranged(r *api.RestoreRequest) bool { return len(r.Start)+len(r.End) > 0 }

// A Cost is the work that a switch of some tables takes. The zero value is none.
type Cost struct {
	Parts int64 // about one for each table and shard
	// Writes and Bytes count puts and deletes, and their keys and values.
	Writes, Bytes int64
	byLeader      map[string]int64
}

// Note adds some writes to shards that a node leads.
func (c *Cost) Note(leader string, writes, bytes int64) {
	if writes == 0 {
		return
	} else if c.byLeader == nil {
		c.byLeader = map[string]int64{}
	}
	c.Writes, c.Bytes = c.Writes+writes, c.Bytes+bytes
	c.byLeader[leader] += Weight(writes, bytes)
}

// Plus returns the cost of switching two sets of tables together.
func (c Cost) Plus(o Cost) Cost {
	sum := Cost{c.Parts + o.Parts, c.Writes + o.Writes, c.Bytes + o.Bytes, map[string]int64{}}
	for _, weights := range []map[string]int64{c.byLeader, o.byLeader} {
		for node, weight := range weights {
			sum.byLeader[node] += weight
		}
	}
	return sum
}

// busiest returns about how many bytes the busiest of so many nodes has to store.
func (c Cost) busiest(nodes int) (most int64) {
	for _, weight := range c.byLeader {
		most = max(most, weight)
	}
	holders := max(min(nodes, catalog.Copies*len(c.byLeader)), 1)
	return max(most, catalog.Copies*Weight(c.Writes, c.Bytes)/int64(holders))
}

// Pause returns about how long the switch closes its tables, on so many nodes.
func (c Cost) Pause(nodes int) time.Duration {
	return switchTime + time.Duration(c.Parts)*shardTime + time.Duration(float64(c.busiest(nodes))/writeRate*float64(time.Second))
}

// RewindNotes is what the leader knows of a job that is [catalog.Rewinding] or [catalog.Unchecked].
type RewindNotes struct {
	// Compared is about how many of the backup's stored bytes have been compared, or are left to be loaded.
	Compared, StoreBytes int64
	// Unread counts the parts of shards whose replicas have yet to be read.
	Unread int64
	// Steps counts the signs of progress.
	Steps int64
	// Obstacle is what has held the job up since Moved, if anything.
	Obstacle string
	Moved    time.Time
}

// obstacleTime is how long an obstacle lasts before a job shows as paused.
const obstacleTime = 5 * time.Second

// addRewind adds to a job's status the tables that it changes in place.
func addRewind(p *api.Job, job *pb.JobRecord, notes RewindNotes, now time.Time) {
	r := job.Rewind
	p.InPlace = &api.InPlace{
		Tables: r.TablesDone, Writes: r.Writes, WriteBytes: r.WriteBytes, LongestPauseSeconds: float64(r.LongestPauseMs) / 1000,
		Start: job.Request.Start, End: job.Request.End, Ranged: len(job.Request.Start)+len(job.Request.End) > 0,
	}
	p.Tables, p.Groups, p.Files, p.Bytes = r.Tables, r.Groups, r.Files, r.Bytes
	p.TablesDone, p.GroupsDone, p.BytesDone = p.TablesDone+r.TablesDone, p.GroupsDone+r.GroupsDone, p.BytesDone+r.BytesDone
	if p.Traffic = proto.CloneOf(p.Traffic); p.Traffic == nil {
		p.Traffic = new(api.Traffic)
	}
	p.Traffic.StoreBytes += max(r.StoreBytes, notes.StoreBytes)
	if job.Tables == 0 {
		p.ReadyCopies = 0
		var checkingMs int64
		if r.TablesDone == r.Tables {
			checkingMs, p.ReadySeconds = r.EndedMs, pb.Seconds(job.SubmittedMs, r.EndedMs)
		}
		p.Phases = pb.Phases([]string{"plan", "compare", "check"}, []int64{job.SubmittedMs, job.OpenedMs, checkingMs}, cmp.Or(job.EndedMs, now.UnixMilli()))
	}
	switch {
	case r.Refusal != "":
		p.Reason = r.Refusal
	case r.Unfinished > 0:
		p.Reason = fmt.Sprintf("these tables were opened in mid-switch, and may be partly changed: %s; replace them again, with a new --id",
			backup.Missing{Count: r.Unfinished, Names: r.UnfinishedNames})
	case p.Reason == "" && job.State == pb.JobRecord_CANCELLED && catalog.Unchecked(job):
		p.Reason = fmt.Sprintf("it has changed %s of its tables in place, and has not read all their replicas; `longshore verify` does that", units.Count(r.TablesDone))
	case p.Reason == "" && !p.Ended() && notes.Obstacle != "" && now.Sub(notes.Moved) >= obstacleTime && (p.Phase == "check" || catalog.Rewinding(job)):
		p.State, p.Reason = api.JobPaused, notes.Obstacle
	}
	if p.Phase == "check" {
		p.Bottleneck = "the tables serve; shards whose replicas have yet to be read: " + units.Count(notes.Unread)
	}
	if !catalog.Rewinding(job) {
		return
	}
	p.Phase, p.BytesDone, p.ReadySeconds, p.ReadySecondsLeft, p.InPlace.Steps = "compare", min(p.Bytes, p.BytesDone+notes.Compared), 0, -1, notes.Steps
	if p.Rate = float64(notes.Compared) / max(p.Seconds, 1); p.Rate > 0 {
		p.SecondsLeft = float64(p.Bytes-p.BytesDone) / p.Rate
	}
	if r.Switch != nil {
		p.Phase, p.Bottleneck = "switch", "tables that are closed until they have been changed: "+units.Count(int64(len(r.Switch.Tables)))
	}
	if r.Halted {
		p.Reason = fmt.Sprintf("a forced recovery of the catalog has lost track of it, so it may have replaced its tables already; `longshore job resume %s` replaces them "+
			"now, which discards any later writes, and `longshore job cancel %[1]s --discard` leaves them as they are", job.Id)
	}
}
