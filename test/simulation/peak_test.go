package simulation

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/restore"
	"github.com/longshore-db/longshore/internal/pb"
)

const (
	peakDisk = 55 << 20 // bytes a second
	// A snapshot has one connection, and the second pass keeps one request in flight beside it.
	peakSnapshot, peakBesideSnapshot = 25e6, 10e6
)

// peak describes a restore onto one-core machines in three zones, whose processors differ and whose disks have one cap.
// It is modelled on the runs in journal/restore/placing-once.md.
type peak struct {
	nodes int
	// The floor is the seconds that three copies take at the disks' cap.
	floor float64
	// replicas is about how many each node gets.
	replicas int64
	// The processors' speeds are spread evenly from slowest to fastest, as shares of the disks' cap.
	slowest, fastest float64
	// Each drifts by the share drift for half a minute at a time, and by jitter from one second to the next.
	drift, jitter float64
	// readBack is what a leader's check of a replica costs, as a share of loading it.
	readBack float64

	// These are seconds into the job, or zero for never. The leader is replaced, one node in 75 of one zone dies, and another zone is off for 20 s.
	leaderCut, nodesCut, zoneCut float64
}

var unequalMachines = peak{nodes: 45, floor: 161, replicas: 46, slowest: 0.7, fastest: 1.4, drift: 0.1, jitter: 0.2, readBack: 0.5}

// peakRun is a fleet whose nodes load as peak says.
type peakRun struct {
	*fleet
	peak
	random        *rand.Rand
	usual, drifts []float64
	speeds        map[string]float64 // of the processors, in bytes a step
	sent          map[string]float64 // by node: the bytes of snapshots that it has yet to pay for

	copied   float64            // bytes of snapshots
	lastLoad map[string]float64 // by node: when it last received a byte
	// tail is the seconds from when nine tenths of the nodes had loaded their last byte to the job's end.
	tail float64
}

func (p peak) run(t testing.TB, seed uint64) *peakRun {
	w := newWorld(t, seed, p.nodes, 3)
	each := int64(p.floor * peakDisk)
	w.readyCopies, w.slowCopies, w.fileSize = 2, true, each/p.replicas/16
	r := &peakRun{peak: p, random: rand.New(rand.NewPCG(seed, 2)), drifts: make([]float64, p.nodes)}
	r.speeds, r.sent, r.lastLoad = map[string]float64{}, map[string]float64{}, map[string]float64{}
	for i, rank := range r.random.Perm(p.nodes) {
		n := w.nodes[w.names[i]]
		n.speed, n.pileUp, n.disk.size, n.limit = 0, math.MaxInt, 1<<40, pb.JobReport_PROCESSOR
		r.usual = append(r.usual, p.slowest+(p.fastest-p.slowest)*float64(rank)/float64(p.nodes-1))
	}
	w.step()
	// A few tables have most of the bytes.
	tables, sum := w.heavyTail(4*p.nodes, 1<<30), int64(0)
	for i := range tables {
		tables[i] = int64(float64(tables[i]) * math.Pow(w.rng.Float64(), 3))
		sum += tables[i]
	}
	for i := range tables {
		tables[i] = int64(float64(tables[i]) / float64(sum) * float64(each) * float64(p.nodes) / catalog.Copies)
	}
	r.fleet = &fleet{world: w, job: w.submitRequest("a", tables, &api.RestoreRequest{Id: "a", ShardSize: each / p.replicas})}
	for r.job.State == pb.JobRecord_RUNNING {
		if r.advance(); r.seconds() > 4*p.floor {
			t.Fatalf("the job does not end: %v", r.progress(r.job))
		}
	}
	ends := slices.Sorted(maps.Values(r.lastLoad))
	r.tail = r.seconds() - ends[len(ends)*9/10-1]
	return r
}

func (r *peakRun) at(seconds, after float64) bool {
	return seconds > 0 && r.steps == int((seconds+after)/fleetStep.Seconds())
}

func (r *peakRun) cutPower(n *node) {
	r.stop(n)
	for id, replica := range n.replicas {
		if s := r.catalog.Shard(id); replica.fetched < s.StoredBytes {
			replica.fetched = 0
		}
	}
}

