package health

import (
	"iter"
	"maps"
	"time"
)

// awaited is the part of a node's work for a job that it cannot do by itself. Each of those replicas waits for its shard's
// leader to send it a snapshot, or the log that makes it a member.
type awaited struct {
	left    int64            // bytes
	byShard map[uint64]int64 // the same
	still   time.Duration    // for how long the node has had no other work, and nothing has arrived
}

func (a *awaited) add(shard uint64, bytes int64) {
	if a.byShard == nil {
		a.byShard = map[uint64]int64{}
	}
	a.left += bytes
	if a.byShard[shard] += bytes; a.byShard[shard] == 0 {
		delete(a.byShard, shard)
	}
}

func (n *Status) awaited(job uint64) awaited {
	if l := n.loads[job]; l != nil {
		return l.awaited
	}
	return awaited{}
}

// AwaitedLeft returns the bytes of a job for which a node waits for its shards' leaders. No other node can take that work.
func (n *Status) AwaitedLeft(job uint64) int64 { return n.awaited(job).left }

// Awaited yields AwaitedLeft by shard, in no order.
func (n *Status) Awaited(job uint64) iter.Seq2[uint64, int64] {
	return maps.All(n.awaited(job).byShard)
}

// OnlyAwaits reports whether a node has work for a job, and waits for other nodes to send all of it.
func (n *Status) OnlyAwaits(job uint64) bool {
	return n.Left[job] > 0 && n.AwaitedLeft(job) == n.Left[job]
}

// AwaitedInVain returns for how long OnlyAwaits has held while nothing has arrived.
func (n *Status) AwaitedInVain(job uint64) time.Duration { return n.awaited(job).still }

// Finishing reports whether a node has all the bytes of one of a job's replicas, and has yet to check or attach them.
func (n *Status) Finishing(job uint64) bool { return n.loads[job] != nil && n.loads[job].fetched > 0 }
