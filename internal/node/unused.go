package node

import (
	"cmp"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/node/shard"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/replication"
	"github.com/longshore-db/longshore/internal/storage/engine"
	"github.com/longshore-db/longshore/internal/storage/jsonl"
)

// `recover --shard` goes on from one copy, which may be older or less sound than another. That the shard then serves proves
// nothing about the copies from before. So before a node deletes one of those, or lets a snapshot replace it, it saves
// the pairs in a file, in the form that `import` reads. Only an operator deletes that file. See also migration.go.

// savePause is the least wait before a copy that could not be saved is tried again.
const savePause = 5 * time.Second

var (
	errSaving = errors.New("that is under way")
	// errUnsaved is matched only once a try has failed.
	errUnsaved  = errors.New("the node must first save a copy that `recover --shard` did not use")
	errPredates = errors.New("this copy is from before `recover --shard`, which went on from another")
	errNoPairs  = errors.New("it has no pairs")
)

// An oldCopy is a replica that its shard has let go of or a snapshot is to replace, part of a remnant, or a snapshot.
type oldCopy struct {
	replica, gen uint64
	span         keys.Span
	unpublished  bool // no client has used it
	// capture returns its pairs, or nil if it has only a log, and visits in order the writes that they may lack.
	capture func(use func(*pb.ShardWrite) error) (*engine.View, error)
	// receipt is set instead for a snapshot that cannot be installed. Its files are saved as they are.
	receipt string
}

// A saver saves unused copies in the background, one at a time. It is safe for concurrent use.
type saver struct {
	n       *node
	writing sync.Mutex
	results sync.Map // by saveKey: errSaving, another error, or nil once the file is durable
}

type saveKey struct {
	replica, gen uint64
	start, end   string
	receipt      string
}

// release returns nil if c may be deleted, given the gen of the last recovery of its keys. Otherwise it has c saved, and says why that has not ended.
func (s *saver) release(c oldCopy, recoveredGen uint64) error {
	if c.gen >= recoveredGen && !s.n.predatesMigration(c) {
		return nil
	}
	key := saveKey{c.replica, c.gen, string(c.span.Start), string(c.span.End), c.receipt}
	result, begun := s.results.LoadOrStore(key, errSaving)
	if !begun {
		s.n.tasks.Go(func() { s.run(key, c) })
	}
	switch err, _ := result.(error); {
	case err == nil:
		return nil
	case errors.Is(err, errSaving):
		return fmt.Errorf("%s: %w", errUnsaved.Error(), err)
	default:
		return fmt.Errorf("%w: %s", errUnsaved, err.Error()) // damage in it is not the snapshot's
	}
}

func (s *saver) run(key saveKey, c oldCopy) {
	s.writing.Lock()
	began := time.Now()
	path, err := s.save(c)
	s.writing.Unlock()
	if errors.Is(err, errNoPairs) {
		s.results.Store(key, nil)
		return
	}
	if s.results.Store(key, err); err == nil {
		s.n.log.Info("saved a copy that a recovery did not use", "file", path)
		return
	}
	if s.n.ctx.Err() == nil {
		s.n.log.Warn("cannot save a copy that a recovery did not use, so it stays where it is", "error", err)
	}
	parallel.Sleep(s.n.ctx, max(savePause, recheckFactor*time.Since(began)))
	s.results.Delete(key)
}

func (s *saver) save(c oldCopy) (path string, _ error) {
	if err := s.n.ctx.Err(); err != nil {
		return "", err
	}
	first, last := c.span.Tables()
	prefix := fmt.Sprintf("tables-%d-to-%d.", first, last)
	if c.receipt != "" {
		return s.n.engine.SavePreserved([]byte(c.receipt), prefix)
	}
	writes := map[string]*pb.ShardWrite{}
	view, err := c.capture(func(w *pb.ShardWrite) error {
		writes[string(w.Key)] = w
		return nil
	})
	if err != nil {
		return "", err
	}
	stored := Pairs(func(func(key, value []byte) error) error { return nil })
	if view != nil {
		defer view.Close()
		stored = func(visit func(key, value []byte) error) error { return view.Each(s.n.ctx, c.span, visit) }
	}
	return s.n.engine.SaveUnused(prefix, ".jsonl.gz", func(w io.Writer) error {
		return writePairs(w, stored, inKeyOrder(writes))
	})
}

func writePairs(w io.Writer, stored Pairs, writes []*pb.ShardWrite) error {
	out := gzip.NewWriter(w)
	var line []byte
	err := stored.After(writes, func(clusterKey, value []byte) (err error) {
		table, key := keys.Decode(clusterKey)
		if line, err = jsonl.Append(line[:0], jsonl.Record{Table: fmt.Sprint(UnnamedPrefix, table), Key: key, Value: value}); err == nil {
			_, err = out.Write(line)
		}
		return err
	})
	if err != nil || line == nil {
		return cmp.Or(err, errNoPairs)
	}
	return out.Close()
}