func (r *peakRun) strike() (led bool) {
	const election, restart = 3, 3 // seconds
	for i, name := range r.names {
		switch n := r.world.nodes[name]; {
		case r.at(r.nodesCut, 0) && i%3 == 0 && i/3*75 < len(r.names), r.at(r.zoneCut, 0) && i%3 == 1:
			r.cutPower(n)
		case r.at(r.zoneCut, 20+restart*float64(1+i%5)/5) && i%3 == 1:
			r.start(n)
		}
	}
	if r.at(r.leaderCut, election) {
		r.elect()
	}
	return r.leaderCut == 0 || r.seconds() < r.leaderCut || r.seconds() >= r.leaderCut+election
}

func (r *peakRun) advance() {
	const memory = 30.0 // seconds
	r.now = r.now.Add(fleetStep)
	led := r.strike()
	r.view.Now, r.orders = r.now, restore.Orders(r.view)
	for i, name := range r.names {
		if (r.steps+i)%10 == 0 || r.steps == 0 {
			r.drifts[i] += -r.drifts[i]/memory + r.drift*math.Sqrt(2/memory)*r.random.NormFloat64()
			r.speeds[name] = r.usual[i] * math.Exp(r.drifts[i]+r.jitter*r.random.NormFloat64()) * peakDisk * fleetStep.Seconds()
		}
		if n := r.world.nodes[name]; n.up {
			if loaded := r.load(n); led && (loaded || (r.steps+i)%reportSteps == 0) {
				r.view.Take(name, r.work(n))
			}
			r.takeOrders(n)
		}
	}
	if led {
		r.commit(r.decide())
	}
	r.steps++
	for len(r.ready) < int(r.job.TablesDone) {
		r.ready = append(r.ready, r.seconds())
	}
}

// load spends one step of a node's processor and disk, and reports whether a replica became complete.
func (r *peakRun) load(n *node) (loaded bool) {
	name := n.record.Name
	paid := min(r.sent[name], r.speeds[name])
	r.sent[name] -= paid
	processor, disk := r.speeds[name]-paid, peakDisk*fleetStep.Seconds()
	receive := func(s *pb.Shard, most float64) float64 {
		own := n.replicas[s.Id]
		take := math.Floor(max(0, min(most, processor, disk, float64(s.StoredBytes-own.fetched))))
		own.fetched, n.received, r.received, processor, disk = own.fetched+int64(take), n.received+int64(take), r.received+take, processor-take, disk-take
		if take > 0 {
			r.lastLoad[name], loaded = r.seconds(), loaded || own.fetched == s.StoredBytes
		}
		return take
	}
	var queue []*pb.Shard
	secondPass := math.Inf(1)
	for _, id := range slices.Sorted(maps.Keys(n.replicas)) {
		s, own := r.catalog.Shard(id), n.replicas[id]
		member := s.Member(own.id)
		switch {
		case member == nil:
		case own.fetched >= s.StoredBytes && s.State == pb.Shard_LOADING && own.read < own.fetched:
			read := own.fetched - own.read
			if s.Leader == own.id { // downloads get a little of the processor meanwhile
				read = min(read, int64(0.8*processor/r.readBack))
				processor -= float64(read) * r.readBack
			}
			own.read += read
			loaded = loaded || own.read == own.fetched
		case own.fetched >= s.StoredBytes:
		case s.Loads(member):
			queue = append(queue, s)
		case own.state == pb.ReplicaReport_JOINING && !member.Late && r.view.Availability(s).Serves():
			leader, _ := r.view.Leader(s)
			got := receive(s, min(peakSnapshot*fleetStep.Seconds(), r.speeds[leader.Node]-r.sent[leader.Node]))
			r.sent[leader.Node], r.copied, secondPass = r.sent[leader.Node]+got, r.copied+got, peakBesideSnapshot*fleetStep.Seconds()
		}
	}
	order := func(s *pb.Shard) pb.LoadOrder { return s.LoadOrderOf(s.Member(n.replicas[s.Id].id), false) }
	slices.SortFunc(queue, func(a, b *pb.Shard) int { return order(a).Compare(order(b)) })
	for i, s := range queue {
		most := math.Inf(1)
		if order(s).SecondPass() {
			most = secondPass
		}
		// Its requests overlap the end of one replica with the start of the next.
		if i == 0 && len(queue) > 1 && s.StoredBytes-n.replicas[s.Id].fetched < 16<<20 {
			most = min(most, min(processor, disk)*2/3)
		}
		secondPass -= receive(s, most)
	}
	return loaded
}

