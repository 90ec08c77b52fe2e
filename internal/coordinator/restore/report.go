package restore

import (
	"fmt"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
)

// Report returns the commands that report, or swap in, the published units whose replicas have stored the publishing.
func Report(v *health.View) []*pb.Command {
	var ready []uint64
	var replacing []*pb.Unreported
	for _, first := range v.Reportable() {
		if u := v.UnreportedWith(first); catalog.Replaces(v.Job(u.Job)) {
			replacing = append(replacing, u)
		} else {
			ready = append(ready, first)
		}
	}
	commands := swap(v, replacing)
	if len(ready) > 0 {
		commands = append(commands, &pb.Command{Kind: &pb.Command_ReportTables{ReportTables: &pb.ReportTables{FirstTables: ready}}})
	}
	return commands
}

// lostReason names a lost shard that keeps some of a job's tables from being reported, and the ways out; or is empty.
func lostReason(v *health.View, job *pb.JobRecord) string {
	if !v.Reporting(job) {
		return ""
	}
	for s := range v.In(health.IsLost) {
		for u := range v.UnreportedIn(s.Span()) {
			if u.Job == job.Number && v.HoldsPart(s, u) && v.Lost(s) {
				return fmt.Sprintf("some tables cannot open, and can be dropped only after `longshore job cancel %s`: shard %d %s", job.Id, s.Id, v.Note(s))
			}
		}
	}
	return ""
}

// keptReason counts the tables that a cancel has kept and that have yet to open; or is empty.
func keptReason(v *health.View, job *pb.JobRecord) string {
	kept := v.UnreportedOf(job).Tables
	if kept == 0 {
		return ""
	}
	return fmt.Sprintf("%d more of its %d tables were restored before the cancel, and will open once their nodes have stored that; "+
		"`longshore job tables %s` lists them", kept, job.Tables, job.Id)
}

// omitUnreported takes the tables that are only published out of a job's counts.
func omitUnreported(v *health.View, job *pb.JobRecord, p *api.Job) {
	sum := v.UnreportedOf(job)
	p.TablesDone -= sum.Tables
	p.GroupsDone -= sum.Groups
	p.KeysVerified -= sum.Keys
	p.Checksum -= sum.Checksum
}
