package health

import (
	"iter"
	"slices"
	"time"

	"github.com/google/btree"

	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
)

// This file keeps a verdict on each shard, so that the leader's work follows what has changed and not what exists.
//
// Whatever changes a shard's record, its reports or one of its nodes calls Touch, which only queues it. Classify then
// works out its ShardVerdict, and updates the set for each Condition and the Share of each node. Readers use those sets and
// sums. They lag by the queue, so a decision that must be exact calls ClassifyAll first.
//
// A shard that does not serve also depends on time, and on other shards, tables and nodes. review queues those again.

const (
	// PieceShards is how many shards a long task looks at before it lets others have the leader's lock.
	PieceShards = 2048
	// reviewShards is how many of the shards that do not serve are looked at again in each tick.
	reviewShards = 256
)

// A ShardVerdict is a shard's availability and conditions when it was last classified. Its sizes and leaders are set only if it is published.
type ShardVerdict struct {
	*pb.Shard
	Availability Availability
	conditions   conditions

	Stored int64
	// Leader is the replica that leads, or nil. Lead is the one that soon will: the planned one if that can take over, or else Leader.
	Leader, Lead *pb.Replica
	// Due is the planned leader if its node is back but it has yet to start or the shard has yet to elect, or else nil.
	Due *pb.Replica

	holders []*pb.Replica
}

// Has reports whether the shard is in a condition.
func (verdict ShardVerdict) Has(c Condition) bool { return verdict.conditions.has(c) }

// sharesLike reports whether two verdicts of a shard have the same part in every Tally.
func (verdict ShardVerdict) sharesLike(o ShardVerdict) bool {
	return verdict.Shard == o.Shard && verdict.Stored == o.Stored && verdict.conditions == o.conditions &&
		verdict.Leader == o.Leader && verdict.Lead == o.Lead && verdict.Due == o.Due && slices.Equal(verdict.holders, o.holders)
}

// Share is a node's part of some published shards.
type Share struct {
	Replicas int
	Healthy  int // those of them whose shards are
	Holding  int // replicas that it has now, with those whose successors are still being filled
	Leads    int // shards whose Lead it has
	Leading  int // shards whose Leader it has
	Due      int // shards whose Due it has
	Bytes    int64
}

func (s *Share) add(other Share, sign int) {
	s.Replicas += sign * other.Replicas
	s.Healthy += sign * other.Healthy
	s.Holding += sign * other.Holding
	s.Leads += sign * other.Leads
	s.Leading += sign * other.Leading
	s.Due += sign * other.Due
	s.Bytes += int64(sign) * other.Bytes
}

// Tally sums up some published shards.
type Tally struct {
	Shards, Small, DoubledUp int

	shares map[string]*Share // by node
}

func newTally() *Tally { return &Tally{shares: map[string]*Share{}} }

// Share returns a node's part of the shards.
func (t *Tally) Share(node string) *Share {
	share := t.shares[node]
	if share == nil {
		share = &Share{}
		t.shares[node] = share
	}
	return share
}

// Remove takes away a shard that t counts, as it stands now.
func (t *Tally) Remove(verdict ShardVerdict) { t.addShard(verdict, -1) }

// addShard adds a shard, or with sign -1 takes it away.
func (t *Tally) addShard(verdict ShardVerdict, sign int) {
	t.Shards += sign
	if verdict.Has(IsSmall) {
		t.Small += sign
	}
	if verdict.Has(IsDoubledUp) {
		t.DoubledUp += sign
	}
	one := func(holds bool) int {
		if holds {
			return 1
		}
		return 0
	}
	for i, r := range verdict.Members() {
		stays := one(i < len(verdict.Replicas))
		t.Share(r.Node).add(Share{
			Replicas: stays, Healthy: stays * one(!verdict.Has(IsUnhealthy)), Bytes: int64(stays) * verdict.Stored, Holding: one(slices.Contains(verdict.holders, r)),
			Leads: one(r == verdict.Lead), Leading: one(r == verdict.Leader), Due: one(r == verdict.Due),
		}, sign)
	}
}

