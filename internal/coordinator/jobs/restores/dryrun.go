package restores

import (
	"context"
	"errors"
	"slices"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/plan"
	"github.com/longshore-db/longshore/internal/plan/manifest"
	"github.com/longshore-db/longshore/internal/plan/probe"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

// dryRun returns the plan with everything that would refuse or stop the restore, and its expected time. used is as for scatterBeside.
func (rn *Runner) dryRun(ctx context.Context, r *api.RestoreRequest, m *manifest.Manifest, found located, used map[string]int64) (*api.RestoreResponse, error) {
	p, noRoom := rn.scatterBeside(r, m.Split.Shards, used)
	if noRoom != nil && !errors.Is(noRoom, plan.ErrNoRoom) {
		return nil, noRoom
	}
	summary := manifest.Summary(m, p.nodes, p.placement)
	_, replaced, taken := rn.CheckNames(&pb.JobRecord{Request: r, Digest: m.Digest[:], Point: m.Point}, m.Tables)
	if r.Replace && taken == nil {
		summary.Notes = append(summary.Notes, describeReplacement(r, replaced))
	}
	unreadable := m.CheckStore(ctx, found.urls[0], objstore.Options{Dial: rn.Dial}, found.urls[1:]...)
	if unreadable == nil && len(m.Sample.Pieces) > 0 {
		for _, url := range found.urls {
			var rates probe.Rates
			order := &pb.Probe{Url: url, Sample: m.Sample.Pieces, MostBytes: probe.Share(summary)}
			if rates, unreadable = rn.timeStore(ctx, order, p.nodes); unreadable == nil {
				probe.Expect(summary, rates, r)
				break
			}
		}
		if unreadable != nil && len(found.urls) > 1 { // each may lack some of the sample
			summary.Notes, unreadable = append(summary.Notes, pb.Sendable("no location could be timed: "+unreadable.Error())), nil
		}
	}
	summary.Notes = append(summary.Notes, found.unreadable...)
	for _, err := range []error{taken, noRoom, unreadable} {
		if err != nil {
			summary.Refusals = append(summary.Refusals, err.Error())
		}
	}
	return &api.RestoreResponse{Plan: summary}, ctx.Err()
}

// timeStore has one node read the sample alone, and then all together. The two rates tell the store's
// limit from the nodes' own. In the other order, the crowd's abandoned requests slow the lone node.
func (rn *Runner) timeStore(ctx context.Context, order *pb.Probe, nodes []plan.Node) (rates probe.Rates, err error) {
	alone, err := rn.Probe(ctx, order, func(name string) bool { return name == nodes[0].Name })
	if err != nil {
		return rates, err
	}
	order.Intake = true
	together, err := rn.Probe(ctx, order, func(name string) bool {
		return slices.ContainsFunc(nodes, func(n plan.Node) bool { return n.Name == name })
	})
	if rates = probe.Sum(alone, together); err == nil && rates.Together == 0 {
		err = errors.New("the nodes went away during the probe")
	}
	return rates, err
}
