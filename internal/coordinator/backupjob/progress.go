package backupjob

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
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
	SecondsLeft           float64 // known unless it is negative or Rate is zero
	Unlimited             bool    // something other than a rate limit holds every copy back
}

// Progress describes a backup.
func Progress(job *pb.JobRecord, notes Notes, now time.Time) *api.Job {
	b, end := job.Backup, cmp.Or(job.EndedMs, now.UnixMilli())
	p := &api.Job{
		Id: job.Id, Kind: "backup", State: strings.ToLower(job.State.String()), Url: b.Request.Url, KeyId: b.KeyId, Phase: "done",
		Tables: job.Tables, TablesLeftOut: b.NotRestored, Shards: job.Shards, Bytes: job.Bytes, Files: job.Files, RateLimit: job.RateLimit,
		Seconds: pb.Seconds(job.SubmittedMs, end), StartedUnixMs: job.SubmittedMs, AsOfUnixMs: job.PlannedMs,
		Traffic:      proto.CloneOf(cmp.Or(job.Outcome.GetTraffic(), notes.Traffic)),
		KeysVerified: job.Verified.GetKeys(), Checksum: job.Verified.GetChecksum(), AddedBytes: b.AddedBytes,
	}
	if b.NotRestored > 0 {
		p.BackupLacks = &api.MissingTables{Count: b.NotRestored, Names: b.NotRestoredNames}
	}
	p.Phases = pb.Phases([]string{"cut", "copy", "commit"}, []int64{cmp.Or(b.Standing.GetTriedMs(), job.SubmittedMs), job.PlannedMs, job.LoadedMs}, end)
	if job.LoadedMs != 0 {
		p.TablesDone, p.ShardsDone, p.BytesDone = job.Tables, job.Shards, job.Bytes
	}
	if job.State == pb.JobRecord_RUNNING {
		p.Phase, p.SecondsLeft, p.Bottleneck = p.Phases[len(p.Phases)-1].Name, -1, notes.Bottleneck
	}
	if b.Standing != nil {
		describeStanding(p, b)
		if at := time.UnixMilli(b.Standing.FlawMs); b.Standing.Flaw != "" && job.State == pb.JobRecord_RUNNING && now.Sub(at) < AuditPeriod {
			p.EarlierFlaw = fmt.Sprintf("before %s: %s", at.UTC().Format(time.RFC3339), b.Standing.Flaw)
		}
	}
	if job.State != pb.JobRecord_RUNNING {
		p.Reason = endReason(job, notes)
		return p
	}
	if b.Phase == pb.BackupRecord_COPYING && notes.BytesDone+notes.BytesLeft > 0 {
		p.TablesDone, p.ShardsDone, p.Files = notes.Tables, notes.Shards, notes.Files
		p.Bytes, p.BytesDone, p.Rate = notes.BytesDone+notes.BytesLeft, notes.BytesDone, notes.Rate
		if p.Rate > 0 {
			p.SecondsLeft = notes.SecondsLeft
		}
	}
	switch {
	case job.Held && b.Phase != pb.BackupRecord_COMMITTING:
		p.State, p.Reason = api.JobPaused, fmt.Sprintf("paused by an operator; `longshore job resume %s` goes on", job.Id)
	case notes.Trouble != "":
		p.State, p.Reason = api.JobPaused, notes.Trouble
	case catalog.HasPoints(b) && b.Failure != "":
		p.State, p.Reason = api.JobPaused, "its last try at a point failed, and it will try again: "+b.Failure
	case p.Bottleneck == "" && job.RateLimit > 0 && !notes.Unlimited && b.Phase == pb.BackupRecord_COPYING:
		p.Bottleneck = "held to the job's rate limit"
	case p.Bottleneck == "" && b.Restarts > 0:
		p.Bottleneck = "an earlier cut was lost, so the backup started again"
	}
	return p
}

func describeStanding(p *api.Job, b *pb.BackupRecord) {
	p.EveryMs, p.Points = b.Request.EveryMs, b.Standing.Points
	p.Keep, p.LastPrune = b.Request.Keep, b.Standing.LastPrune
	DescribePoint(p, b.Standing.Newest)
	if newest := b.Standing.Newest; newest != nil && b.Phase == pb.BackupRecord_IDLE {
		p.Tables, p.Files, p.Bytes, p.Phases = newest.Tables, newest.Files, newest.Bytes, nil
		if p.TablesDone, p.ShardsDone, p.BytesDone = p.Tables, p.Shards, p.Bytes; p.Phase != "done" {
			p.Phase = "wait"
		}
	}
}

// DescribePoint has a standing backup's description name one of its points, which may be nil.
func DescribePoint(p *api.Job, point *pb.AddedPoint) {
	p.Point, p.AsOfUnixMs, p.Digest = point.GetId(), point.GetTimeMs(), hex.EncodeToString(point.GetDigest())
	p.AddedBytes, p.ShardsRead, p.HeldSeconds = point.GetAddedBytes(), point.GetShardsRead(), point.GetHeldSeconds()
	p.ShardsCompared = point.GetShardsCompared()
	if lacks := point.GetLacks(); lacks.GetCount() > 0 {
		p.TablesLeftOut, p.BackupLacks = lacks.Count, proto.CloneOf(lacks)
	} else if lacks != nil {
		p.TablesLeftOut, p.BackupLacks = 0, nil
	}
}

func endReason(job *pb.JobRecord, notes Notes) string {
	var reasons []string
	if job.State == pb.JobRecord_FAILED {
		reasons = append(reasons, job.Backup.Failure)
	}
	if catalog.NeedsCleanup(job) {
		reasons = append(reasons, strings.TrimSuffix("whatever this job wrote is still being deleted: "+notes.Trouble, ": "))
	}
	if b := job.Backup; b.Left != "" {
		reasons = append(reasons, fmt.Sprintf("its objects are left under %s and %s: %s", DataFolder(b), PageFolder(b), b.Left))
	}
	return strings.Join(reasons, "; ")
}
