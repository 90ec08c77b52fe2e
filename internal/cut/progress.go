package cut

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/catalog"
	"github.com/longshore-db/longshore/internal/pb"
)

// Notes is what the leader knows of a backup beyond its record.
type Notes struct {
	Trouble    string // why the job makes no headway
	Bottleneck string
	Traffic    *api.Traffic

	// While copying:
	Tables, Shards, Files int64 // done
	BytesDone, BytesLeft  int64
	Rate                  float64
}

// Progress describes a backup.
func Progress(job *pb.JobRecord, notes Notes, now time.Time) *api.Job {
	b, end := job.Backup, cmp.Or(job.EndedMs, now.UnixMilli())
	p := &api.Job{
		Id: job.Id, Kind: "backup", State: strings.ToLower(job.State.String()), Url: b.Request.Url, Phase: "done",
		Tables: job.Tables, TablesLeftOut: b.NotRestored, Shards: job.Shards, Bytes: job.Bytes, Files: job.Files, RateLimit: job.RateLimit,
		Seconds: pb.Seconds(job.SubmittedMs, end), StartedUnixMs: job.SubmittedMs,
		Traffic:      proto.CloneOf(cmp.Or(job.Outcome.GetTraffic(), notes.Traffic)),
		KeysVerified: job.Verified.GetKeys(), Checksum: job.Verified.GetChecksum(),
	}
	p.Phases = pb.Phases([]string{"cut", "copy", "commit"}, []int64{job.SubmittedMs, job.PlannedMs, job.LoadedMs}, end)
	if job.LoadedMs != 0 {
		p.TablesDone, p.ShardsDone, p.BytesDone = job.Tables, job.Shards, job.Bytes
	}
	if job.State != pb.JobRecord_RUNNING {
		p.Reason = endReason(job, notes)
		return p
	}
	p.Phase, p.SecondsLeft, p.Bottleneck = p.Phases[len(p.Phases)-1].Name, -1, notes.Bottleneck
	if b.Phase == pb.BackupRecord_COPYING && notes.BytesDone+notes.BytesLeft > 0 {
		p.TablesDone, p.ShardsDone, p.Files = notes.Tables, notes.Shards, notes.Files
		p.Bytes, p.BytesDone, p.Rate = notes.BytesDone+notes.BytesLeft, notes.BytesDone, notes.Rate
		if p.Rate > 0 {
			p.SecondsLeft = float64(notes.BytesLeft) / p.Rate
		}
	}
	switch {
	case job.Held && b.Phase != pb.BackupRecord_COMMITTING:
		p.State, p.Reason = api.JobPaused, fmt.Sprintf("paused by an operator; `longshore job resume %s` goes on", job.Id)
	case notes.Trouble != "":
		p.State, p.Reason = api.JobPaused, notes.Trouble
	case p.Bottleneck == "" && job.RateLimit > 0 && b.Phase == pb.BackupRecord_COPYING:
		p.Bottleneck = "held to the job's rate limit"
	case p.Bottleneck == "" && b.Restarts > 0:
		p.Bottleneck = "an earlier cut was lost, so the backup started again"
	}
	return p
}

func endReason(job *pb.JobRecord, notes Notes) string {
	var reasons []string
	if job.State == pb.JobRecord_FAILED {
		reasons = append(reasons, job.Backup.Failure)
	}
	if catalog.Littered(job) {
		reasons = append(reasons, strings.TrimSuffix("its objects are still being deleted: "+notes.Trouble, ": "))
	}
	if b := job.Backup; b.Left != "" {
		reasons = append(reasons, fmt.Sprintf("its objects are left under %s and %s: %s", DataFolder(b), PageFolder(b), b.Left))
	}
	return strings.Join(reasons, "; ")
}

// Tally counts the progress of one cut's copying.
type Tally struct {
	Notes
	tables  map[uint64]int // pieces left, by table
	shards  map[uint64]int // and by shard
	pieces  []*Held
	sent    []int64 // by piece, in the copy under way
	samples []sample
}

type sample struct {
	at    time.Time
	bytes int64
}

// rateWindow is the time over which the rate is measured.
const rateWindow = 3 * time.Second

// NewTally returns a tally with nothing done.
func NewTally(held []*Held) *Tally {
	t := &Tally{pieces: held, sent: make([]int64, len(held)), tables: map[uint64]int{}, shards: map[uint64]int{}}
	t.Traffic = &api.Traffic{}
	for _, piece := range held {
		t.BytesLeft += piece.Bytes
		t.shards[piece.Shard]++
		for _, table := range piece.Tables {
			t.tables[table.Id]++
		}
	}
	return t
}

// Count adds a copy's traffic.
func (t *Tally) Count(piece int64, more *api.Traffic) {
	t.Traffic.StoreBytes += more.GetStoreBytes()
	t.Traffic.Requests += more.GetRequests()
	t.Traffic.Retries += more.GetRetries()
	t.Traffic.Throttled += more.GetThrottled()
	t.set(piece, t.sent[piece]+more.GetStoreBytes())
}

// Reset forgets what earlier copies of a piece have sent.
func (t *Tally) Reset(piece int64) { t.set(piece, 0) }

func (t *Tally) set(piece, sent int64) {
	estimate := t.pieces[piece].Bytes
	t.BytesDone += sent - t.sent[piece]
	t.BytesLeft += max(0, estimate-sent) - max(0, estimate-t.sent[piece])
	t.sent[piece] = sent
}

// Finish counts a piece as done.
func (t *Tally) Finish(number int64, copied []*pb.CopiedTable) {
	piece, size := t.pieces[number], int64(0)
	for _, table := range copied {
		for _, f := range table.Files {
			t.Files, size = t.Files+1, size+f.File.Size
		}
	}
	t.set(number, size)
	t.BytesLeft -= max(0, piece.Bytes-size)
	if t.shards[piece.Shard]--; t.shards[piece.Shard] == 0 {
		t.Shards++
	}
	for _, table := range piece.Tables {
		if t.tables[table.Id]--; t.tables[table.Id] == 0 {
			t.Tables++
		}
	}
}

// Measure updates the rate. Call it a few times a second.
func (t *Tally) Measure(now time.Time) {
	t.samples = append(t.samples, sample{now, t.Traffic.StoreBytes})
	for len(t.samples) > 2 && now.Sub(t.samples[1].at) >= rateWindow {
		t.samples = t.samples[1:]
	}
	if first := t.samples[0]; now.After(first.at) {
		t.Rate = float64(t.Traffic.StoreBytes-first.bytes) / now.Sub(first.at).Seconds()
	}
}
