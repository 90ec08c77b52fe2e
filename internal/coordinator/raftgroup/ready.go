package raftgroup

import "github.com/longshore-db/longshore/internal/replication"

// Ready reports whether this coordinator has the catalog, and votes.
func (q *Quorum) Ready() bool { return q.status().Phase == replication.Running }
