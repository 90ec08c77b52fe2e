package coordinator

import (
	"context"
	"fmt"
	"math"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/transport/rpc"
)

// versionChecks is how many processes are asked for their versions at once.
const versionChecks = 256

// Upgrade implements api.AdminServer. With finish set, each call takes one of the two steps that package version describes.
func (c *coordinator) Upgrade(ctx context.Context, r *api.UpgradeRequest) (*api.UpgradeResponse, error) {
	l, err := c.confirmed(ctx)
	if err != nil {
		return nil, err
	}
	state := &api.UpgradeResponse{Processes: l.askForVersions(ctx)}
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	step := l.reviewUpgrade(state)
	switch {
	case !r.Finish:
	case step != nil:
		if err := l.checkUpgradeShutsNobodyOut(ctx); err != nil {
			return nil, refusal(err)
		}
		if err := l.propose(step); err != nil {
			return nil, refusal(err)
		}
		if err := l.noteMountPoints(); err != nil {
			l.Log.Warn("the nodes' mount points will be recorded as they restart", "error", err)
		}
		l.reviewUpgrade(state)
		l.Log.Info("finishing an upgrade", "required_version", state.RequiredVersion, "cluster_version", state.ClusterVersion)
	case len(state.WaitingFor) > 0 && state.RequiredVersion == state.ClusterVersion:
		return nil, refusal(fmt.Errorf("the cluster stays at version %d, since these processes are down or run an older release: %s; "+
			"start them with the new release, or remove them", state.ClusterVersion, units.Some(state.WaitingFor)))
	}
	return state, nil
}

func (l *leader) reviewUpgrade(state *api.UpgradeResponse) *pb.Command {
	defer l.rlock()()
	state.ClusterVersion, state.RequiredVersion = l.view.Version(), l.view.RequiredVersion()
	return nextUpgradeStep(state)
}

// nextUpgradeStep fills in state's NewestVersion and WaitingFor, and returns the command that is due, if any.
// A process that has not answered holds up either step, since it may have gone back to an older program.
func nextUpgradeStep(state *api.UpgradeResponse) *pb.Command {
	halfDone := state.RequiredVersion > state.ClusterVersion
	common := uint32(math.MaxUint32)
	state.WaitingFor = nil
	for _, p := range state.Processes {
		oldest, newest := p.Versions.GetOldest(), p.Versions.GetNewest()
		state.NewestVersion, common = max(state.NewestVersion, newest), min(common, newest)
		if newest <= state.ClusterVersion || halfDone && oldest < state.RequiredVersion {
			state.WaitingFor = append(state.WaitingFor, p.Name)
		}
	}
	switch {
	case !halfDone && state.NewestVersion <= state.ClusterVersion:
		state.WaitingFor = nil // there is no next version
		return nil
	case len(state.WaitingFor) > 0:
		return nil
	case halfDone:
		return &pb.Command{Kind: &pb.Command_UseVersion{UseVersion: state.RequiredVersion}}
	}
	return &pb.Command{Kind: &pb.Command_RequireVersion{RequireVersion: common}}
}

// askForVersions makes a new connection to every process that has not been removed, and returns what each states.
func (l *leader) askForVersions(ctx context.Context) (all []*api.ProcessVersions) {
	var members []rpc.Member
	for _, m := range l.quorum.Members(ctx) {
		members = append(members, rpc.Member{Name: m.Name, Address: m.Address, Coordinator: true})
	}
	l.read(func() {
		for _, n := range l.view.Nodes() {
			if n.State != pb.NodeRecord_GONE {
				members = append(members, rpc.Member{Name: n.Name, Address: n.Address, Incarnation: n.Incarnation})
			}
		}
	})
	var asking parallel.Group
	asking.SetLimit(versionChecks)
	all = make([]*api.ProcessVersions, len(members))
	for i, m := range members {
		asking.Go(func() error {
			all[i] = l.askProcessForVersions(ctx, m)
			return nil
		})
	}
	_ = asking.Wait()
	return all
}

// coordinatorVersions implements jobs.Host.CoordinatorVersions.
func (l *leader) coordinatorVersions(ctx context.Context) (newest []uint32) {
	for _, m := range l.quorum.Members(ctx) {
		if m.Live {
			p := l.askProcessForVersions(ctx, rpc.Member{Name: m.Name, Address: m.Address, Coordinator: true})
			newest = append(newest, p.Versions.GetNewest())
		}
	}
	return newest
}

func (l *leader) askProcessForVersions(ctx context.Context, m rpc.Member) *api.ProcessVersions {
	ctx, cancel := context.WithTimeout(ctx, silence)
	defer cancel()
	p := &api.ProcessVersions{Name: m.Name, Role: api.RoleNode}
	if m.Coordinator {
		p.Role = api.RoleCoordinator
	}
	switch found, err := l.pool.Identify(ctx, m.Address); {
	case err != nil:
		p.Error = pb.Sendable(err.Error())
	case found.Name != m.Name || found.Coordinator != m.Coordinator || !m.Coordinator && found.Incarnation != m.Incarnation:
		p.Error = "the process at its address has not joined the cluster"
	default:
		p.Versions = found.Versions
	}
	return p
}
