package coordinator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/replication"
	"github.com/longshore-db/longshore/internal/transport/rpc"
	"github.com/longshore-db/longshore/internal/version"
)

const (
	// beat is the longest that a session goes without a message to its node.
	beat = 500 * time.Millisecond
	// silence is how long a node may send nothing before its session ends, unless most nodes are late.
	silence = 4 * time.Second
	// firstTurn ends a turn at sending first orders, so that nodes behind slow links hold up no others.
	firstTurn = 200 * time.Millisecond
)

type sessionStream = grpc.BidiStreamingServer[pb.Report, pb.Orders]

// Session implements pb.ControlServer.
func (c *coordinator) Session(stream sessionStream) error {
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	if err := rpc.CheckCaller(stream.Context(), first.Hello.GetName(), false); err != nil {
		return err
	}
	if h := first.Hello; h.GetCluster() != 0 {
		c.revocations.Hear(h.Cluster, h.Revocations) // a coordinator that has lost the catalog still takes operators' calls
		// A node of the fifth release states its folder's format only in the handshake.
		h.OldFolder = h.OldFolder || h.HeardTerm == 0 && rpc.CallerVersions(stream.Context()).GetOldest() < version.Oldest
	}
	c.heardFrom(first.Hello)
	l, err := c.confirmedInAnyState(stream.Context())
	if err != nil {
		return err
	}
	if l.migration != nil {
		return l.meetForMigration(stream, first.Hello)
	}
	if err := l.adoptRevocations(first.Hello); err != nil {
		return refusal(err)
	}
	stopBeats := beatWhileWaiting(stream)
	defer stopBeats()
	if err := l.admit(stream.Context(), first.Hello); err != nil {
		stopBeats()
		if d := new(dismissal); errors.As(err, &d) {
			_ = stream.Send(&pb.Orders{Dismissal: d.why}) // a node that misses it asks again
		}
		return refusal(err)
	}
	ctx, end := context.WithCancel(l.ctx)
	defer end()
	s := l.connect(first, end)
	if stopBeats(); s == nil && l.ctx.Err() != nil {
		return l.notLeader()
	} else if s == nil {
		return api.Errorf(api.Reason_REASON_UNAVAILABLE, "unavailable: another run of %s has joined", first.Hello.Name)
	}
	defer l.disconnect(s)

	// Both block on the stream, and end when this handler returns.
	l.detach(func() { l.receive(s, stream) })
	l.detach(func() { l.send(ctx, s, stream) })
	<-ctx.Done()
	if l.ctx.Err() != nil {
		return l.notLeader()
	}
	return api.Errorf(api.Reason_REASON_UNAVAILABLE, "unavailable: the session has ended")
}

// beatWhileWaiting sends a node empty messages until stop returns. They show that the leader is at work on its
// hello, so that the node neither starts again nor borrows its records.
func beatWhileWaiting(stream sessionStream) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var beating parallel.Tasks
	beating.Go(func() {
		for parallel.Sleep(ctx, beat) && stream.Send(&pb.Orders{}) == nil {
		}
	})
	return func() {
		cancel()
		beating.Wait()
	}
}

// admit registers a new run of a node, once it has been reached at its address.
func (l *leader) admit(ctx context.Context, h *pb.Hello) error {
	if h.GetName() == "" || h.Address == "" {
		return invalid(errors.New("a session begins with the node's name and address"))
	}
	record, err := l.checkHello(h)
	known := err == nil && record == nil
	if err == nil {
		err = l.checkNameIsFree(ctx, h)
	}
	if err == nil {
		err = l.checkReachable(ctx, h, known)
	}
	l.network.noteHello(h, err)
	if err != nil || known {
		return err
	}
	// One registration of a disk at a time, so that each is checked against the last.
	if _, busy := l.joining.LoadOrStore(h.Disk, nil); busy {
		return api.Errorf(api.Reason_REASON_UNAVAILABLE, "unavailable: another process is joining with the same disk")
	}
	defer l.joining.Delete(h.Disk)
	if _, err := l.checkHello(h); err != nil {
		return err
	}
	l.Log.Info("a node has started", "node", h.Name, "address", h.Address)
	return l.registrations.register(record, l.proposeEach)
}