func (t *Tally) add(other *Tally, sign int) {
	t.Shards += sign * other.Shards
	t.Small += sign * other.Small
	t.DoubledUp += sign * other.DoubledUp
	for node, share := range other.shares {
		t.Share(node).add(*share, sign)
	}
}

// index holds the verdicts of all shards.
type index struct {
	shards shardTable

	in    [conditionCount]*btree.BTreeG[uint64]
	total *Tally
	byJob map[uint64]*Tally

	elections []election // by deadline
	reviewed  uint64     // the shard at which review goes on
}

// An election is the time that a shard without a leader has until it counts as unavailable.
type election struct {
	shard    uint64
	deadline time.Time
}

func newIndex() index {
	x := index{total: newTally(), byJob: map[uint64]*Tally{}}
	for c := range x.in {
		x.in[c] = btree.NewOrderedG[uint64](64)
	}
	return x
}

// put replaces a shard's verdict. The zero ShardVerdict is that of a shard that is new or deleted.
func (x *index) put(id uint64, t *tracked, now ShardVerdict) {
	was := t.ShardVerdict
	t.ShardVerdict = now
	for c := range conditionCount {
		if now.Has(c) && !was.Has(c) {
			x.in[c].ReplaceOrInsert(id)
		} else if was.Has(c) && !now.Has(c) {
			x.in[c].Delete(id)
		}
	}
	if !now.sharesLike(was) {
		x.tally(now, 1)
		x.tally(was, -1)
	}
}

func (x *index) tally(verdict ShardVerdict, sign int) {
	if !verdict.GetPublished() {
		return
	}
	job := x.byJob[verdict.Job]
	if job == nil {
		job = newTally()
		x.byJob[verdict.Job] = job
	}
	x.total.addShard(verdict, sign)
	if job.addShard(verdict, sign); job.Shards == 0 {
		delete(x.byJob, verdict.Job)
	}
}

func (x *index) delete(id uint64) {
	x.put(id, x.shards.get(id), ShardVerdict{})
	x.shards.delete(id)
}

// Touch marks a shard to be classified, and to be returned by Touched.
func (v *View) Touch(shard uint64) { v.index.shards.mark(shard, touched) }

// TouchOncePlanned has a shard marked when the plan of its job has been written.
func (v *View) TouchOncePlanned(s *pb.Shard) {
	if v.awaitPlans[s.Job] == nil {
		v.awaitPlans[s.Job] = map[uint64]struct{}{}
	}
	v.awaitPlans[s.Job][s.Id] = struct{}{}
}

func (v *View) touchPlanned() {
	for number, shards := range v.awaitPlans {
		if job := v.Job(number); job.GetState() != pb.JobRecord_RUNNING || job == nil || catalog.Planned(job) {
			for id := range shards {
				v.Touch(id)
			}
			delete(v.awaitPlans, number)
		}
	}
}

func (v *View) touchAll(node string) {
	for shard := range v.Holding(node).Shards {
		v.Touch(shard)
	}
}

// Touched removes, classifies and returns up to limit of the marked shards, and reports whether more remain.
func (v *View) Touched(limit int) (shards []*pb.Shard, more bool) {
	x := &v.index
	v.touchPlanned()
	for ids := range slices.Chunk(x.shards.takeTouched(limit), warmShards) {
		v.warm(ids)
		for _, id := range ids {
			s := v.Shard(id)
			if x.shards.unmark(id, unclassified) {
				v.reclassify(s)
			}
			v.trackOrders(id)
			shards = append(shards, s)
		}
	}
	overloaded := x.shards.waiting(touched) || x.shards.waiting(touchedFirst)
	more = overloaded || x.shards.waiting(touchedLast) || v.Classify(limit)
	v.lag.note(v.Now, more, overloaded)
	return shards, more
}

// Classify brings up to limit verdicts up to date, and reports whether more remain.
func (v *View) Classify(limit int) (more bool) {
	x := &v.index
	for _, id := range x.shards.take(unclassified, limit) {
		if s := v.Shard(id); s != nil { // a former leader's view still has the marks of shards that were deleted since
			v.reclassify(s)
		}
	}
	return x.shards.waiting(unclassified)
}

func (v *View) reclassify(s *pb.Shard) {
	v.index.put(s.Id, v.index.shards.get(s.Id), v.classify(s))
	v.touchUnits(s)
}

