package node

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/plan/probe"
	"github.com/longshore-db/longshore/internal/storage/space"
	"github.com/longshore-db/longshore/internal/transport/names"
	"github.com/longshore-db/longshore/internal/version"
)

// orders is the node's part of the catalog at one revision. Records are never
// changed in place.
type orders struct {
	// revision never falls once the disk is bound, and is 0 until the first batch, which the catalog read
	// after this process started.
	revision      uint64
	tableMark     uint64        // as in pb.Orders
	recoveredGen  uint64        // likewise
	lacksReplicas bool          // likewise
	exactEnds     bool          // likewise
	doneGensFrom  uint64        // likewise
	namesFrom     uint64        // doneGensFrom as of the first batch or loan: see missed.go
	sessions      uint64        // how many have begun
	advanced      chan struct{} // closed and replaced when revision rises
	terms         []*pb.Term    // the catalog's, in order
	records       map[uint64]*pb.Shard
	halves        map[uint64]*pb.Shard // the records that order a split, by the right half's id
	peers         map[string]*pb.Peer
	gone          []string          // replaced, never changed
	jobs          map[uint64]bool   // whether each reads a recovery point
	borrowed      map[uint64]uint64 // while revision is 0: the revision of each record
}

func newOrders() orders {
	return orders{
		advanced: make(chan struct{}), records: map[uint64]*pb.Shard{}, halves: map[uint64]*pb.Shard{},
		peers: map[string]*pb.Peer{}, jobs: map[uint64]bool{}, borrowed: map[uint64]uint64{},
	}
}

// set replaces a shard's record, which may be nil, and returns the shards that it bears on.
func (o *orders) set(id uint64, record *pb.Shard) []uint64 {
	touched := []uint64{id}
	if split := o.records[id].GetSplit(); split != nil {
		delete(o.halves, split.Right)
		touched = append(touched, split.Right)
	}
	if record == nil {
		delete(o.records, id)
		return touched
	}
	o.records[id] = record
	if record.Split != nil {
		o.halves[record.Split.Right] = record
		touched = append(touched, record.Split.Right)
	}
	return touched
}

// meet notes peers, and reports whether the set of gone ones has changed.
func (o *orders) meet(peers []*pb.Peer) (changed bool) {
	for _, p := range peers {
		changed = changed || p.Gone != o.peers[p.Name].GetGone()
		o.peers[p.Name] = p
	}
	if changed {
		o.gone = slices.DeleteFunc(slices.Sorted(maps.Keys(o.peers)), func(name string) bool { return !o.peers[name].Gone })
	}
	return changed
}

// Hello implements session.Node.
func (n *node) Hello() *pb.Hello {
	seen, copies := n.seenGen(), n.earlierCopies()
	n.mu.RLock()
	defer n.mu.RUnlock()
	run := n.host.Lineage()
	return n.withHistory(&pb.Hello{
		Name: n.cfg.Name, Address: n.cfg.Advertise, Zone: n.cfg.Zone, Versions: version.Supported(), OldFolder: n.versions.OldFolder(),
		Disk: n.engine.DiskID(), Incarnation: n.host.Incarnation(), Cluster: n.binding.cluster,
		Lineage: n.binding.lineage.ID, SeenGen: seen, Copies: copies, Revocations: n.revocations.Own().List(),
		Epoch: run.Epoch, RepairedEpoch: run.Repaired, EarlierEpochs: run.Earlier, Place: n.place,
	})
}

// dismissed ends this run if it has been superseded, or is at work although the node was removed or its lineage given up.
func (n *node) dismissed(why *pb.Dismissal) {
	n.unwelcome.Store(true)
	if why.Removed {
		n.host.Retire()
	}
	if n.host.HearOfRun(why.SupersededBy) || !why.Removed && !why.Forked || !n.host.Admitted() {
		return
	}
	reason := errors.New("the node was removed")
	if why.Forked {
		reason = errors.New("a forced recovery or a new cluster has replaced its catalog")
	}
	select {
	case n.dismissals <- reason:
	default:
	}
}

