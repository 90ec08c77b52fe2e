package restore

import (
	"fmt"
	"slices"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
)

// Report returns the command, if any, that reports the published units whose replicas have stored the publishing.
func Report(v *health.View) []*pb.Command {
	report := &pb.ReportTables{}
	for _, u := range v.Unreported() {
		if shardAwaitingPublish(v, u) == nil {
			report.FirstTables = append(report.FirstTables, u.FirstTable)
		}
	}
	if len(report.FirstTables) == 0 {
		return nil
	}
	return []*pb.Command{{Kind: &pb.Command_ReportTables{ReportTables: report}}}
}

// holds reports whether s has any of a unit's tables, some of which may have been dropped.
func holds(v *health.View, s *pb.Shard, u *pb.Unreported) bool {
	span := catalog.UnreportedSpan(u)
	return s.Published && s.Span().Overlaps(span) && v.HasTables(s.Span().Intersect(span))
}

// shardAwaitingPublish returns a shard of the unit that is lost, or whose replicas have yet to store its publishing; or nil.
func shardAwaitingPublish(v *health.View, u *pb.Unreported) *pb.Shard {
	for s := range v.ShardsIn(catalog.UnreportedSpan(u)) {
		if (!v.StoredPublishing(s) || v.Lost(s)) && holds(v, s, u) {
			return s
		}
	}
	return nil
}

// lostReason names a lost shard that keeps some of a job's tables from being reported, and the ways out; or is empty.
func lostReason(v *health.View, job *pb.JobRecord) string {
	if !v.Reporting(job) {
		return ""
	}
	for _, s := range v.LostShards() {
		if slices.ContainsFunc(v.Unreported(), func(u *pb.Unreported) bool { return u.Job == job.Number && holds(v, s, u) }) {
			return fmt.Sprintf("some tables cannot open, and can be dropped only after `longshore job cancel %s`: shard %d %s", job.Id, s.Id, v.Note(s))
		}
	}
	return ""
}

// keptReason counts the tables that a cancel has kept and that have yet to open; or is empty.
func keptReason(v *health.View, job *pb.JobRecord) string {
	var kept int64
	for _, u := range v.Unreported() {
		if u.Job == job.Number {
			kept += u.Tables
		}
	}
	if kept == 0 {
		return ""
	}
	return fmt.Sprintf("%d more of its %d tables were restored before the cancel, and will open once their nodes have stored that; "+
		"`longshore job tables %s` lists them", kept, job.Tables, job.Id)
}

// omitUnreported takes the tables that are only published out of a job's counts.
func omitUnreported(v *health.View, job *pb.JobRecord, p *api.Job) {
	for _, u := range v.Unreported() {
		if u.Job == job.Number {
			p.TablesDone -= u.Tables
			p.GroupsDone -= u.Groups
			p.KeysVerified -= u.Verified.GetKeys()
			p.Checksum -= u.Verified.GetChecksum()
		}
	}
}