// ClassifyAll brings every verdict up to date. It calls yield between pieces, and the view may change during that call.
func (v *View) ClassifyAll(yield func()) {
	for v.Classify(PieceShards) {
		yield()
	}
}

// Refresh does one piece of the work that keeps verdicts up to date, for a reader that cannot wait for
// the leader's next turn. That is all of it, unless thousands of shards have just changed.
func (v *View) Refresh() {
	v.review()
	v.Classify(PieceShards)
}

// review queues the shards whose time for an election is up, and a few more of those that do not serve, in turn.
func (v *View) review() {
	x := &v.index
	for ; len(x.elections) > 0 && v.Now.After(x.elections[0].deadline); x.elections = x.elections[1:] {
		if id := x.elections[0].shard; !v.unservedSince(id).IsZero() {
			x.shards.mark(id, unclassified)
		}
	}
	if len(x.elections) == 0 {
		x.elections = nil
	}
	ids := x.next(IsNotServing, x.reviewed, reviewShards)
	for _, id := range ids {
		x.shards.mark(id, unclassified)
	}
	if x.reviewed = 0; len(ids) == reviewShards {
		x.reviewed = ids[len(ids)-1] + 1
	}
}

// noteService keeps since when a sealed shard has not served.
func (v *View) noteService(s *pb.Shard, a Availability) {
	if t := v.index.shards.get(s.Id); a == Unsealed || a.Serves() {
		t.unserved = time.Time{}
	} else if t.unserved.IsZero() {
		t.unserved = v.Now
		v.index.elections = append(v.index.elections, election{s.Id, v.Now.Add(electionTime)})
	}
}

// unservedSince returns what noteService has kept, or zero.
func (v *View) unservedSince(shard uint64) time.Time {
	if t := v.index.shards.get(shard); t != nil {
		return t.unserved
	}
	return time.Time{}
}

// next returns up to limit of the ids in a condition, from the given one on.
func (x *index) next(c Condition, from uint64, limit int) (ids []uint64) {
	x.in[c].AscendGreaterOrEqual(from, func(id uint64) bool {
		ids = append(ids, id)
		return len(ids) < limit
	})
	return ids
}

// Count returns the number of shards in a condition.
func (v *View) Count(c Condition) int { return v.index.in[c].Len() }

// In yields the present records of the shards in a condition, by id. The view may change between two of them.
func (v *View) In(c Condition) iter.Seq[*pb.Shard] { return v.InFrom(c, 0) }

// InFrom is In from the given id on.
func (v *View) InFrom(c Condition, from uint64) iter.Seq[*pb.Shard] {
	const batch = 64
	return func(yield func(*pb.Shard) bool) {
		for ids := v.index.next(c, from, batch); len(ids) > 0; ids = v.index.next(c, ids[len(ids)-1]+1, batch) {
			for _, id := range ids {
				if s := v.Shard(id); s != nil && !yield(s) {
					return
				}
			}
		}
	}
}

// LostShards returns the shards that are Lost now. It first classifies all that have changed.
func (v *View) LostShards() []*pb.Shard {
	v.ClassifyAll(func() {})
	shards := slices.Collect(v.In(IsLost))
	for s := range v.In(IsNotServing) { // one may have been lost with the shard that it came from, and not be reviewed yet
		if !v.ShardVerdict(s).Has(IsLost) {
			shards = append(shards, s)
		}
	}
	return slices.DeleteFunc(shards, func(s *pb.Shard) bool { return !v.Lost(s) })
}

// ShardVerdict returns the verdict from when a shard was last classified. Its Shard is nil if it never was, or s is nil.
func (v *View) ShardVerdict(s *pb.Shard) ShardVerdict {
	if t := v.index.shards.get(s.GetId()); t != nil {
		return t.ShardVerdict
	}
	return ShardVerdict{}
}

// Tally sums up the published shards, without those of some jobs. It costs time in nodes.
func (v *View) Tally(without []uint64) *Tally {
	t := newTally()
	t.add(v.index.total, 1)
	for _, job := range without {
		if part := v.index.byJob[job]; part != nil {
			t.add(part, -1)
		}
	}
	return t
}
