package coordinator

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/jobs"
	"github.com/longshore-db/longshore/internal/pb"
)

// longestMaintenance bounds how long shards can be left short of a copy by one command.
const longestMaintenance = 7 * 24 * time.Hour

const (
	// testWriteTimeout is how long a node has for its test write before another is judged without it.
	testWriteTimeout = 5 * time.Second
	// makesTestWrites is the first version whose nodes know pb.Probe.TestWrite.
	makesTestWrites = 5
)

// maintain announces or ends a node's maintenance, and says whether the node can be stopped yet.
func (l *leader) maintain(ctx context.Context, r *api.ChangeNodeRequest) (*api.ChangeNodeResponse, error) {
	if r.CheckOnly {
		return l.checkMaintenance(ctx, r.Name)
	}
	if r.MaintenanceMs < 0 || r.MaintenanceMs > longestMaintenance.Milliseconds() {
		return nil, invalid(errors.New("maintenance can last up to 168h; drain a node that will be away for longer"))
	}
	maintain := &pb.Maintain{Name: r.Name}
	if r.MaintenanceMs > 0 {
		maintain.UntilMs = time.Now().UnixMilli() + r.MaintenanceMs
	}
	if err := l.commitBetweenPlans(ctx, r, &pb.Command{Kind: &pb.Command_Maintain{Maintain: maintain}}, func() error { return nil }); err != nil {
		return nil, err
	}
	if r.MaintenanceMs == 0 {
		return &api.ChangeNodeResponse{}, nil
	}
	return l.checkMaintenance(ctx, r.Name)
}

// checkMaintenance waits until this leader has heard from the nodes, and then answers as judgeStop does.
// Their reports are some seconds old, so it has their disks tested before it calls a node safe to stop.
func (l *leader) checkMaintenance(ctx context.Context, node string) (*api.ChangeNodeResponse, error) {
	if err := l.informed(ctx); err != nil {
		return nil, err
	}
	response, err := l.judgeStop(node, l.coordinatorsReliance(), nil)
	if err != nil || response.ShardsAtRisk > 0 {
		return response, err
	}
	failed := l.testDisksBeside(ctx, node)
	return l.judgeStop(node, l.coordinatorsReliance(), failed)
}

// testDisksBeside asks the other nodes that seem to work for a test write, and names those that do not make it.
func (l *leader) testDisksBeside(ctx context.Context, node string) []string {
	asked := map[string]bool{}
	l.read(func() {
		for name, s := range l.sessions {
			if name != node && l.view.NodeVerdict(name).Fit(health.ToVoteInRepair) && s.hello.Versions.GetNewest() >= makesTestWrites {
				asked[name] = true
			}
		}
	})
	test := newSurvey(&pb.Probe{TestWrite: true}, func(name string) bool { return asked[name] })
	end := l.beginSurvey(test)
	ctx, cancel := context.WithTimeout(ctx, testWriteTimeout)
	defer cancel()
	_ = l.await(ctx, func() bool { return len(test.answered) == len(asked) }) // the rest have failed
	end()
	return slices.DeleteFunc(slices.Collect(maps.Keys(asked)), func(name string) bool { return test.answered[name] && test.errors[name] == "" })
}

// judgeStop says whether a node under maintenance can be stopped. Repair counts on the node only while it cannot.
func (l *leader) judgeStop(node string, coordinators map[string]health.Reliance, failedTest []string) (*api.ChangeNodeResponse, error) {
	l.stepping.Lock() // so that no repair that counts on it is still on its way to the catalog
	defer l.stepping.Unlock()
	defer l.lock()()
	if l.ctx.Err() != nil {
		return nil, l.notLeader()
	}
	if l.view.Node(node) == nil {
		return nil, refusal(fmt.Errorf("there is no node %q; `longshore nodes` lists them", node))
	}
	if l.view.Maintenance(node) == 0 {
		return nil, refusal(errors.New("the maintenance is over, and the node was not seen to be safe to stop; announce it again"))
	}
	defer l.view.Discount(failedTest)()
	defer l.view.PutFirst(node)()
	response := &api.ChangeNodeResponse{}
	response.ShardsAtRisk, response.WaitingFor = l.view.AtRiskWithout(node, coordinators)
	response.Backups = l.backups.Needing(l.view, node)
	response.ShardsAtRisk += int64(len(response.Backups))
	if response.NeededByCatalog = l.catalogNeeds(node); response.NeededByCatalog {
		response.ShardsAtRisk++
	}
	l.view.Status(node).ToldToStay = response.ShardsAtRisk > 0
	return response, nil
}

// LimitRepair implements api.AdminServer.
func (c *coordinator) LimitRepair(ctx context.Context, r *api.LimitRepairRequest) (*api.LimitRepairResponse, error) {
	if r.GetRateLimit() < 0 {
		return nil, invalid(errors.New("a rate cannot be negative"))
	}
	r.Token = jobs.TokenOrNew(r.Token)
	l, err := c.confirmed(ctx)
	if err == nil && r.RateLimit != nil {
		err = l.commitOnce(ctx, r, &pb.Command{Kind: &pb.Command_LimitRepair{LimitRepair: *r.RateLimit}})
	}
	if err != nil {
		return nil, err
	}
	defer l.rlock()()
	return &api.LimitRepairResponse{RateLimit: l.view.RepairLimit()}, nil
}

// commitOnce is once for an operator's command that is a single catalog command.
func (l *leader) commitOnce(ctx context.Context, r api.Command, command *pb.Command) error {
	_, err := once(ctx, l, r, func() (any, error) {
		return nil, l.host.ChangeOnce(r, func() ([]*pb.Command, error) { return []*pb.Command{command}, nil })
	})
	return err
}

// commitBetweenPlans is commitOnce for a command that bears on where shards may go, and that check allows. A
// restore's shards are placed well before they are written, and until then their nodes would seem to hold nothing.
func (l *leader) commitBetweenPlans(ctx context.Context, r api.Command, command *pb.Command, check func() error) error {
	_, err := once(ctx, l, r, func() (any, error) {
		change := func() error {
			return l.host.ChangeOnce(r, func() ([]*pb.Command, error) { return []*pb.Command{command}, check() })
		}
		if l.host.Answer(r.GetToken()) != nil {
			return nil, change()
		}
		return nil, l.host.Plan(change)
	})
	return err
}
