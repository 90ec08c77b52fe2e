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
	logReaders = 8

	// memoryPerSend is the memory for each snapshot that is being sent. Measuring or encoding one holds about four copies of its largest value.
	memoryPerSend = 160 << 20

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

// sendSlots returns how many snapshots the host may send at once. With two, a slow receiver leaves one for the others.
func (c *Config) sendSlots() int64 {
	if c.memory == 0 {
		return snapshotSlots
	}
	return min(max(c.memory/memoryPerSend, 2), snapshotSlots)
}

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

// A readPermit is one replica's claim on a place among the host's logReaders. The replica must
// release it before it calls its machine, which may wait for another replica.
type readPermit struct {
	places chan struct{}
	held   bool
}

// acquire waits for a place, unless the permit already holds one.
func (p *readPermit) acquire() {
	if !p.held {
		p.places <- struct{}{}
		p.held = true
	}
}

func (p *readPermit) release() {
	if p.held {
		<-p.places
		p.held = false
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
