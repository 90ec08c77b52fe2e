package simulation

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/coordinator/balance"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/restore"
	"github.com/longshore-db/longshore/internal/pb"
)

const (
	fleetStep = 100 * time.Millisecond
	// reportSteps is how often a node reports progress. It reports a loaded replica at once.
	reportSteps = 5
	// lanes is how many replicas a node downloads side by side.
	lanes    = 2
	fullLink = 5e6 // bytes a second
)

// fleet runs one restore in finer detail than world.step does, to measure its time. Nodes have
// links and may copy from peers, the store may have a limit, and reports and orders arrive late.
type fleet struct {
	*world
	job *pb.JobRecord
	// link returns a node's speed, as a share of fullLink, so many seconds into the job.
	link func(node int, seconds float64) float64
	// store, unless zero, limits the store's bytes a second. Followers then copy from their leaders.
	store float64

	steps    int
	received float64   // by all nodes
	ready    []float64 // when each table was reported, in seconds
	left     []float64 // the time left that the job gave at each step
}

// newFleet plans a restore of 2 GB in 60 equal tables, which takes 30 full links 40 s.
func newFleet(t *testing.T, seed uint64, zones int, link func(node int, seconds float64) float64) *fleet {
	return planFleet(newWorld(t, seed, 30, zones), slices.Repeat([]int64{33_333_333}, 60), link)
}

func planFleet(w *world, tables []int64, link func(node int, seconds float64) float64) *fleet {
	w.rng.Shuffle(len(w.names), func(i, j int) { w.names[i], w.names[j] = w.names[j], w.names[i] })
	// Consecutive nodes are in different zones, so the slow ones are spread over the zones.
	rank := map[string]int{}
	for _, name := range w.names {
		rank[name] = rank[w.nodes[name].record.Zone]
		rank[w.nodes[name].record.Zone]++
		w.nodes[name].speed = 0
	}
	slices.SortStableFunc(w.names, func(a, b string) int { return rank[a] - rank[b] })
	return &fleet{world: w, job: w.submit("a", tables), link: link}
}

// someAt gives the first count nodes a share of the full speed.
func someAt(count int, share float64) func(int, float64) float64 {
	return func(node int, _ float64) float64 {
		if node < count {
			return share
		}
		return 1
	}
}

func (f *fleet) seconds() float64 { return float64(f.steps) * fleetStep.Seconds() }

// run steps until the job ends, and returns its time over the floor.
func (f *fleet) run() float64 {
	f.t.Helper()
	floor := f.floor()
	for f.job.State == pb.JobRecord_RUNNING {
		if f.advance(); f.seconds() > 20*floor {
			f.t.Fatalf("the job does not end: %v", f.progress(f.job))
		}
	}
	return f.seconds() / floor
}

func (f *fleet) advance() {
	f.now = f.now.Add(fleetStep)
	f.view.Now, f.orders = f.now, restore.Orders(f.view)
	store := cmp.Or(f.store*fleetStep.Seconds(), math.Inf(1))
	for turn, i := range f.rng.Perm(len(f.names)) {
		n := f.nodes[f.names[i]]
		part := store / float64(len(f.names)-turn)
		used, loaded := f.download(n, f.link(i, f.seconds())*fullLink*fleetStep.Seconds(), part)
		if store -= used; f.store > 0 {
			n.limit = pb.JobReport_STORE
		}
		if n.up && (loaded || (f.steps+i)%reportSteps == 0 || f.view.Status(n.record.Name).Backlog() == 0 || f.joinsWithData(n)) {
			f.view.Take(n.record.Name, f.work(n))
		}
		f.takeOrders(n)
	}
	f.commit(f.decide())
	f.steps++
	for len(f.ready) < int(f.job.TablesDone) {
		f.ready = append(f.ready, f.seconds())
	}
	f.left = append(f.left, f.progress(f.job).SecondsLeft)
}

// joinsWithData reports whether a node has loaded a late joiner. Each further step of that is reported at once.
func (f *fleet) joinsWithData(n *node) bool {
	for id, r := range n.replicas {
		if s := f.catalog.Shard(id); s.Member(r.id).GetLate() && s.Member(r.id).Joiner && r.fetched == s.StoredBytes {
			return true
		}
	}
	return false
}

