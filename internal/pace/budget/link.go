package budget

import (
	"slices"
	"sync/atomic"
	"time"
)

// Link holds the budgets of the two directions of a node's network link. The zero Link is ready for use.
type Link struct{ In, Out Budget }

// NoteClient records that a client is using the node.
func (l *Link) NoteClient() {
	l.In.NoteClient()
	l.Out.NoteClient()
}

// CountClients notes that n bytes have crossed a link ahead of background work, which pays for them.
func (b *Budget) CountClients(n int) { b.clientBytes.Add(int64(n)) }

// A queue at a link delays every byte, and a busy processor only some. So a step's delay is what all but one in promptShare had.
const (
	promptShare = 10
	delayGrain  = 2 * time.Millisecond
)

// delays counts a step's bytes by how many delayGrains they queued.
type delays [512]atomic.Int64

// take returns the step's delay, and starts the next.
func (d *delays) take() time.Duration {
	var upTo [len(d)]int64
	var all int64
	for i := range d {
		all += d[i].Swap(0)
		upTo[i] = all
	}
	return delayGrain * time.Duration(slices.IndexFunc(upTo[:], func(bytes int64) bool { return bytes*promptShare >= all }))
}

// NoteDelay notes how long n of the clients' bytes queued on their way.
func (b *Budget) NoteDelay(n int64, delay time.Duration) {
	b.delays[min(max(delay/delayGrain, 0), time.Duration(len(b.delays)-1))].Add(n)
}

// Yielded returns the share of a link that background work is giving up for clients: what they use, and what keeps their queue short.
func (b *Budget) Yielded() float64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.holding() {
		return 0
	}
	return min(b.link.Yielded(), 1-1.0/leastShare)
}

// clientsPart returns how many of the clients' bytes n bytes of background work pay for at a link with that rate.
// That leaves the work its least share, and forgets what is too old to be in a queue.
func (b *Budget) clientsPart(n int64, rate float64) int64 {
	if n <= 0 {
		return 0
	}
	total := b.clientBytes.Load()
	owed := min(total-b.paid, max(int64(rate*catchUpTime.Seconds()), leastShare*n))
	part := min(owed, (leastShare-1)*n)
	b.paid = total - owed + part
	return part
}

// endLinkStep adds what clients did to the step that is ending.
func (b *Budget) endLinkStep() {
	total := b.clientBytes.Load()
	b.step.ClientBytes, b.countedClients = total-b.countedClients, total
	// A message that has arrived waits for the processor as background work does, which says nothing about the link.
	b.step.Delay = max(b.delays.take()-b.waits.recent(), 0)
	b.step.Bytes += b.step.ClientBytes
}
