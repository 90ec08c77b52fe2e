package coordinator

import "github.com/longshore-db/longshore/internal/pb"

// backupsNeeding returns the ids of the backups that could have to start again if node were stopped. The caller holds the lock.
func (l *leader) backupsNeeding(node string) (ids []string) {
	if status := l.view.Status(node); status == nil || !status.Live {
		return nil
	}
	staying := func(name string) bool {
		return l.view.Node(name).State == pb.NodeRecord_ACTIVE && l.view.Status(name).Live && l.view.Maintenance(name) == 0
	}
	for _, job := range l.view.RunningBackups() {
		if job.Backup.Phase != pb.BackupRecord_COPYING {
			continue
		}
		// Until a new leader has found the snapshot, any node may be needed.
		if run := l.backups[job.Number]; run == nil || run.holders == nil || run.holders.Needs(node, l.incarnation, staying) {
			ids = append(ids, job.Id)
		}
	}
	return ids
}

// incarnation identifies the present run of a node's process. The caller holds the lock.
func (l *leader) incarnation(node string) uint64 { return l.view.Node(node).GetIncarnation() }