// takeOrders gives a node the replicas that the last step's decisions moved to it.
func (f *fleet) takeOrders(n *node) {
	for id := range f.catalog.Holding(n.record.Name).Shards {
		s := f.catalog.Shard(id)
		if m := s.ReplicaOn(n.record.Name, n.record.Disk); n.replicas[id] == nil || n.replicas[id].id != m.Id {
			n.replicas[id] = f.newReplica(n, s, m)
		}
	}
}

// download spends a step's bytes of link and store on the head of a node's queue. It returns the
// store's bytes that it used, and whether a replica became complete.
func (f *fleet) download(n *node, link, store float64) (used float64, loaded bool) {
	var queue []*pb.Shard
	for _, id := range slices.Sorted(maps.Keys(n.replicas)) {
		if s := f.catalog.Shard(id); n.up && s.Member(n.replicas[id].id) != nil && n.replicas[id].fetched < s.StoredBytes &&
			(s.Loads(s.Member(n.replicas[id].id)) || f.slowCopies && n.replicas[id].state == pb.ReplicaReport_JOINING) {
			queue = append(queue, s)
		}
	}
	order := func(s *pb.Shard) pb.LoadOrder { return s.LoadOrderOf(s.Member(n.replicas[s.Id].id), false) }
	slices.SortStableFunc(queue, func(a, b *pb.Shard) int { return order(a).Compare(order(b)) })
	for i, s := range queue {
		r := n.replicas[s.Id]
		take := min(link, float64(s.StoredBytes-r.fetched))
		if i < lanes-1 && i < len(queue)-1 {
			take = min(take, link*2/3) // the rest goes to the next lane
		}
		leader := s.Member(s.Leader)
		if theirs := f.nodes[leader.Node].replicas[s.Id]; f.store > 0 && leader.Id != r.id && f.nodes[leader.Node].up {
			if take = 0; theirs != nil {
				take = max(0, min(link, float64(theirs.fetched-r.fetched)))
			}
		} else {
			take = min(take, store-used)
			used += take
		}
		r.fetched, n.received, link, f.received = r.fetched+int64(take), n.received+int64(take), link-take, f.received+take
		loaded = loaded || r.fetched == s.StoredBytes
	}
	return used, loaded
}

// floor returns the shortest time in which the links can take three copies, with no node above
// the balance bound, and in which the store can send one.
func (f *fleet) floor() float64 {
	all := float64(catalog.Copies * f.job.Bytes)
	taken := make([]float64, len(f.names))
	seconds := 0.0
	for sum := 0.0; sum < all; seconds += 0.01 {
		sum = 0
		for i := range taken {
			taken[i] = min(taken[i]+0.01*fullLink*f.link(i, seconds), balance.MaxSkew*all/float64(len(taken)))
			sum += taken[i]
		}
	}
	if f.store > 0 {
		return max(seconds, float64(f.job.Bytes)/f.store)
	}
	return seconds
}

// copies returns the bytes that the nodes received over those of three copies.
func (f *fleet) copies() float64 { return f.received / float64(catalog.Copies*f.job.Bytes) }

// order returns the mean time until a table was ready, over that of loading equal tables one by one.
func (f *fleet) order() float64 {
	var sum float64
	for _, at := range f.ready {
		sum += at
	}
	count := float64(len(f.ready))
	return sum / count / (f.floor() * (count + 1) / count / 2)
}

// timeLeftError returns the worst error in the time left, from a fifth of the way on, over the true time left or a tenth of the whole.
func (f *fleet) timeLeftError() (worst float64) {
	loaded := f.ready[len(f.ready)-1]
	for step := len(f.left) / 5; float64(step+10)*fleetStep.Seconds() < loaded; step++ {
		left := loaded - float64(step+1)*fleetStep.Seconds()
		worst = max(worst, math.Abs(f.left[step]-left)/max(left, loaded/10))
	}
	return worst
}