// predates reports whether r has the id of a member of record, but is from before the shard's last recovery. It is then another disk of
// the survivor's node, and may have writes that the group never had. A recovery replaces every other member, so r knows none that are left.
// Until the order is known to be carried out, any disk may yet be the one that goes on.
func (n *node) predates(r *replica, record *pb.Shard) bool {
	since := cmp.Or(record.Survivor.GetGen(), record.RecoveredGen)
	if since == 0 || n.survives(record, r.id) || record.Survivor != nil && len(record.Leaving) == 0 {
		return false
	}
	status, state := r.status(), r.state.Load()
	if len(status.Voters) == 0 || status.Gen >= since || state != nil && state.Gen >= since {
		return false
	}
	splitOff := status.Gen == 0 && len(status.Voters) == 1 // by the survivor itself, from an order that was already in its log
	return !splitOff && !slices.ContainsFunc(status.Voters, func(m replication.Member) bool { return m.ID != r.id && record.Member(m.ID) != nil })
}

// setAside keeps a replica that predates its record out of the group. It is reported as broken, and its pairs stay as a remnant.
func (n *node) setAside(r *replica) (retry time.Duration) {
	if r.mayBecomeRemnant() {
		if err := r.destroy(false); err != nil {
			n.log.Warn("cannot set aside a copy that a recovery did not use yet", "shard", r.shard, "error", err)
			return time.Second
		}
		n.remove(r)
		r = n.newReplica(r.shard, r.id)
		n.add(r)
	}
	r.fail(errPredates)
	return 0
}

// asOldCopy describes a replica that holds span.
func (r *replica) asOldCopy(span keys.Span) oldCopy {
	if s := r.unfinished.Load(); s != nil {
		return s.asOldCopy()
	}
	c := oldCopy{replica: r.id, span: span, unpublished: !r.wasPublished(), capture: r.captureWithLog}
	if state := r.state.Load(); state != nil && !r.isSurplus() {
		c.gen = state.Gen
	}
	return c
}

func (s *staged) asOldCopy() oldCopy {
	return oldCopy{replica: s.r.id, gen: s.state.Gen, span: s.state.Span, receipt: string(s.receipt)}
}

// isSurplus reports whether a replica that no record names was split off a survivor. It is then older than its gen says.
func (r *replica) isSurplus() bool { return len(r.status().Voters) == 1 }

// eachLoggedWrite visits, in order, the writes in an idle replica's log that its stored pairs may lack.
func (r *replica) eachLoggedWrite(use func(*pb.ShardWrite) error) error {
	return replication.ReadIdle(r.n.engine.LogDB(), r.shard, r.id, func(log replication.StoppedLog) error {
		state, err := shard.Unmarshal(log.State)
		if err == nil {
			_, _, err = state.Replay(r.shard, log.Commands, func(w *pb.ShardWrite, _ uint64) error { return use(w) })
		}
		return err
	})
}

func (r *replica) captureWithLog(use func(*pb.ShardWrite) error) (*engine.View, error) {
	if err := r.eachLoggedWrite(use); err != nil || r.state.Load() == nil {
		return nil, err
	}
	return r.view()
}

// asOldCopy describes the part of a remnant that lies in span.
func (s *remnants) asOldCopy(m remnant, span keys.Span) oldCopy {
	span = span.Intersect(m.state.Span)
	capture := func(use func(*pb.ShardWrite) error) (*engine.View, error) { return s.capture(span, use) }
	return oldCopy{replica: m.replica, gen: m.state.Gen, span: span, capture: capture}
}

// releaseWay fails while a snapshot of span would replace an unused copy that is not saved. dead are the other replicas in its way.
func (r *replica) releaseWay(span keys.Span, dead []*replica) (err error) {
	n := r.n
	var copies []oldCopy
	if own, holds := r.heldSpan(); holds && !r.status().LogOnly {
		copies = append(copies, r.asOldCopy(own))
	}
	for _, other := range dead {
		c := other.asOldCopy(other.state.Load().Span)
		copies = append(copies, c)
		// A broken replica leaves no remnant of the keys past the snapshot's, and nothing has shown those to be spare.
		if c.span.Contains(span.End) && !other.mayBecomeRemnant() {
			err = n.saver.release(c, math.MaxUint64)
		}
	}
	for _, m := range n.remnants.within(span) {
		copies = append(copies, n.remnants.asOldCopy(m, span))
	}
	n.mu.RLock()
	record := n.recordOf(r)
	n.mu.RUnlock()
	if record == nil && len(copies) > 0 {
		return errors.New("the node has an earlier copy of the keys, and has yet to hear whether it may be replaced")
	}
	for _, c := range copies {
		if unsaved := n.saver.release(c, record.GetRecoveredGen()); unsaved != nil {
			err = unsaved
		}
	}
	return err
}