// A dismissal refuses a run for good.
type dismissal struct {
	error
	why *pb.Dismissal
}

func (d *dismissal) Unwrap() error { return d.error }

// checkHello returns the record that would register a run, or nil if it is the registered one.
func (l *leader) checkHello(h *pb.Hello) (*pb.NodeRecord, error) {
	defer l.rlock()()
	if err := l.ctx.Err(); err != nil { // the view no longer follows the catalog
		return nil, err
	}
	old := l.view.Node(h.Name)
	// Advice to empty a folder must not be mistaken for the folder of the node that has the name now.
	advise := func(err error) error {
		if old == nil || old.State == pb.NodeRecord_GONE || old.Disk == h.Disk || old.Address == h.Address {
			return err
		}
		return fmt.Errorf("the process at %s calls itself %s, but its data was removed from this cluster or never part of it; "+
			"stop that process, and leave the present %[2]s, at %s, as it is", h.Address, h.Name, old.Address)
	}
	if err := checkLineage(h, l.view.Catalog); err != nil {
		return nil, err
	}
	if l.view.RemovedDisk(h.Disk) {
		return nil, &dismissal{advise(catalog.RemovedError(h.Name)), &pb.Dismissal{Removed: true}}
	}
	if err := l.view.CheckVersions(h.Name, h.Versions); err != nil {
		return nil, err
	}
	if err := checkMounted(old, h); err != nil {
		return nil, err
	}
	latest := replication.LatestEpoch(old.GetEpochs())
	epochs, ok := replication.Meet(old.GetEpochs(), &replication.Lineage{Epoch: h.Epoch, Repaired: h.RepairedEpoch, Earlier: h.EarlierEpochs})
	if !ok {
		return nil, &dismissal{fmt.Errorf("a later run of %s has joined, at %s; stop the copy", h.Name, old.Address), &pb.Dismissal{SupersededBy: latest}}
	}
	for _, n := range l.view.Nodes() {
		switch {
		case n.Name != h.Name && n.Disk == h.Disk && n.State != pb.NodeRecord_GONE:
			return nil, fmt.Errorf("this data folder belongs to %s; start it with --name %[1]s, or if it is only a copy and %[1]s has its own, give %s an empty folder", n.Name, h.Name)
		case n.Name == h.Name && n.Address != h.Address && l.view.Status(n.Name).Live:
			return nil, nameTaken(h, n.Address)
		}
	}
	if old.GetIncarnation() == h.Incarnation && old.GetDisk() == h.Disk {
		return nil, nil
	}
	return &pb.NodeRecord{
		Name: h.Name, Address: h.Address, Zone: h.Zone, Disk: h.Disk, Incarnation: h.Incarnation, Epochs: epochs, Follows: old.GetIncarnation(),
		Versions: h.Versions, MountPoint: l.mountPointOf(h),
	}, nil
}

// checkNameIsFree fails if h would move a name away from an address where a node of that name still
// answers. That node may lack a session only because the leader is new, or a connection has just broken.
func (l *leader) checkNameIsFree(ctx context.Context, h *pb.Hello) error {
	var address string
	var gone bool
	l.read(func() {
		address, gone = l.view.Node(h.Name).GetAddress(), l.view.Node(h.Name).GetState() == pb.NodeRecord_GONE
	})
	if address == "" || address == h.Address || gone {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, silence)
	defer cancel()
	if found, err := l.pool.Identify(ctx, address); err == nil && found.Name == h.Name && !found.Coordinator && found.Incarnation != h.Incarnation {
		return nameTaken(h, address)
	}
	return nil
}

func nameTaken(h *pb.Hello, address string) error {
	if h.Cluster == 0 {
		return fmt.Errorf("a node named %s is already running at %s; choose another --name", h.Name, address)
	}
	return fmt.Errorf("a node named %s is already running at %s; the data folder at %s has that name too, and may hold last copies, so keep it. "+
		"Stop whichever of the two should not run", h.Name, address, h.Address)
}

