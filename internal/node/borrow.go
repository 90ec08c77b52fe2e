package node

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/replication"
	"github.com/longshore-db/longshore/internal/transport/rpc"
)

// A node that starts while the catalog is down borrows its shards' records from members that are running, since any on
// its own disk would be as old as the disk. It then knows what those members know of removed nodes, clones, missed orders and
// waived fences. A borrowed record only lets an existing replica recover (see replication.Want.Borrowed) and serve.
// Nothing is created, deleted, loaded or reported until the catalog's own orders replace it.

const (
	// borrowPause is how long a node waits for the catalog before each round of asking, and for the answers.
	borrowPause = time.Second
	// ordersWait is how long it waits instead for a leader that has begun to answer. After a restart of everything
	// the orders come in turns, and borrowing meanwhile would only do their work twice.
	ordersWait = 30 * time.Second
	// lendersPerRound is how many peers a round asks while none has anything to lend, as after everything has restarted.
	lendersPerRound = 8
	// loanBytes bounds the records in one answer. The borrower asks again for the rest.
	loanBytes = rpc.MaxMessage / 4
)

// peersKey is where the log database holds an Orders with only the names and addresses of peers, which are whom to ask.
var peersKey = []byte("npeers")

// storePeers keeps the peers' addresses on disk until the node stops. They are only a hint, so a failure is ignored.
func (n *node) storePeers() {
	for stored := n.readPeers(); ; {
		select {
		case <-n.peersChanged:
		case <-n.ctx.Done():
			return
		}
		next := new(pb.Orders)
		n.mu.RLock()
		for _, name := range slices.Sorted(maps.Keys(n.orders.peers)) {
			if p := n.orders.peers[name]; !p.Gone && name != n.cfg.Name {
				next.Peers = append(next.Peers, &pb.Peer{Name: name, Address: p.Address})
			}
		}
		n.mu.RUnlock()
		value, err := proto.Marshal(next)
		if err == nil && !proto.Equal(next, stored) && !n.full() && n.engine.LogDB().Set(peersKey, value, pebble.Sync) == nil {
			stored = next
		}
	}
}

func (n *node) readPeers() *pb.Orders {
	stored := new(pb.Orders)
	value, closer, err := n.engine.LogDB().Get(peersKey)
	if err != nil || errors.Join(proto.Unmarshal(value, stored), closer.Close()) != nil {
		return new(pb.Orders)
	}
	return stored
}

// borrow asks for the records that the replicas lack, until the catalog's orders come.
// answered says when the catalog's leader first did.
func (n *node) borrow(answered func() time.Time) {
	peers := n.readPeers().Peers
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	for parallel.Sleep(n.ctx, borrowPause) && !n.unwelcome.Load() && !n.versions.OldFolder() {
		request := &pb.LoanRequest{Node: n.cfg.Name, Disk: n.engine.DiskID(), RevocationsDigest: n.server.Revoked().Digest()}
		n.mu.RLock()
		following := n.orders.revision > 0
		for id := range n.replicas {
			if n.orders.records[id] == nil {
				request.Shards = append(request.Shards, id)
			}
		}
		for _, p := range peers {
			p.Address = cmp.Or(n.orders.peers[p.Name].GetAddress(), p.Address)
		}
		n.mu.RUnlock()
		if following {
			return
		}
		if len(request.Shards) == 0 || time.Since(answered()) < ordersWait {
			continue
		}
		loans := seekLoans(peers, func(some []*pb.Peer) []*pb.Loan { return n.askForLoans(some, request) })
		if len(loans) > 0 && n.mayBorrow(loans) {
			n.takeLoans(loans)
		}
	}
}

// seekLoans asks the first few peers, and moves them to the end of the list. Only if one offers a record does it ask
// the others, and return all the answers, with the latest records last. So a fruitless round makes few calls in any cluster.
func seekLoans(peers []*pb.Peer, ask func([]*pb.Peer) []*pb.Loan) []*pb.Loan {
	few := min(lendersPerRound, len(peers))
	defer copy(peers, slices.Concat(peers[few:], peers[:few]))
	loans := ask(peers[:few])
	if !slices.ContainsFunc(loans, func(l *pb.Loan) bool { return l.Borrower != nil && len(l.Shards) > 0 }) {
		return nil
	}
	loans = append(loans, ask(peers[few:])...)
	slices.SortFunc(loans, func(a, b *pb.Loan) int { return cmp.Compare(a.Revision, b.Revision) })
	return loans
}

// askForLoans returns the answers that come in time.
func (n *node) askForLoans(peers []*pb.Peer, request *pb.LoanRequest) (loans []*pb.Loan) {
	ctx, cancel := context.WithTimeout(n.ctx, borrowPause)
	defer cancel()
	var mu sync.Mutex
	var calls sync.WaitGroup
	for _, p := range peers {
		calls.Go(func() {
			if loan, err := pb.NewLoansClient(n.pool.Conn(p.Address)).Borrow(ctx, request); err == nil {
				if n.revocations.Add(loan.Revocations); loan.RefusesShared {
					n.revocations.ConfirmShared(0)
				}
				mu.Lock()
				defer mu.Unlock()
				loans = append(loans, loan)
			}
		})
	}
	calls.Wait()
	return loans
}

