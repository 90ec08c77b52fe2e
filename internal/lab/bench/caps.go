package bench

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/lab/emulator"
	"github.com/longshore-db/longshore/internal/lab/links"
	"github.com/longshore-db/longshore/internal/lab/volume"
)

const (
	speedPeriod  = 5 * time.Second // links may change their speeds this often
	throttleTime = 4 * time.Second

	// After throttling, the rate is full again once the links carry fullShare of their caps for a second.
	fullShare = 0.9
)

// Speeds gives the speed of one link, as a share of Scenario.NodeRate, in each speedPeriod from 0.
// The nodes are ranked from 0, in an order that the seed chooses.
type Speeds func(rank, nodes, period int) float64

// someAt runs a share of the links, and at least one, at a speed.
func someAt(share, speed float64) Speeds {
	return func(rank, nodes, _ int) float64 {
		if rank < max(1, int(math.Round(share*float64(nodes)))) {
			return speed
		}
		return 1
	}
}

// spread spaces the links' speeds evenly from a half to the full rate.
func spread(rank, nodes, _ int) float64 { return 0.5 + 0.5*float64(rank)/float64(nodes-1) }

// brownout slows another fifth of the links in each period, while the fifth before it recovers.
func brownout(rank, nodes, period int) float64 {
	if 5*rank/nodes == period%5 {
		return 0.3
	}
	return 1
}

func (s Scenario) linkRate(rank, period int) int64 {
	if s.Speeds == nil {
		return s.NodeRate
	}
	return int64(math.Round(float64(s.NodeRate) * s.Speeds(rank, s.Nodes, period)))
}

// applyCaps sets the caps that links, volumes and processors have at the start of the timed work.
func (r *run) applyCaps() error {
	r.setLinkRates(0)
	return errors.Join(r.capVolumes(r.scenario.Volume), r.holdToQuotas())
}

// liftCaps removes the caps of links, volumes and processors.
func (r *run) liftCaps() (err error) {
	if r.liftQuotas != nil {
		err = r.liftQuotas()
	}
	r.SetNodeRate(0)
	return errors.Join(err, r.capVolumes(volume.Caps{}))
}

func (r *run) setLinkRates(period int) {
	for rank := 0; r.scenario.NodeRate > 0 && rank < r.Nodes; rank++ {
		r.Host(r.victims[rank]).SetRate(r.scenario.linkRate(rank, period))
	}
}

// changeSpeeds follows the scenario's Speeds until ctx ends.
func (r *run) changeSpeeds(ctx context.Context, start time.Time) {
	for period := 1; r.scenario.Speeds != nil && parallel.Sleep(ctx, time.Until(start.Add(time.Duration(period)*speedPeriod))); period++ {
		r.setLinkRates(period)
	}
}

// thinZone makes the nodes of one zone share a path from the store of a tenth of their links.
func (r *run) thinZone() {
	var hosts []links.Host
	zone := r.process(r.victims[0]).Zone
	for _, node := range r.Cluster.Nodes() {
		if node.Zone == zone {
			hosts = append(hosts, r.Host(node.Name))
		}
	}
	r.options.Logf("Narrowing the path from the store to %s.", zone)
	r.Network.SetGateway([]links.Host{r.StoreHost()}, hosts, int64(len(hosts))*r.scenario.NodeRate/slowdown)
}

func (r *run) throttleStore(ctx context.Context) {
	r.options.Logf("The store refuses every request for %v.", throttleTime)
	r.Store.SetFaults(emulator.Faults{SlowDown: true})
	parallel.Sleep(ctx, throttleTime)
	r.Store.SetFaults(r.scenario.Store.Faults)
}

// recordRecovery records how long after the store's throttling the links were full again.
func (r *run) recordRecovery(polls []Sample) {
	s := r.scenario
	i := slices.IndexFunc(s.Events, func(e Event) bool { return e.Kind == ThrottleStore })
	if i < 0 {
		return
	}
	ended := s.Events[i].At*s.healthyFloor(r.Bytes) + throttleTime.Seconds()
	if at, ok := firstFullSecond(polls, ended, fullShare*float64(s.NodeRate)*float64(s.Nodes)); ok {
		r.set(recoverySeconds, at-ended)
	}
}

// firstFullSecond returns the first time, from a given one, that starts a second in which the nodes received at the rate.
func firstFullSecond(polls []Sample, from, rate float64) (at float64, ok bool) {
	for i, first := range polls {
		j := slices.IndexFunc(polls[i:], func(s Sample) bool { return s.Seconds >= first.Seconds+1 })
		if first.Seconds < from || j < 0 {
			continue
		}
		if last := polls[i+j]; float64(last.ReceivedBytes-first.ReceivedBytes) >= rate*(last.Seconds-first.Seconds) {
			return first.Seconds, true
		}
	}
	return 0, false
}
