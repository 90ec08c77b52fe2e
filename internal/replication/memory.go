package replication

import (
	"sync/atomic"

	"github.com/longshore-db/longshore/internal/base/squeeze"
)

// Every queue between replicas, peers and the log is limited in bytes for the whole host, so
// memory does not grow with the number of groups or with the length of a stall. The limits
// are those of a host with ampleMemory or more: see Config.scaled.
const (
	ampleMemory = 8 << 30

	cacheBytes    = 64 << 20  // log entries kept in memory
	proposalBytes = 256 << 20 // proposals that wait for their outcome
	inboundBytes  = 128 << 20 // received messages, until their entries are stored

	// Once the queues of all peers hold outboundBytes, each takes entries only while it holds
	// less than crowdedQueue. A few stuck links therefore cannot starve the others.
	outboundBytes = 128 << 20
	crowdedQueue  = 1 << 20

	// logReaders is how many replicas may hold entries that they read from disk to send. Each holds
	// at most one window for each follower: see MaxInflightBytes in raftConfig.
	logReaders, memoryPerReader = 8, 256 << 20

	// An entry of over largeEntry bytes is a write, which is in memory twice while it is applied. At most largeAppliers replicas do that at once.
	largeEntry                      = 4 << 20
	largeAppliers, memoryPerApplier = 16, 512 << 20

	// memoryPerSend is the memory for each snapshot that is being sent. Encoding one holds about six copies of its largest value.
	memoryPerSend = 256 << 20

	// A batch of up to reusedBatch bytes is used again. A few bulk writes fit.
	reusedBatch = 4 << 20

	// itemOverhead is charged to a budget for each item, beside its data.
	itemOverhead = 128
)

// weigh returns what a command counts for in limits on memory, logs and disks. That is its size before any compression.
func weigh(command []byte) int64 { return int64(len(command) + squeeze.Saved(command)) }

// scaled returns a limit in proportion to the host's memory. It always has room for the largest command and others beside it.
func (c *Config) scaled(limit int64) int64 {
	if c.memory == 0 || c.memory >= ampleMemory {
		return limit
	}
	return max(limit/(ampleMemory>>20)*(c.memory>>20), 2*MaxCommand)
}

// places returns how many tasks may run at once, if each needs so much of the host's memory.
func (c *Config) places(least, most, memoryForEach int64) int64 {
	if c.memory == 0 {
		return most
	}
	return min(max(c.memory/memoryForEach, least), most)
}

// sendSlots returns how many snapshots the host may send at once. With two, a slow receiver leaves one for the others.
func (c *Config) sendSlots() int64 { return c.places(2, snapshotSlots, memoryPerSend) }

// A budget is a number of bytes shared by all of a host's replicas.
type budget struct {
	limit int64
	used  atomic.Int64
}

func (b *budget) take(n int64) bool {
	if b.used.Add(n) > b.limit {
		b.used.Add(-n)
		return false
	}
	return true
}

func (b *budget) give(n int64) { b.used.Add(-n) }

// A permit is one replica's claim on a place among the host's logReaders, or its largeAppliers. The replica must release
// the first before it waits for the second, and both before anything that may wait for another replica, as its machine does for a merge.
type permit struct {
	places chan struct{}
	held   bool
}

// acquire waits for a place, unless the permit already holds one.
func (p *permit) acquire() {
	if !p.held {
		p.places <- struct{}{}
		p.held = true
	}
}

func (p *permit) release() {
	if p.held {
		<-p.places
		p.held = false
	}
}

// awaitTurnFor takes a place among the largeAppliers if a stored entry needs one.
func (r *replica) awaitTurnFor(index uint64) {
	if index > r.log.record.BaseIndex && index <= r.log.last().index && r.log.slot(index).size > largeEntry {
		r.log.reading.release()
		r.applying.acquire()
	}
}

// queueLimitLocked returns how many bytes the peer's queue may hold and still take entries.
func (p *peer) queueLimitLocked() int {
	if p.host.outbound.Load() >= p.host.config.scaled(outboundBytes) {
		return crowdedQueue
	}
	return bulkQueue
}

// countQueuedLocked records that n bytes have entered the peer's queue, or left it if n is negative.
func (p *peer) countQueuedLocked(n int) {
	p.queued += n
	p.host.outbound.Add(int64(n))
}
