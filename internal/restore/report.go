package restore

import (
	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/catalog"
	"github.com/longshore-db/longshore/internal/health"
	"github.com/longshore-db/longshore/internal/pb"
)

// Report returns the command, if any, that reports the published units which a rebuilt catalog would now find.
func Report(v *health.View) []*pb.Command {
	report := &pb.ReportTables{}
	for _, u := range v.Unreported() {
		if unaware(v, u) == nil {
			report.FirstTables = append(report.FirstTables, u.FirstTable)
		}
	}
	if len(report.FirstTables) == 0 {
		return nil
	}
	return []*pb.Command{{Kind: &pb.Command_ReportTables{ReportTables: report}}}
}

// unaware returns a shard of the unit whose replicas have yet to store its publishing, or nil.
// A lost shard never will, and its tables must open before an operator can drop them.
func unaware(v *health.View, u *pb.Unreported) *pb.Shard {
	for s := range v.ShardsIn(catalog.UnreportedSpan(u)) {
		if s.Published && !v.StoredPublishing(s) && !v.Lost(s) {
			return s
		}
	}
	return nil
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
