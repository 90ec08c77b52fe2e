package restore

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/longshore-db/longshore/internal/balance"
	"github.com/longshore-db/longshore/internal/health"
	"github.com/longshore-db/longshore/internal/pb"
)

const (
	// margin is the least gain, in seconds, that is worth a move.
	margin = 0.5
	// helpers is how many nodes may take work from one slow node in one round.
	helpers = 48
	// stuck is how long a node must have been slow before it loses a replica that it has fetched whole.
	stuck = 10 * time.Second
)

// Rescatter moves unfinished replicas to nodes that will finish them sooner, within P5.
func Rescatter(r *balance.Round) {
	v := r.View
	movable := map[uint64]bool{}
	for _, job := range v.Running() {
		if Active(v, job) && !job.Request.Policy.GetStayPut() {
			movable[job.Number] = true
		}
	}
	if len(movable) == 0 {
		return
	}
	p := measure(v)
	rescue(r, p, movable)
	share(r, p, movable)
}

// rescue takes from each slow node all that others will finish sooner. Started replicas move too, last
// of all. Where the store may be to blame, the node is not named, and P5 and the zones are kept in full.
func rescue(r *balance.Round, p pace, movable map[uint64]bool) {
	if len(p.slow) == 0 {
		return
	}
	v := r.View
	able := slices.DeleteFunc(slices.Clone(r.Targets), func(t *balance.Target) bool {
		return r.Crowded(t) || troubled(v.Status(t.Name)) || p.rate[t.Name] < slowShare*p.median
	})
	slices.SortStableFunc(able, func(a, b *balance.Target) int { return cmp.Compare(p.eta[a.Name], p.eta[b.Name]) })
	for _, from := range r.Targets {
		node, status := from.Name, v.Status(from.Name)
		if !slices.Contains(p.slow, node) {
			continue
		}
		targets := able[:min(helpers, len(able))]
		faulty := !p.contended || troubled(status) || named(v.Running(), node)
		moved, isStuck := false, p.lags(status, stuck)
		for _, w := range unfinished(v, node, movable) {
			if r.Full() || r.Busy(w.shard) || w.left == 1 && !isStuck {
				continue
			}
			clashes := r.Clashes(w.shard, w.replica, from.Zone)
			if faulty && !slices.ContainsFunc(able, func(t *balance.Target) bool {
				return !r.Crowded(t) && r.Clashes(w.shard, w.replica, t.Zone) <= clashes && r.Fits(w.shard, w.replica, t)
			}) {
				clashes = max(clashes, 1) // zones conflict with P5; but speed is not worth all replicas in one
			}
			done := func(t *balance.Target) float64 {
				eta := p.eta[t.Name] + float64(w.shard.StoredBytes)/p.rate[t.Name]
				if r.Crowded(t) || eta+margin >= p.eta[node] || r.Clashes(w.shard, w.replica, t.Zone) > clashes ||
					!faulty && !r.StaysEven(from, t, w.shard.StoredBytes) {
					return math.Inf(1)
				}
				return eta
			}
			if t := r.BestOf(targets, w.shard, w.replica, done); t != nil {
				p.eta[t.Name] = done(t)
				p.eta[node] -= float64(w.left) / p.rate[node]
				r.Move(w.shard, w.replica, t)
				from.Replicas--
				moved = true
			}
		}
		if moved && faulty {
			r.Exempt(node)
		}
		if moved {
			able = slices.Concat(able[len(targets):], targets) // the next slow node gets other helpers
		}
	}
}

type work struct {
	shard   *pb.Shard
	replica *pb.Replica
	left    int64
}

// unfinished lists a node's loading replicas, the least begun first, and among equals the last in its queue.
func unfinished(v *health.View, node string, jobs map[uint64]bool) (list []work) {
	for id := range v.Holding(node).Shards {
		s := v.Shard(id)
		if r := s.ReplicaOn(node, v.Node(node).Disk); r != nil && s.State == pb.Shard_LOADING && jobs[s.Job] && v.Left(s, r) > 0 {
			list = append(list, work{s, r, v.Left(s, r)})
		}
	}
	slices.SortFunc(list, func(a, b work) int {
		return cmp.Or(cmp.Compare(a.shard.StoredBytes-a.left, b.shard.StoredBytes-b.left), cmp.Compare(b.shard.Id, a.shard.Id))
	})
	return list
}
