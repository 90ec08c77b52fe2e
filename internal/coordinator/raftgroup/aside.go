package raftgroup

import "github.com/longshore-db/longshore/internal/replication"

// deleteSetAside deletes a damaged copy of the catalog once this coordinator has a whole one again.
func (q *Quorum) deleteSetAside() {
	err := q.disk.DeleteSetAside(func() error {
		return q.await(q.ctx, func() bool {
			r := q.replica.Load()
			if r == nil {
				return false
			}
			status := r.Status()
			return status.Phase == replication.Running && status.Leader.ID != 0
		})
	})
	if err != nil && q.ctx.Err() == nil {
		q.log.Warn("cannot delete the damaged contents that were set aside", "error", err)
	}
}
