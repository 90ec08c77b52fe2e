package replication

import (
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/longshore-db/longshore/internal/replication/wire"
)

// The owner's orders have rising revisions. A host acts on an order when its owner passes it on, but also when it stores what
// another host sends because of one. So revisions travel with all data between hosts, and a disk's basis is
// the highest revision on which anything that its replicas have stored may depend.
//
// The basis is written ahead of a replica's own write, in the same log, so it needs no sync of its own.

const basisKey = "wb" // a wire.Basis

type basis struct {
	heard   atomic.Uint64 // from the owner or another host
	written atomic.Uint64 // at most heard
	writing sync.Mutex
}

func (b *basis) open(d disk) error {
	return catch(func() {
		b.written.Store(readMessage(d, []byte(basisKey), new(wire.Basis)).Revision)
		b.heard.Store(b.written.Load())
	})
}

// write precedes every write of a replica.
func (b *basis) write(d disk) {
	if b.heard.Load() == b.written.Load() {
		return
	}
	b.writing.Lock()
	defer b.writing.Unlock()
	if heard := b.heard.Load(); heard > b.written.Load() {
		commit(d, pebble.NoSync, func(batch *pebble.Batch) {
			must(batch.Set([]byte(basisKey), encode(&wire.Basis{Revision: heard}), nil))
		})
		b.written.Store(heard)
	}
}

// HearOfRevision must be called before the owner acts on orders of that revision. It does not block.
func (h *Host) HearOfRevision(revision uint64) { raise(&h.basis.heard, revision) }

// Announce spreads a number that only rises to the other hosts. Each hears of it before it takes in anything that this one sends
// afterwards, so a leader knows of it by the time that a later answer lets it commit. No host stores it.
func (h *Host) Announce(number uint64) { raise(&h.announced, number) }

// Announced returns the highest number that this host has announced or heard of.
func (h *Host) Announced() uint64 { return h.announced.Load() }

func raise(number *atomic.Uint64, to uint64) {
	for was := number.Load(); was < to && !number.CompareAndSwap(was, to); {
		was = number.Load()
	}
}

// Basis returns the highest revision on which the disk's replicas may depend. It is final once the host is closed.
func (h *Host) Basis() uint64 { return h.basis.written.Load() }