// limit returns the least seconds in which the nodes of the slowest zone could load their copy with no faults, and with a third of the checks.
func (r *peakRun) limit() (seconds float64) {
	for zone := range 3 {
		rate := 0.0
		for i := zone; i < len(r.usual); i += 3 {
			rate += peakDisk * min(1, r.usual[i]/(1+r.readBack/3))
		}
		seconds = max(seconds, float64(r.job.Bytes)/rate)
	}
	return seconds
}

// moves returns the share of all replicas that moved, and that of all bytes that moves made nodes load twice. With no causes it counts all.
func (r *peakRun) moves(causes ...string) (moved, twice float64) {
	for _, m := range r.job.Moves {
		if len(causes) == 0 || slices.Contains(causes, m.Cause) {
			moved += float64(m.Reassigned+m.Abandoned+m.Sealed) / float64(catalog.Copies*r.job.Shards)
			twice += float64(m.RepeatedBytes) / float64(catalog.Copies*r.job.Bytes)
		}
	}
	return moved, twice
}

func (r *peakRun) String() string {
	var causes []string
	for _, m := range r.job.Moves {
		causes = append(causes, fmt.Sprintf("%s %d+%d+%d", m.Cause, m.Reassigned, m.Abandoned, m.Sealed))
	}
	moved, twice := r.moves()
	return fmt.Sprintf("%.0f s, or %.3f floors and %.3f limits; open %.0f s; tail %.1f s; %.1f%% of %d moved, %.1f%% loaded twice, %.1f%% copied (%s)",
		r.seconds(), r.seconds()/r.peak.floor, r.seconds()/r.limit(), r.ready[len(r.ready)-1], r.tail,
		100*moved, catalog.Copies*r.job.Shards, 100*twice, 100*r.copied/float64(catalog.Copies*r.job.Bytes), strings.Join(causes, ", "))
}

func TestMachinesThatDifferByTwoEndTogetherAndMoveLittle(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	r := unequalMachines.run(t, 1)
	t.Log(r)
	if moved, twice := r.moves(); moved > 0.15 || twice > 0.01 || r.tail > 5 || r.seconds() > 1.05*r.limit() {
		t.Error("too much was moved, or the job was slow")
	}
}

func TestAZoneThatIsOffBrieflyCostsThatTimeAndKeepsItsReplicas(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	p := unequalMachines
	p.nodes, p.floor, p.replicas = 18, 80, 32
	whole := p.run(t, 1).seconds()
	for _, p.zoneCut = range []float64{25, 55} {
		r := p.run(t, 1)
		t.Log(r)
		if moved, _ := r.moves("repair", "balance", "stall"); moved > 0 || r.seconds() > whole+25 {
			t.Errorf("with a cut at %.0f s, replicas left the zone, or the job took much longer than %.0f s", p.zoneCut, whole)
		}
	}
}

// The shards that had a replica on the dead node cannot serve while the zone is off.
func TestAZonesOutageAfterANodesDeathStartsNoShardAfresh(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	p := unequalMachines
	p.nodes, p.floor, p.replicas, p.nodesCut, p.zoneCut = 18, 80, 32, 40, 42
	r := p.run(t, 1)
	t.Log(r)
	if moved, _ := r.moves("balance"); moved > 0 {
		t.Error("replicas had to be placed again")
	}
	if slices.ContainsFunc(r.history, func(c *pb.Command) bool { return c.GetRebuild() != nil }) {
		t.Error("a shard was loaded afresh")
	}
}

// Were the absent nodes left out of the mean, the bound would seem half as high again.
func TestNoNodeTakesMoreWhileAZoneIsOffThanItMayKeep(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	p := unequalMachines
	p.nodes, p.floor, p.replicas, p.slowest, p.fastest, p.zoneCut = 18, 50, 32, 0.25, 1.2, 45
	r := p.run(t, 1)
	t.Log(r)
	if moved, _ := r.moves("balance"); moved > 0 {
		t.Error("replicas had to be placed again")
	}
}
