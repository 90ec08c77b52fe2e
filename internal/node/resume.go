package node

import (
	"errors"
	"slices"
	"time"

	"github.com/longshore-db/longshore/internal/node/shard"
	"github.com/longshore-db/longshore/internal/replication"
)

// A replica whose install has failed or was cut short runs empty, and keeps the snapshot. It tries that again every resumePause,
// with no help from other processes. The snapshot goes once a later one is durable, or by the rule for any copy: see spare.go.

const resumePause = time.Second

// restage finds the snapshot that an earlier run was installing in r, if any. It comes before the engine's Sweep.
func (r *replica) restage(stored replication.Stored) error {
	if stored.Receipt == nil {
		return nil
	}
	state, err := shard.Unmarshal(stored.Installing)
	if err != nil {
		return err
	}
	data, err := r.n.engine.Restage(stored.Receipt)
	if err == nil {
		r.adopt(&staged{state: state, data: data, receipt: stored.Receipt})
	}
	return err
}

// adopt gives an empty replica the snapshot whose receipt it has.
func (r *replica) adopt(s *staged) {
	r.unfinished.Store(&staged{r: r, state: s.state, data: s.data, receipt: s.receipt, stored: true, stalled: true})
}

// reopen starts a stored replica. If it has an unfinished install, that has been tried on return.
func (r *replica) reopen() error {
	g, err := r.n.host.Reopen(r.shard, r.id, r)
	if err != nil {
		return err
	}
	r.start(g)
	if err := r.resume(); err != nil {
		r.n.log.Warn("cannot finish installing a snapshot yet, and keeps both it and the earlier copy", "shard", r.shard, "error", err)
	}
	return nil
}

// resume tries the replica's stalled install again, if it has one.
func (r *replica) resume() error {
	s, g := r.unfinished.Load(), r.group.Load()
	if s == nil || !s.stalled || g == nil || r.fault.Load() != nil {
		return nil
	}
	later := func(m remnant) bool {
		return m.state.Gen > s.state.Gen || m.state.Gen == s.state.Gen && m.replica > r.id
	}
	if slices.ContainsFunc(r.n.remnants.within(s.state.Span), later) {
		return errors.New("the node has since kept a later copy of some of its keys")
	}
	return g.Resume(s)
}

// resumeInstalls restarts the shard's replicas that have stopped in an install, and tries their snapshots again.
// It returns when to do so next, or zero.
func (n *node) resumeInstalls(shard uint64) (retry time.Duration) {
	n.mu.RLock()
	replicas := slices.Clone(n.replicas[shard])
	n.mu.RUnlock()
	for _, r := range replicas {
		if cause := r.status().Err; mustStartOver(cause) {
			n.startOver(r, cause)
			retry = recheck
		} else if err := r.resume(); err != nil {
			n.log.Debug("still cannot finish installing a snapshot", "shard", shard, "error", err)
			retry = sooner(retry, resumePause)
		}
	}
	return retry
}

func mustStartOver(cause error) bool {
	return errors.Is(cause, replication.ErrInstall) || errors.Is(cause, replication.ErrDataless)
}

// startOver puts an empty replica with the same id in the place of one that mustStartOver, as a restart
// would. It votes, and takes another snapshot. Broken, it would count as a lost disk, and an outage may strike several.
func (n *node) startOver(r *replica, cause error) {
	r.ending.Lock()
	defer r.ending.Unlock()
	empty := n.newReplica(r.shard, r.id)
	if s := r.unfinished.Load(); s != nil && errors.Is(cause, replication.ErrInstall) {
		empty.adopt(s)
		r.unfinished.Store(nil)
	}
	if r.state.Load() == nil {
		empty.logSpan.Store(r.logSpan.Load()) // a late replica leaves no remnant, and its log must not go unasked
	}
	r.erase()
	g, err := r.group.Load().Reload(empty)
	if err != nil {
		r.unfinished.Store(empty.unfinished.Load())
		r.fail(err)
		return
	}
	n.log.Warn("the replica starts over empty, and the node keeps its earlier copy", "shard", r.shard, "replica", r.id, "error", cause)
	empty.start(g)
	n.mu.Lock()
	defer n.mu.Unlock()
	if i := slices.Index(n.replicas[r.shard], r); i >= 0 {
		n.replicas[r.shard][i] = empty
	}
}

// dropUnfinished deletes the replica's snapshot, if it has one. The caller has removed the receipt, and knows that the copy may go.
func (r *replica) dropUnfinished() error {
	s := r.unfinished.Load()
	if s == nil {
		return nil
	}
	if len(s.replaced) > 0 { // the replica broke before step 4, and its pairs are about to go
		if err := r.n.remnants.write(s.Finish); err != nil {
			return err
		}
	}
	s.Discard()
	return nil
}
