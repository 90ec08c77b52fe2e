package bench

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/longshore-db/longshore/internal/lab/quota"
)

// Quotas holds each node to a share of a core. All its figures are of the reference processor of package quota,
// so the nodes are as weak on a fast host as on a slow one.
type Quotas struct {
	Mean   float64 // of a core
	Spread float64 // in each zone, the shares go evenly from 1-Spread to 1+Spread times the mean
	Tunnel float64 // the CPU-seconds that each GB in or out of a node takes from its share
	// Budget is the CPU-seconds that the floor allows a node for each GB that it stores, its clients included.
	// Unlike a link's rate it is no law of nature: a cheaper program can end below the floor.
	Budget float64
}

// shares returns the nodes' shares. Nodes are dealt to the zones in turn, and the seed says which in each are the slow ones.
func (s Scenario) shares(seed uint64) []float64 {
	zones, shares, random := max(1, s.Zones), make([]float64, s.Nodes), rand.New(rand.NewPCG(seed, 4))
	for zone := range zones {
		for i, step := range random.Perm(s.Nodes / zones) {
			last := float64(s.Nodes/zones - 1)
			shares[i*zones+zone] = s.Quotas.Mean * (1 + s.Quotas.Spread*(2*float64(step)-last)/max(last, 1))
		}
	}
	return shares
}

// quotaFloor returns the seconds in which the nodes' shares pay for receiving and storing so many bytes.
func (s Scenario) quotaFloor(bytes float64) float64 {
	if s.Quotas == (Quotas{}) {
		return 0
	}
	return bytes / gb * (s.Quotas.Budget + s.Quotas.Tunnel) / (s.Quotas.Mean * float64(s.Nodes))
}

// charges is what has been taken from a node's share, or from all.
type charges struct{ own, tunnel time.Duration }

func (r *run) charged(name string, pid int) (charges, error) {
	used, err := quota.CPUTime(pid)
	carried := r.Host(name).In.Passed() + r.Host(name).Out.Passed()
	return charges{seconds(r.processorSpeed * used.Seconds()), seconds(r.scenario.Quotas.Tunnel * float64(carried) / gb)}, err
}

// holdToQuotas begins to enforce the scenario's quotas, if it has any and they are not in force.
func (r *run) holdToQuotas() (err error) {
	if r.scenario.Quotas == (Quotas{}) || r.liftQuotas != nil {
		return nil
	}
	if r.processorSpeed, err = quota.Speed(); err != nil {
		return err
	}
	r.set("processor_speed", r.processorSpeed)
	ctx, cancel := context.WithCancel(r.ctx)
	var holds errgroup.Group
	r.liftQuotas = sync.OnceValue(func() error { cancel(); return holds.Wait() })
	shares := r.scenario.shares(r.Seed)
	for i, node := range r.Cluster.Nodes() {
		pid, err := r.Cluster.Pid(node.Name)
		if err != nil {
			return err
		}
		holds.Go(func() error {
			return quota.Hold(ctx, pid, shares[i], func() (time.Duration, error) {
				c, err := r.charged(node.Name, pid)
				return c.own + c.tunnel, err
			})
		})
	}
	return nil
}

// A quotaReading is where the nodes stood at one poll of the job.
type quotaReading struct {
	charges
	seconds  float64
	received []int64 // by each node
}

// readQuotas appends a reading, in a scenario with quotas.
func (r *run) readQuotas(readings []quotaReading, at time.Duration) []quotaReading {
	if r.liftQuotas == nil {
		return nil
	}
	now := quotaReading{seconds: at.Seconds()}
	for _, node := range r.Cluster.Nodes() {
		pid, _ := r.Cluster.Pid(node.Name)
		c, _ := r.charged(node.Name, pid) // Hold reports a node that cannot be read.
		now.own, now.tunnel = now.own+c.own, now.tunnel+c.tunnel
		now.received = append(now.received, r.Host(node.Name).In.Passed())
	}
	return append(readings, now)
}

// recordQuotas records what the job took of the quotas, and when the nodes ended.
func (r *run) recordQuotas(readings []quotaReading) {
	if len(readings) < 2 {
		return
	}
	first, last := readings[0], readings[len(readings)-1]
	own, tunnel := (last.own - first.own).Seconds(), (last.tunnel - first.tunnel).Seconds()
	stored := replicas * float64(r.Bytes) / gb
	r.set("node_cpu_seconds_per_gb", own/stored)
	r.set("tunnel_cpu_seconds_per_gb", tunnel/stored)
	r.set("quota_used_share", (own+tunnel)/(r.scenario.Quotas.Mean*float64(r.Nodes)*last.seconds))
	ends := nodeEnds(readings)
	r.set("half_nodes_seconds", ends[(len(ends)-1)/2])
	r.set("most_nodes_seconds", ends[(len(ends)-1)*9/10])
	r.set(tailSeconds, last.seconds-ends[(len(ends)-1)*9/10])
}

// nodeEnds returns, in order, when each node had 99% of all that it received. The rest allows for clients and heartbeats.
func nodeEnds(readings []quotaReading) (ends []float64) {
	for node, before := range readings[0].received {
		most := before + (readings[len(readings)-1].received[node]-before)*99/100
		i, _ := slices.BinarySearchFunc(readings, most, func(r quotaReading, most int64) int { return cmp.Compare(r.received[node], most) })
		ends = append(ends, readings[i].seconds)
	}
	slices.Sort(ends)
	return ends
}