// connect starts a session with its first report, in place of any other. It returns nil if the node has since restarted or the leadership has ended.
// A new leader meets every node at once, so sessions that wait together share a turn at the lock, as reports do.
func (l *leader) connect(first *pb.Report, end func()) *session {
	var work int
	l.read(func() { work = l.view.ConnectWork(first.Hello.Name) })
	opening := &queuedReport{report: l.view.Receive(first), open: func() *session { return l.connectLocked(first.Hello, end) }, openWork: work}
	l.awaitTaken(opening)
	return opening.session
}

func (l *leader) connectLocked(h *pb.Hello, end func()) *session {
	if n := l.view.Node(h.Name); l.ctx.Err() != nil || n.Incarnation != h.Incarnation || n.State == pb.NodeRecord_GONE {
		return nil
	}
	if old := l.sessions[h.Name]; old != nil {
		old.end()
	}
	s := newSession(l.view, h, end)
	l.sessions[h.Name] = s
	l.view.Connect(h.Name)
	l.storePaths.inherit(h.Name, h.SuspectedStores)
	return s
}

func (l *leader) disconnect(s *session) {
	defer l.lock()()
	if l.sessions[s.node] != s {
		return
	}
	delete(l.sessions, s.node)
	l.view.Disconnect(s.node)
	l.wake.Send()
	if l.ctx.Err() == nil {
		l.Log.Info("lost touch with a node", "node", s.node)
	}
}

func (l *leader) receive(s *session, stream sessionStream) {
	defer s.end()
	watchdog := &watchdog{expire: s.end, slack: l.slack}
	watchdog.arm()
	defer watchdog.disarm()
	for {
		report, err := stream.Recv()
		if err != nil {
			return
		}
		watchdog.disarm() // waiting for the lock is not the node's fault
		l.enqueue(s, report)
		watchdog.arm()
	}
}

// slack is the view's Slack, for a caller without the lock.
func (l *leader) slack() time.Duration {
	return time.Duration(l.lastSlack.Load())
}

func (l *leader) send(ctx context.Context, s *session, stream sessionStream) {
	defer s.end()
	endTurn := l.awaitFirstTurn(ctx, stream)
	if endTurn == nil {
		return
	}
	sent := l.sendOrders(s, stream)
	endTurn()
	timer := time.NewTimer(beat)
	defer timer.Stop()
	for ; sent; timer.Reset(beat) {
		select {
		case <-s.wake:
		case <-timer.C:
		case <-ctx.Done():
			return
		}
		sent = l.sendOrders(s, stream)
	}
}

// awaitFirstTurn waits for a turn to send a session's first orders, and returns what ends it, or nil if the session has ended.
//
// Those hold every record of the node's shards. If a new leader made them for all nodes at once, its messages to the other coordinators and
// the keepers would wait behind them for seconds, and it would lose the lead.
func (l *leader) awaitFirstTurn(ctx context.Context, stream sessionStream) (end func()) {
	defer beatWhileWaiting(stream)()
	if l.firstOrders.Acquire(ctx, 1) != nil {
		return nil
	}
	end = sync.OnceFunc(func() { l.firstOrders.Release(1) })
	time.AfterFunc(firstTurn, end)
	return end
}

// sendOrders sends all that has changed for a node, and reports whether the session goes on.
func (l *leader) sendOrders(s *session, stream sessionStream) bool {
	var orders *pb.Orders
	l.read(func() {
		// Once the leadership ends the session hears of no changes, and must claim no revision.
		if l.ctx.Err() == nil && l.sessions[s.node] == s {
			orders = s.collect(l.view, l.orders)
			orders.Witnesses = s.collectWitnesses(l.view.Catalog, l.absentCandidates)
			orders.SuspectedStores = l.storePaths.of(s.node)
		}
	})
	return orders != nil && !slices.ContainsFunc(divide(orders), func(part *pb.Orders) bool { return stream.Send(part) != nil })
}