// mayBorrow reports whether the catalog would admit this run, for all that any lender knows: it follows the last
// run that was admitted under its name, on the same disk and at the same address, and answers there.
func (n *node) mayBorrow(loans []*pb.Loan) bool {
	for _, loan := range loans {
		if known := loan.Borrower; known != nil {
			epochs, latest := replication.Meet(known.Epochs, n.host.Lineage())
			if !latest || len(epochs) > 1 || known.Gone || known.Disk != n.engine.DiskID() || known.Address != n.cfg.Advertise {
				return false
			}
		}
	}
	found, err := n.pool.Identify(n.ctx, n.cfg.Advertise)
	return err == nil && found.Incarnation == n.host.Incarnation()
}

func (n *node) takeLoans(loans []*pb.Loan) {
	o := &n.orders
	var touched []uint64
	n.mu.Lock()
	if o.revision > 0 || n.unwelcome.Load() {
		n.mu.Unlock()
		return
	}
	for _, loan := range loans {
		o.meet(loan.Peers)
		if len(loan.Terms) > len(o.terms) {
			n.followTerms(loan.Terms, n.versions.InUse())
		}
		o.exactEnds, o.doneGensFrom = o.exactEnds || loan.ExactEnds, max(o.doneGensFrom, loan.DoneGensFrom)
		for _, lent := range loan.Shards {
			if lent.Revision >= o.borrowed[lent.Record.Id] { // a lender that has itself borrowed comes first, however late its records
				touched = append(touched, o.set(lent.Record.Id, lent.Record)...)
				o.borrowed[lent.Record.Id] = lent.Revision
			}
		}
	}
	o.namesFrom = o.doneGensFrom
	count := len(o.borrowed)
	n.mu.Unlock()
	n.log.Info("the catalog does not answer, so other nodes have lent their records", "shards", count)
	n.revocations.MarkInformed() // only a lender that has had the list has records
	n.host.Admit()
	for _, id := range touched {
		n.work.kick(id)
	}
}

// reconcileBorrowed is reconcile for a node that has no orders of its own.
func (n *node) reconcileBorrowed(id uint64) (retry time.Duration) {
	n.mu.RLock()
	r, record := n.named(id), n.orders.records[id]
	n.mu.RUnlock()
	if r == nil || record == nil || r.group.Load() == nil || n.predates(r, record) {
		return 0
	}
	want := n.want(record)
	want.Borrowed, want.Damaged, want.MaySleep = true, r.unreadable.Load() != nil, n.maySleep(r, record)
	r.group.Load().Want(want)
	return n.endFreeze(r, record)
}

// recordRevision returns the revision as of which the node has a shard's record. n.mu is held.
func (o *orders) recordRevision(id uint64) uint64 { return cmp.Or(o.revision, o.borrowed[id]) }

// holderHasReached reports whether the replica that holds a key is known to have been a member at the given revision
// or later: from the node's orders, from a borrowed record, or from an order that has reached it through its shard's log.
func (n *node) holderHasReached(key []byte, revision uint64) bool {
	n.mu.RLock()
	defer n.mu.RUnlock()
	if n.orders.revision >= revision {
		return true
	}
	r := n.holders.of(key)
	return r != nil && n.recordOf(r) != nil && max(n.orders.recordRevision(r.shard), r.state.Load().Gen) >= revision
}

// lender serves pb.Loans.
type lender struct {
	pb.UnimplementedLoansServer
	n *node
}

// Borrow implements pb.LoansServer.
func (l lender) Borrow(ctx context.Context, request *pb.LoanRequest) (*pb.Loan, error) {
	if err := rpc.CheckCaller(ctx, request.Node, false); err != nil {
		return nil, err
	}
	n, o := l.n, &l.n.orders
	n.mu.RLock()
	defer n.mu.RUnlock()
	loan, size := &pb.Loan{RefusesShared: n.revocations.RefusesShared(), Revision: o.revision, Borrower: o.peers[request.Node], Peers: slices.Collect(maps.Values(o.peers))}, 0
	loan.DoneGensFrom, loan.ExactEnds = o.doneGensFrom, o.exactEnds
	loan.Terms = o.terms
	loan.Revocations = n.server.Revoked().Unless(request.RevocationsDigest)
	for _, id := range request.Shards {
		record := o.records[id]
		if size >= loanBytes || record.ReplicaOn(request.Node, request.Disk) == nil {
			continue
		}
		if r := n.named(id); r != nil && r.status().Phase == replication.Running {
			loan.Shards = append(loan.Shards, &pb.LentShard{Record: record, Revision: o.recordRevision(id)})
			size += proto.Size(record)
		}
	}
	return loan, nil
}
