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
	// slowShare is the share of the median rate under which a node is slow.
	// Behind a full store every node is equally slow, and nothing moves.
	slowShare = 0.5
	// margin is the least gain, in seconds, that is worth a move.
	margin = 0.5
	// evidence is the share of the time left for which a node must have been slow. Early in a
	// job much is at stake and nothing is lost by waiting, as the others have work of their own.
	evidence = 0.25
	// firstVerdict is how long a node with a clean record must have been slow, and how late it must
	// look. The verdict loosens P5 for the whole job, which a second or two is not worth.
	firstVerdict = 3 * time.Second
	// helpers is how many nodes may take work from one slow node in one round.
	helpers = 48
	// stuck is how long a node must have been slow before it loses a replica that it has fetched whole.
	stuck = 10 * time.Second
)

// pace is how fast the nodes load, and when each will be done.
type pace struct {
	median float64            // bytes a second
	rate   map[string]float64 // the median, for a node not yet measured
	eta    map[string]float64 // seconds
	slow   []string
}

func measure(v *health.View) pace {
	p := pace{rate: map[string]float64{}, eta: map[string]float64{}}
	nodes := v.Usable()
	var rates, etas []float64
	for _, n := range nodes {
		if rate, current := v.Status(n.Name).Rate(); current || rate > 0 {
			p.rate[n.Name] = max(rate, 1)
			rates = append(rates, rate)
		}
	}
	if p.median = median(rates); p.median == 0 {
		return p
	}
	for _, n := range nodes {
		p.rate[n.Name] = cmp.Or(p.rate[n.Name], p.median)
		p.eta[n.Name] = float64(v.Status(n.Name).Backlog()) / p.rate[n.Name]
		etas = append(etas, p.eta[n.Name])
	}
	left := median(etas)
	span := time.Duration(min(evidence*left, health.Memory.Seconds()) * float64(time.Second))
	for _, n := range nodes {
		status := v.Status(n.Name)
		if p.eta[n.Name] <= 1.5*left+2*margin || waiting(status) || !p.lags(status, 0) || !p.lags(status, span) {
			continue
		}
		rate, known := status.RateOver(firstVerdict)
		late := known && rate < slowShare*p.median && float64(status.Backlog()) > rate*(1.5*left+firstVerdict.Seconds())
		if late || slices.ContainsFunc(v.Running(), func(job *pb.JobRecord) bool { return slices.Contains(job.ExemptNodes, n.Name) }) {
			p.slow = append(p.slow, n.Name)
		}
	}
	return p
}

// lags reports whether a node has been slow over the last span.
func (p pace) lags(status *health.Status, span time.Duration) bool {
	rate, known := status.RateOver(span)
	return known && rate < slowShare*p.median
}

// waiting reports whether a node's rate is set by the peers that it copies from, and so says nothing about it.
func waiting(status *health.Status) bool {
	for _, job := range status.Jobs {
		if job.Waiting && job.Trouble == "" {
			return true
		}
	}
	return false
}

func median(values []float64) float64 {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[len(values)/2]
}

// Rescatter moves unfinished replicas from slow nodes to nodes that will
// finish them sooner, within P5. Started replicas move too, last of all.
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
	relieve(r, movable)
	p := measure(v)
	if len(p.slow) == 0 {
		return
	}
	soonest := slices.DeleteFunc(slices.Clone(r.Targets), r.Crowded)
	slices.SortStableFunc(soonest, func(a, b *balance.Target) int { return cmp.Compare(p.eta[a.Name], p.eta[b.Name]) })
	for _, node := range p.slow {
		targets := soonest[:min(helpers, len(soonest))]
		moved, isStuck := false, p.lags(v.Status(node), stuck)
		for _, w := range unfinished(v, node, movable) {
			done := func(t *balance.Target) float64 {
				if r.Crowded(t) || v.Status(t.Name).Jobs[w.shard.Job].GetTrouble() != "" {
					return math.Inf(1)
				}
				if t.Zone != v.Node(node).Zone && r.Clashes(w.shard, w.replica, t.Zone) == len(w.shard.Replicas)-1 {
					return math.Inf(1) // speed is not worth all replicas in one zone
				}
				if eta := p.eta[t.Name] + float64(w.shard.StoredBytes)/p.rate[t.Name]; eta+margin < p.eta[node] {
					return eta
				}
				return math.Inf(1)
			}
			if r.Full() || r.Busy(w.shard) || w.left == 1 && !isStuck {
				continue
			}
			if t := r.BestOf(targets, w.shard, w.replica, done); t != nil {
				p.eta[t.Name] = done(t)
				p.eta[node] -= float64(w.left) / p.rate[node]
				r.Move(w.shard, w.replica, t)
				moved = true
			}
		}
		if moved {
			r.Exempt(node)
			soonest = slices.Concat(soonest[len(targets):], targets) // the next slow node gets other helpers
		}
	}
}

// relieve moves the replicas that a node has no room for. Rates cannot show this once the other nodes are idle.
func relieve(r *balance.Round, jobs map[uint64]bool) {
	v := r.View
	cost := func(t *balance.Target) float64 {
		if r.Crowded(t) {
			return math.Inf(1)
		}
		return float64(t.Replicas)
	}
	for _, from := range r.Targets {
		status, moved := v.Status(from.Name), false
		if status.Free >= status.Backlog() {
			continue
		}
		for _, w := range unfinished(v, from.Name, jobs) {
			if r.Full() || r.Busy(w.shard) || w.shard.StoredBytes <= status.Free || status.Jobs[w.shard.Job].GetTrouble() == "" {
				continue
			}
			if t := r.Best(w.shard, w.replica, cost); t != nil {
				r.Move(w.shard, w.replica, t)
				moved = true
			}
		}
		if moved {
			r.Exempt(from.Name)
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