// Vitals implements session.Node.
func (n *node) Vitals() *pb.Report {
	freezes := n.storedFreezes.Load()
	usage := n.measureDisk(n.engine.Committed)
	if !usage.Above(space.Writes) { // a full disk refuses writes, whatever has filled it
		usage.Used -= min(n.loader.Allocated(), usage.Used)
	}
	n.mu.RLock()
	cluster := n.binding.cluster
	n.mu.RUnlock()
	return &pb.Report{
		Cluster: cluster, FreeBytes: usage.Room(space.Loads), Disk: n.diskReport(usage), Jobs: n.loader.JobReports(),
		MissingWitnesses: n.host.MissingWitnesses(), Witnesses: n.host.Witnesses(), WritesStuck: n.host.WritesStuck(), Freezes: freezes.count, FreezesUnwitnessed: !freezes.witnessed(),
		OverloadedShards: n.overloads.shards(), CaughtUpBytes: n.copiedIn.Load() + n.host.MissedBytes(),
		Load: n.meter.Report(time.Now(), n.loadEdge),
	}
}

// Probe implements session.Node.
func (n *node) Probe(ctx context.Context, order *pb.Probe) *pb.ProbeResult {
	result := &pb.ProbeResult{Id: order.Id}
	var err error
	switch {
	case order.TestWrite:
		err = n.engine.AwaitTestWrite(ctx)
	case len(order.Sample) > 0:
		result, err = probe.Node(ctx, order, n.cfg.Dial, n.engine)
	case order.TimeoutMs > 0:
		err = probe.Reach(ctx, order, n.cfg.Dial)
	default:
		return n.loader.Probe(ctx, order)
	}
	if err != nil {
		return &pb.ProbeResult{Id: order.Id, Error: err.Error()}
	}
	return result
}

// Follow implements session.Node.
func (n *node) Follow(batch *pb.Orders, first bool) error {
	if err := n.versions.Follow(batch.RequiredVersion, batch.Version); err != nil {
		return err
	}
	// Only this goroutine changes the binding, the revision and the jobs, so it may read them unlocked.
	o := &n.orders
	if first && n.binding.cluster == 0 {
		// A blank catalog orders nothing, and another may take its place.
		n.mu.Lock()
		o.revision = 0
		n.mu.Unlock()
	}
	n.revocations.follow(batch)
	if err := n.bind(batch); err != nil {
		return err
	}
	if batch.Revision < o.revision {
		return fmt.Errorf("the orders are of revision %d, but this node has followed %d", batch.Revision, o.revision)
	}
	if err := n.checkTableMark(batch); err != nil {
		return err
	}
	n.noteHeard(batch, first)
	n.noteMigration(batch.DoneGensFrom)
	if batch.Cluster != 0 {
		n.host.HearOfRevision(batch.Revision)
		n.noteFreezes(batch.Freezes)
	}
	removed := batch.Removed
	if first {
		n.metrics.sessions.Inc()
		removed = n.loader.Shards()
	}

	n.mu.Lock()
	if first {
		removed = slices.AppendSeq(removed, maps.Keys(o.records))
		clear(o.borrowed)
		o.sessions++
		o.terms = nil
	}
	n.followTerms(append(o.terms, batch.Terms...), batch.Version)
	if o.revision == 0 { // the catalog would never correct a borrowed peer that it does not send
		o.peers, o.gone = map[string]*pb.Peer{}, nil
	}
	var touched []uint64
	for _, id := range removed {
		touched = append(touched, o.set(id, nil)...)
		n.outbox.Forget(id)
	}
	for _, record := range batch.Shards {
		touched = append(touched, o.set(record.Id, record)...)
		n.outbox.Forget(record.Id)
	}
	if first && batch.Cluster != 0 {
		n.inheritUnjudged()
	}
	all := o.meet(batch.Peers) || first
	if all {
		touched = slices.AppendSeq(touched, maps.Keys(n.replicas))
	}
	o.tableMark, o.lacksReplicas = max(o.tableMark, batch.TableMark), batch.LacksReplicas
	o.recoveredGen, o.exactEnds = batch.RecoveredGen, batch.ExactEnds
	if o.doneGensFrom = batch.DoneGensFrom; o.revision == 0 {
		o.namesFrom = batch.DoneGensFrom
	}
	if batch.Revision > o.revision {
		o.revision = batch.Revision
		close(o.advanced)
		o.advanced = make(chan struct{})
	}
	n.mu.Unlock()

	if len(batch.Peers) > 0 {
		n.peersChanged.Send()
	}
	if batch.DiskMayBeOld {
		n.host.DistrustWitnesses()
	}
	n.host.Admit()
	// A job starts once it has all of the batch's shards to choose from.
	n.wantLoads(batch.Shards)
	n.followJobs(batch, first)
	n.followWitnesses(batch.Witnesses)
	n.repairLimit.Set(batch.RepairLimit, false)
	n.patches.Follow(batch.Revision, batch.Patches)
	n.comparisons.Follow(batch.Revision, batch.Patches)
	n.uploads.Keep(batch.Revision, batch.Cuts)
	n.uploads.KeepBaselines(batch.Revision, batch.Baselines)
	if len(touched) > 0 {
		n.work.kick(remnantsWork)
	}
	slices.Sort(touched)
	if touched = slices.Compact(touched); all {
		n.work.kickAll(touched)
		return nil
	}
	for _, id := range touched {
		n.work.kick(id)
	}
	return nil
}

