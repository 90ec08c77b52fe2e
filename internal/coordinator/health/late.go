package health

import (
	"slices"

	"github.com/longshore-db/longshore/internal/coordinator/schedule"
	"github.com/longshore-db/longshore/internal/pb"
)

// A late replica counts as a voter, and never as a copy of the data.

// LoadOrder returns a replica's place in its node's queue.
func (v *View) LoadOrder(s *pb.Shard, r *pb.Replica) pb.LoadOrder {
	return s.LoadOrderOf(r, r.Late && v.lastReport(s, r).GetOnePass())
}

// LacksData reports whether a sealed shard cannot serve until a late replica has loaded, or a node returns.
// A copy on a full disk may be too far behind to lead, so it counts only while the shard has a leader.
func (v *View) LacksData(s *pb.Shard) bool {
	if !s.HasLate() {
		return false
	}
	leader, _ := v.Leader(s)
	return !slices.ContainsFunc(s.Members(), func(r *pb.Replica) bool {
		return v.mayHaveData(s, r) && v.Away(r.Node) <= 0 && !v.Unreadable(s, r) && (leader != nil || v.NodeVerdict(r.Node).Fit(ToStorePuts))
	})
}

// OnlyLoadedOn reports whether a shard has late replicas, and no copy of its data but the one on a node.
func (v *View) OnlyLoadedOn(s *pb.Shard, node string) bool {
	here := func(r *pb.Replica) bool { return r.Node == node && v.mayHaveData(s, r) }
	elsewhere := func(r *pb.Replica) bool { return r.Node != node && v.mayHaveData(s, r) }
	return s.HasLate() && slices.ContainsFunc(s.Members(), here) && !slices.ContainsFunc(s.Members(), elsewhere)
}

func (v *View) mayHaveData(s *pb.Shard, r *pb.Replica) bool {
	report := v.Report(s, r)
	return (!r.Late || report.GetFilled()) && !v.Unrecoverable(s, r) && report.GetState() != pb.ReplicaReport_JOINING
}

// LoadsWithItsLog reports whether a replica is late, and has the log that brings the backup up to date. A joiner may lack
// that, and one that had no room for it has given it up.
func (v *View) LoadsWithItsLog(s *pb.Shard, r *pb.Replica) bool {
	return r.Late && !r.Joiner && !v.Unrecoverable(s, r) && !v.Report(s, r).GetDataless()
}

// awaitsBackup reports whether a shard has a late replica that can be loaded from its backup.
func (v *View) awaitsBackup(s *pb.Shard) bool {
	return slices.ContainsFunc(s.Members(), func(r *pb.Replica) bool { return v.LoadsWithItsLog(s, r) }) && v.Job(s.Job) != nil
}

// MayLoad reports whether a node should get a shard from its job's backup, and not from its leader, which sends it over one connection.
// Under a rate limit that could take as long as the job. A node that the store then fails asks for a snapshot by itself.
func (v *View) MayLoad(node string, s *pb.Shard) bool {
	job := v.Job(s.Job)
	return v.Active(job) && job.RateLimit == 0 && !Troubled(v.Status(node).Jobs[s.Job]) && !v.Flow(s.Job).StoreCrawls()
}

// Troubled reports whether a node gets nowhere with the backup, by its report on a job, which may be nil.
func Troubled(report *pb.JobReport) bool {
	return report.GetTrouble() != "" || report.GetStoreError() != "" || report.GetCrawls()
}

// StoreKeepsUp reports whether a peer could not fill a node's replica of s much sooner than the backup: the node's own disk or
// processor limits it, or it has lately loaded as much in a few seconds.
func (v *View) StoreKeepsUp(node string, s *pb.Shard) bool {
	n := v.Status(node)
	limit := n.Jobs[s.Job].GetLimit()
	speed, _ := n.Speed(s.Job, schedule.Recent)
	return limit == pb.JobReport_DISK || limit == pb.JobReport_PROCESSOR || speed*schedule.Recent.Seconds() >= float64(s.StoredBytes)
}

// NeedsBackup reports whether a restore may yet read its backup: it runs, or was cancelled and has left late replicas.
func (v *View) NeedsBackup(job *pb.JobRecord) bool {
	return job.State == pb.JobRecord_RUNNING || v.Flow(job.Number).Late > 0
}

// CancelledWithLate returns the restores that have ended, and still need their backups.
func (v *View) CancelledWithLate() (jobs []*pb.JobRecord) {
	for number, flow := range v.jobs {
		if job := v.Job(number); flow.Late > 0 && job.GetState() == pb.JobRecord_CANCELLED {
			jobs = append(jobs, job)
		}
	}
	return jobs
}

// onlyLateLeft reports whether no member that had a shard's data can ever work again.
func (v *View) onlyLateLeft(s *pb.Shard) bool {
	unheard := func(r *pb.Replica) bool { return v.Report(s, r) == nil && !v.Unrecoverable(s, r) }
	return s.HasLate() && !slices.ContainsFunc(s.Members(), func(r *pb.Replica) bool { return v.mayHaveData(s, r) || unheard(r) })
}

// Reloading reports whether a lost shard has no last copy yet, and will have one once a late replica has loaded.
func (v *View) Reloading(s *pb.Shard) bool { return v.awaitsBackup(s) && v.LastCopy(s) == nil }

// TouchAbsent marks the shards of the nodes that have not found this leader, once they have had time to. Nothing else would.
func (v *View) TouchAbsent() {
	if !v.touchedAbsent && v.Informed() {
		v.touchedAbsent = true
		for _, node := range v.Absent() {
			v.touchAll(node)
		}
	}
}
