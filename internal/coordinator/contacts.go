package coordinator

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/coordinator/keptlog"
	"github.com/longshore-db/longshore/internal/coordinator/raftgroup/quorumpb"
	"github.com/longshore-db/longshore/internal/keeper"
	"github.com/longshore-db/longshore/internal/keeper/keeperpb"
	"github.com/longshore-db/longshore/internal/pb"
)

// contacts is what a coordinator knows of the nodes without a catalog. It needs that to find the catalog's keepers.
type contacts struct {
	mu      sync.Mutex
	hellos  map[string]*pb.Hello // the last from each name in this run, admitted or not
	callers map[string]*pb.Hello // the same from each address, so that namesakes do not hide each other
	called  map[string]time.Time // when that came
	keepers map[uint64]string    // by disk: the address to try next
	givenUp map[uint64]bool      // by disk: keepers that an operator has given up: see giveUp
	seen    map[uint64]sighting  // by disk
	fresh   map[uint64]bool      // by disk: those that have called while they belonged to no cluster
}

// A sighting is the last time that a disk said hello, or answered as a keeper.
type sighting struct {
	address string
	caller  *pb.Hello // the last from that address until then
}

func newContacts() *contacts {
	return &contacts{
		hellos: map[string]*pb.Hello{}, called: map[string]time.Time{}, callers: map[string]*pb.Hello{},
		keepers: map[uint64]string{}, givenUp: map[uint64]bool{}, seen: map[uint64]sighting{}, fresh: map[uint64]bool{},
	}
}

func (k *contacts) note(h *pb.Hello) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if h.GetAddress() != "" {
		if old := k.hellos[h.Name]; old.GetDisk() == h.Disk && k.callers[old.GetAddress()] == old {
			delete(k.callers, old.GetAddress()) // it may have moved
		}
		k.callers[h.Address], k.seen[h.Disk] = h, sighting{h.Address, h}
		k.hellos[h.Name], k.called[h.Address] = h, time.Now()
		if h.Cluster == 0 {
			k.fresh[h.Disk] = true
		}
	}
}

func (k *contacts) noteFresh(disk uint64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.fresh[disk] = true
}

func (k *contacts) noteAnswer(disk uint64, address string) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.seen[disk] = sighting{address, k.callers[address]}
	delete(k.givenUp, disk)
}

func (k *contacts) all() map[string]*pb.Hello {
	k.mu.Lock()
	defer k.mu.Unlock()
	return maps.Clone(k.hellos)
}