// followTerms says which of the catalog's signed answers the node may believe. n.mu is held.
func (n *node) followTerms(terms []*pb.Term, clusterVersion uint32) {
	if len(terms) > len(n.orders.terms) {
		n.heardChanged.Send()
	}
	n.orders.terms = terms
	n.names.FollowHistory(names.History{Terms: terms, Required: clusterVersion >= names.TermsVersion})
}

func (n *node) followJobs(batch *pb.Orders, first bool) {
	ended := batch.EndedJobs
	if first {
		ended = slices.DeleteFunc(slices.Collect(maps.Keys(n.orders.jobs)), func(id uint64) bool {
			return slices.ContainsFunc(batch.Jobs, func(j *pb.JobOrder) bool { return j.Job == id })
		})
	}
	for _, id := range ended {
		delete(n.orders.jobs, id)
		n.loader.EndJob(id)
	}
	for _, job := range batch.Jobs {
		n.orders.jobs[job.Job] = job.Point != ""
		n.loader.SetJob(job)
	}
}

// address returns where a node listens, or "" if that is not known.
func (n *node) address(name string) string {
	if name == n.cfg.Name {
		return n.cfg.Advertise
	}
	n.mu.RLock()
	defer n.mu.RUnlock()
	return n.orders.peers[name].GetAddress()
}

// awaitRevision reports whether the orders have reached revision, or soon do.
func (n *node) awaitRevision(ctx context.Context, revision uint64) bool {
	var timeout <-chan time.Time
	for {
		n.mu.RLock()
		reached, advanced := n.orders.revision >= revision, n.orders.advanced
		n.mu.RUnlock()
		if reached {
			return true
		}
		if timeout == nil {
			timeout = time.After(readTimeout)
		}
		select {
		case <-advanced:
		case <-timeout:
			return false
		case <-ctx.Done():
			return false
		}
	}
}

// mine returns the member of record that belongs on this disk, or nil.
func (n *node) mine(record *pb.Shard) *pb.Replica {
	return record.ReplicaOn(n.cfg.Name, n.engine.DiskID())
}

// recordOf returns the record that names r, or nil. The right half of a split
// is named by its parent's record until it has its own. n.mu is held.
func (n *node) recordOf(r *replica) *pb.Shard {
	record := n.orders.records[r.shard]
	if record == nil {
		record = n.orders.halves[r.shard]
	}
	if n.mine(record).GetId() != r.id {
		return nil
	}
	return record
}

// disowned reports whether the catalog has let go of r. A replica that a split
// made may be ahead of the orders, which then say nothing about it. n.mu is held.
func (n *node) disowned(r *replica) bool {
	state := r.state.Load()
	return n.recordOf(r) == nil && n.orders.revision > 0 && (state == nil || state.Gen <= n.orders.revision)
}
