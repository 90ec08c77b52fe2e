package backups

import (
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/jobs"
	"github.com/longshore-db/longshore/internal/pb"
)

// Needing returns the ids of the backups that could have to start again if node were stopped.
func (rn *Runner) Needing(v *health.View, node string) (ids []string) {
	if status := v.Status(node); status == nil || !status.Live {
		return nil
	}
	staying := func(name string) bool {
		return v.Node(name).State == pb.NodeRecord_ACTIVE && v.Status(name).Live && v.Maintenance(name) == 0
	}
	incarnation := func(name string) uint64 { return v.Node(name).GetIncarnation() }
	rn.mu.Lock()
	defer rn.mu.Unlock()
	for _, job := range v.RunningBackups() {
		if job.Backup.Phase != pb.BackupRecord_COPYING {
			continue
		}
		// Until a new leader has found the snapshot, any node may be needed.
		if run := rn.runs[job.Number]; run == nil || run.holders == nil || run.holders.Needs(node, incarnation, staying) {
			ids = append(ids, job.Id)
		}
	}
	return ids
}

// incarnation identifies the present run of a node's process.
func (rn *Runner) incarnation(node string) uint64 {
	return jobs.Get(rn, func(v *health.View) uint64 { return v.Node(node).GetIncarnation() })
}