// foreignCallers names the nodes of other clusters than the given one that have just called, as a node without a session keeps doing.
func (k *contacts) foreignCallers(own uint64) (names []string) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for address, h := range k.callers {
		if h.Cluster != 0 && h.Cluster != own && time.Since(k.called[address]) < silence {
			names = append(names, h.Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// hasNamesake reports whether a process has just called with a node's name and another disk, from any address.
func (k *contacts) hasNamesake(of *keeperpb.Keeper) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	h := k.hellos[of.Name]
	return h != nil && h.Disk != of.Disk && time.Since(k.called[h.Address]) < silence
}

func (k *contacts) byAddress() map[string]*pb.Hello {
	k.mu.Lock()
	defer k.mu.Unlock()
	return maps.Clone(k.callers)
}

// giveUp lets the catalog go on without a keeper, so that its node can be removed. That lasts until
// the keeper answers, the removal is refused, or another coordinator may lead.
func (k *contacts) giveUp(disk uint64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.givenUp[disk] = true
}

func (k *contacts) takeBack(disk uint64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	delete(k.givenUp, disk)
}

func (k *contacts) takeAllBack() {
	k.mu.Lock()
	defer k.mu.Unlock()
	clear(k.givenUp)
}

// excuse implements keptlog.Excuses. A disk counts as lost only if an empty one has taken its name and address since
// it was last seen. A namesake elsewhere says nothing of it, nor does a start on the wrong folder.
func (k *contacts) excuse(of *keeperpb.Keeper) keptlog.Excuse {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.givenUp[of.Disk] {
		return keptlog.GivenUp
	}
	last := k.seen[of.Disk]
	if h := k.callers[cmp.Or(last.address, of.Address)]; h != nil && h != last.caller && h.Name == of.Name && h.Disk != of.Disk && k.fresh[h.Disk] {
		return keptlog.DiskLost
	}
	return keptlog.NoExcuse
}

// reach returns a keeper's service. It stays with one address until a call fails there, so that a clone
// of the keeper is not used while the original answers.
func (c *coordinator) reach(k *keeperpb.Keeper) keeper.Service {
	if k.Disk == c.quorum.Disk().DiskID() {
		return c.copies
	}
	return keeper.Client(func(ctx context.Context, call func(context.Context, grpc.ClientConnInterface) error) error {
		var address string
		var known bool
		parallel.Locked(&c.contacts.mu, func() { address, known = c.contacts.keepers[k.Disk] })
		if !known {
			address = k.Address
		}
		err := c.keeperAt(address)(ctx, call)
		if err == nil {
			c.contacts.noteAnswer(k.Disk, address)
		} else if ctx.Err() == nil {
			c.tryElsewhere(k, address)
		}
		return err
	})
}

// tryElsewhere turns from an address that has failed to the one that the keeper last gave, or back to the one that it was appointed at.
func (c *coordinator) tryElsewhere(k *keeperpb.Keeper, failed string) {
	c.contacts.mu.Lock()
	defer c.contacts.mu.Unlock()
	next := k.Address
	if k.Coordinator {
		next = c.quorum.AddressOf(k.Name)
	} else if h := c.contacts.hellos[k.Name]; h.GetDisk() == k.Disk {
		next = h.Address
	}
	if next == "" || next == failed {
		next = k.Address
	}
	c.contacts.keepers[k.Disk] = next
}

func (c *coordinator) keeperAt(address string) keeper.Client {
	return func(ctx context.Context, call func(context.Context, grpc.ClientConnInterface) error) error {
		ctx, cancel := c.pool.Watch(ctx, address)
		defer cancel()
		return call(ctx, c.pool.Conn(address))
	}
}

func coordinatorKeeper(seat *quorumpb.Seat) *keeperpb.Keeper {
	return &keeperpb.Keeper{Disk: seat.Disk, Name: seat.Name, Address: seat.Address, Zone: seat.Zone, Coordinator: true}
}

// findHolders asks every process that this one has heard from which copies of the catalog it has.
func (c *coordinator) findHolders(ctx context.Context) []keptlog.Holder {
	var holders []keptlog.Holder
	var shared uint64 // the others follow a leader's lineage, whatever copies their disks have from earlier times
	if c.quorum.Leading() {
		shared = c.kept.State.Head().GetLineage()
	}
	for _, seat := range c.quorum.Answering() {
		holders = append(holders, keptlog.Holder{Keeper: coordinatorKeeper(seat), Follows: shared})
	}
	hellos := c.contacts.byAddress()
	for _, address := range slices.Sorted(maps.Keys(hellos)) {
		h := hellos[address]
		holders = append(holders, keptlog.Holder{Keeper: &keeperpb.Keeper{Disk: h.Disk, Name: h.Name, Address: h.Address, Zone: h.Zone}, Follows: h.Lineage})
	}
	var calls parallel.Tasks
	for i := range holders {
		calls.Go(func() {
			h := &holders[i]
			if list, err := c.keeperAt(h.Address).List(ctx); err == nil && list.Disk == h.Disk {
				h.Copies, h.SetAside, h.Answerer = list.Copies, list.SetAside, list.Run
			} else {
				h.Keeper = nil
			}
		})
	}
	calls.Wait()
	return slices.DeleteFunc(holders, func(h keptlog.Holder) bool { return h.Keeper == nil })
}
