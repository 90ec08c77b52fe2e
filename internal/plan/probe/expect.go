package probe

import (
	"cmp"
	"fmt"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/plan"
)

// storeBound is the share of their own speed under which nodes that read together are held up by the store.
const storeBound = 0.8

// Rates are what probes measured, in bytes a second.
type Rates struct {
	Alone    float64 // by one node, with the store to itself
	Together float64 // by all nodes at once, summed
	// Intake is what the mean node could store, whatever its source, or zero if that is unknown.
	Intake float64
	// ProcessorBound says that processors set the intake on most nodes, and not disks.
	ProcessorBound bool
}

// Sum returns the rates that one node found alone, and that all found together.
func Sum(alone, together []*pb.ProbeResult) (r Rates) {
	for _, result := range alone {
		r.Alone += result.Rate
	}
	var known, byProcessor float64
	for _, result := range together {
		if r.Together += result.Rate; result.DiskRate == 0 {
			continue
		}
		known++
		if r.Intake += min(result.DiskRate, result.ProcessorRate); result.ProcessorRate < result.DiskRate {
			byProcessor++
		}
	}
	r.Intake, r.ProcessorBound = r.Intake/max(known, 1), 2*byProcessor > known
	return r
}

// Share returns the bytes that each node of a plan receives, which is the most that a probe need read.
func Share(p *api.Plan) int64 { return max(1, p.Bytes/int64(p.Nodes)*plan.Copies) }

// Expect sets a plan's expected time and its reason. The nodes must receive and store three copies. The store
// must send one, or three if replicas may not share a download.
func Expect(p *api.Plan, rates Rates, request *api.RestoreRequest) {
	bytes, links := float64(p.Bytes), max(rates.Together, rates.Alone*float64(p.Nodes))
	if rates.Together > storeBound*links {
		links = rates.Together
	}
	p.ExpectedSeconds = plan.Copies * bytes / links
	p.ExpectedLimit = fmt.Sprintf("each node reads %s", units.Rate(links/float64(p.Nodes)))
	if intake := rates.Intake * float64(p.Nodes); intake > 0 && intake < links {
		limit := "disk writes"
		if rates.ProcessorBound {
			limit = "processors take in"
		}
		p.ExpectedSeconds, p.ExpectedLimit = plan.Copies*bytes/intake, fmt.Sprintf("each node's %s %s", limit, units.Rate(rates.Intake))
	}
	nodeSeconds := p.ExpectedSeconds

	if request.GetSource() == api.Source_SOURCE_STORE {
		bytes *= plan.Copies
	}
	if seconds := bytes / rates.Together; seconds > p.ExpectedSeconds && rates.Together < links {
		p.ExpectedSeconds, p.ExpectedLimit = seconds, fmt.Sprintf("the store gives %s in all", units.Rate(rates.Together))
	}
	if limit := float64(request.GetRateLimit()); limit > 0 && bytes/limit > p.ExpectedSeconds {
		p.ExpectedSeconds, p.ExpectedLimit = bytes/limit, fmt.Sprintf("the rate limit is %s", units.Rate(limit))
	}

	p.ReadyCopies = cmp.Or(request.GetReadyCopies(), plan.Copies)
	p.ExpectedReadySeconds = p.ExpectedSeconds * float64(p.ReadyCopies) / plan.Copies
	if p.ExpectedSeconds > nodeSeconds && request.GetSource() != api.Source_SOURCE_STORE || request.GetSource() == api.Source_SOURCE_PEERS {
		p.ExpectedReadySeconds = p.ExpectedSeconds // replicas that share downloads load in one pass
	}
	if p.ReadyCopies == 1 && p.Bytes > 0 {
		p.Reload = &api.Reload{}
		p.Reload.NodeSeconds, p.Reload.ZoneSeconds = plan.ReloadSeconds(p.Bytes, p.ShardSize, int(p.Nodes), plan.Copies*float64(p.Bytes)/p.ExpectedSeconds)
	}
}
