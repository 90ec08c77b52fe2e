package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/lab/probe"
)

const probedTablesPerNode = 3

// timeJobBesideProbe is timeJob with the clients of package probe. Their tables are new, and so all lie in one shard.
func (r *run) timeJobBesideProbe(work task) (err error) {
	p := probe.Probe{Clients: r.scenario.Probes, Seed: r.Seed}
	for t := range probedTablesPerNode * r.Nodes {
		p.Tables = append(p.Tables, fmt.Sprint(livePrefix, t))
		if err := r.Client.CreateTable(r.ctx, p.Tables[t]); err != nil {
			return err
		}
	}
	if err := r.applyCaps(); err != nil {
		return err
	}
	r.note(r.probeDuring(p, func() { parallel.Sleep(r.ctx, warmUpTime) }).wrong)
	r.recordClients(r.probeDuring(p, func() { err = r.timeJob(work) }))
	return err
}

// probeDuring returns what a probe sees while f runs. Its last reading counts only if it fails or is wrong.
func (r *run) probeDuring(p probe.Probe, f func()) latencies {
	running, stop := context.WithCancel(r.ctx)
	tallies := map[bool]*probe.Tally{false: {}, true: {}}
	var clients sync.WaitGroup
	clients.Go(func() {
		p.Run(r.ctx, running, r.Client, func(request probe.Request, last bool) { tallies[last].Add(request) })
	})
	f()
	stop()
	clients.Wait()
	during, last := tallies[false], tallies[true]
	slices.Sort(during.Took)
	return latencies{all: during.Took, errors: during.Failed + last.Failed, wrong: cmp.Or(during.FirstWrong, last.FirstWrong)}
}
