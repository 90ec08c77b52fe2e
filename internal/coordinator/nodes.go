package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/coordinator/jobs"
	"github.com/longshore-db/longshore/internal/coordinator/problems"
	"github.com/longshore-db/longshore/internal/coordinator/raftgroup"
	"github.com/longshore-db/longshore/internal/pb"
)

// ListNodes implements api.AdminServer.
func (c *coordinator) ListNodes(ctx context.Context, _ *api.ListNodesRequest) (*api.ListNodesResponse, error) {
	l, err := c.observing(ctx)
	if err != nil {
		return nil, err
	}
	return l.listNodes(ctx)
}

func (l *leader) listNodes(ctx context.Context) (*api.ListNodesResponse, error) {
	response := &api.ListNodesResponse{CatalogBytes: l.quorum.BytesWritten()}
	for _, m := range l.quorum.Members(ctx) {
		response.Nodes = append(response.Nodes, &api.Node{
			Name: m.Name, Role: api.RoleCoordinator, Zone: m.Zone, Address: m.Address, State: api.NodeActive,
			Live: m.Live && m.Running, Leader: m.Leader, Note: cmp.Or(removedNote(m), l.revokedNote(m.Address), waitNote(m), diskNote(m)), Versions: l.pool.Versions(m.Address),
		})
	}
	defer l.rlock()()
	if l.ctx.Err() != nil {
		return nil, errDeposed
	}
	response.Revision, response.ClusterVersion = l.view.Revision(), l.view.Version()
	for _, n := range l.view.Nodes() {
		h, status := l.view.Holding(n.Name), l.view.Status(n.Name)
		node := &api.Node{
			Name: n.Name, Role: api.RoleNode, Zone: n.Zone, Address: n.Address, State: strings.ToLower(n.State.String()),
			Live: status.Live, Replicas: int64(h.Replicas), Leaders: int64(h.Leaders), FreeBytes: status.Free,
			StoredBytes: l.view.StoredBytes(n.Name), PlannedBytes: h.Bytes, Versions: n.Versions,
		}
		node.Rate = status.Rate()
		if left := l.view.Maintenance(n.Name); left > 0 {
			node.MaintenanceUntilUnixMs, node.Note = n.MaintenanceUntilMs, fmt.Sprintf("under maintenance for another %s", left.Round(time.Second))
		}
		for _, job := range status.Jobs {
			if status.Live && job.Trouble != "" {
				node.Note = job.Trouble
			}
		}
		if symptom := l.view.Symptom(n.Name); symptom != "" {
			node.Note = "failing: " + symptom
		}
		node.Note = cmp.Or(l.revokedNote(n.Address), node.Note)
		response.Nodes = append(response.Nodes, node)
	}
	for _, n := range response.Nodes {
		n.KeepsCatalog = l.keeps(n.Name, n.Role == api.RoleCoordinator)
	}
	response.Nodes = l.withNetworkNotes(response.Nodes)
	return response, nil
}

func diskNote(m raftgroup.Member) string {
	if m.DiskTrouble == "" {
		return ""
	}
	return problems.DiskNotePrefix + m.DiskTrouble
}

func removedNote(m raftgroup.Member) string {
	if !m.OnRemovedDisk {
		return ""
	}
	return m.Name + " runs on a data folder that was removed from the cluster; start it with its latest folder, or an empty one"
}

func waitNote(m raftgroup.Member) string {
	if len(m.WaitingFor) == 0 {
		return ""
	}
	return fmt.Sprintf("%s has restarted and waits to hear from %s (for one that will never return, run `longshore recover --gone NAME`)",
		m.Name, strings.Join(m.WaitingFor, " and "))
}

// ChangeNode implements api.AdminServer. Removing a node drains it first.
func (c *coordinator) ChangeNode(ctx context.Context, r *api.ChangeNodeRequest) (*api.ChangeNodeResponse, error) {
	l, err := c.confirmed(ctx)
	if err != nil {
		return nil, err
	}
	r.Token = jobs.TokenOrNew(r.Token)
	if r.Action == api.ChangeNodeRequest_ACTION_MAINTAIN {
		return l.maintain(ctx, r)
	}
	if r.CheckOnly {
		return nil, invalid(errors.New("check_only is only for maintenance"))
	}
	remove := r.Action == api.ChangeNodeRequest_ACTION_REMOVE
	var role string
	if remove {
		if role, r.Name, err = c.identify(r.Name); err != nil {
			return nil, err
		}
	}
	if role == api.RoleCoordinator || role == "" && !l.isNode(r.Name) {
		return once(ctx, l, r, func() (*api.ChangeNodeResponse, error) {
			if !remove {
				return nil, fmt.Errorf("there is no node %q; `longshore nodes` lists them, and a coordinator needs no draining", r.Name)
			}
			return &api.ChangeNodeResponse{}, l.removeCoordinator(ctx, r)
		})
	}
	return l.drain(ctx, r, remove)
}

// removeCoordinator is one try of a removal; see once. The list of coordinators is not part of the catalog, so it
// first commits the token alone. That fails if another try has been refused, and prevents any later refusal.
func (l *leader) removeCoordinator(ctx context.Context, r *api.ChangeNodeRequest) error {
	explain := func(err error) error {
		if err != nil && !errors.Is(err, raftgroup.ErrNotMember) && !errors.Is(err, raftgroup.ErrRefused) {
			return l.notLeader()
		}
		return unknownName(r.Name, err)
	}
	err := l.host.ChangeOnce(r, func() ([]*pb.Command, error) {
		// Founding a catalog with no id changes nothing, so this records only the token.
		return []*pb.Command{{Kind: &pb.Command_Found{}}}, cmp.Or(explain(l.quorum.CheckRemove(ctx, r.Name)), l.checkCatalogCanSpare(r.Name))
	})
	if err != nil {
		return err
	}
	return explain(l.quorum.Remove(ctx, r.Name, r.Token))
}

func unknownName(name string, err error) error {
	if errors.Is(err, raftgroup.ErrNotMember) {
		err = fmt.Errorf("there is no node or coordinator %q; `longshore nodes` lists them", name)
	}
	return refusal(err)
}

func (l *leader) isNode(name string) bool {
	defer l.rlock()()
	return l.view.Node(name) != nil
}

func (l *leader) setNodeState(name string, state pb.NodeRecord_State) error {
	return refusal(l.propose(nodeStateCommand(name, state)))
}

func nodeStateCommand(name string, state pb.NodeRecord_State) *pb.Command {
	return &pb.Command{Kind: &pb.Command_SetNodeState{SetNodeState: &pb.SetNodeState{Name: name, State: state}}}
}

// Recover implements api.AdminServer. Any coordinator can give up on another
// coordinator; only the leader can give up on a node.
func (c *coordinator) Recover(ctx context.Context, r *api.RecoverRequest) (*api.RecoverResponse, error) {
	if len(r.Shards) > 0 || r.AllShards {
		return c.recoverShards(ctx, r)
	}
	role, name, err := c.identify(r.Gone)
	if err != nil {
		return nil, err
	}
	r.Gone = name
	for _, m := range c.quorum.Members(ctx) {
		if m.Name != r.Gone || role == api.RoleNode {
			continue
		}
		if m.Live {
			return nil, api.Errorf(api.Reason_REASON_REFUSED, "%s is live; to retire it, run `longshore node remove %s`", m.Name, m.Name)
		}
		// Nothing is at risk, since the keepers hold every change to the catalog.
		if r.DryRun {
			return &api.RecoverResponse{}, nil
		}
		if err := c.checkMayGiveUp(ctx); err != nil {
			return nil, err
		}
		return &api.RecoverResponse{}, refusal(c.quorum.Gone(r.Gone))
	}
	if !r.DryRun && !c.quorum.Leading() {
		return nil, c.notLeader()
	} else if !r.DryRun {
		if err := c.checkMayGiveUp(ctx); err != nil {
			return nil, err
		}
	}
	catalogRisks := c.giveUpKeeper(ctx, r.Gone, r.DryRun || role == api.RoleCoordinator)
	l, err := c.confirmedByFewNodes(ctx) // the change itself needs the keepers
	if err != nil && r.DryRun && len(catalogRisks) > 0 {
		return &api.RecoverResponse{Risks: append(catalogRisks, fmt.Sprintf("Shards may lose their majority or their last copy with %s. That cannot be checked while the catalog waits.", r.Gone))}, nil
	}
	if err != nil {
		return nil, err
	}
	if err := l.informed(ctx); err != nil {
		return nil, err
	}
	if role == api.RoleCoordinator {
		return nil, unknownName(r.Gone, raftgroup.ErrNotMember)
	}
	risks, err := l.risksWithout(r.Gone)
	if err == nil && !r.DryRun {
		err = l.setNodeState(r.Gone, pb.NodeRecord_GONE)
	}
	return &api.RecoverResponse{Risks: append(risks, catalogRisks...)}, unknownName(r.Gone, err)
}

// risksWithout says what may be lost if a node never returns.
func (l *leader) risksWithout(name string) (risks []string, err error) {
	defer l.rlock()()
	v := l.view
	if v.Node(name) == nil {
		return nil, raftgroup.ErrNotMember
	}
	present := func(node string) bool { return v.Status(node).Live || l.migration.hasArrived(v.Node(node)) }
	if present(name) {
		l.contacts.takeBack(v.Node(name).Disk) // it may have returned since this or an earlier try gave it up
		return nil, fmt.Errorf("%s is live; to retire it, run `longshore node remove %s`", name, name)
	}
	var waiting, frail, doomed, last, lastWhole, onlyLoaded int
	for id := range v.Holding(name).Shards {
		s := v.Shard(id)
		if s.Published && v.UnreadableWithout(s, name) && !v.AllUnreadable(s) {
			lastWhole++
		}
		others := v.Voters(s, name)
		if s.Published && others > 0 && v.OnlyLoadedOn(s, name) {
			onlyLoaded++
		}
		switch {
		case !s.Published || v.Availability(s).Serves():
		case others == 0:
			last++
		case others < 2:
			doomed++
		case slices.ContainsFunc(s.Replicas, func(r *pb.Replica) bool { return r.Node != name && !present(r.Node) }):
			frail++
		default:
			waiting++
		}
	}
	if kept := v.Keeps(name); kept != "" {
		risks = append(risks, name+" keeps data that may be the last copy ("+kept+"), and `longshore status` will stop listing it. Save what you need from its disk first.")
	}
	if onlyLoaded > 0 {
		risks = append(risks, fmt.Sprintf("%s has the only copy of %d shards, whose other replicas have yet to load. "+
			"Their data will be lost unless the restore can still read its backup. If the node's disk can be read, start it instead.", name, onlyLoaded))
	}
	if waiting > 0 {
		risks = append(risks, fmt.Sprintf("%d shards will stop waiting for %s. If another of their disks was rolled back, writes that only it and %s held are lost.", waiting, name, name))
	}
	if frail > 0 {
		risks = append(risks, fmt.Sprintf("%d shards have another node away. Unless it returns with its disk as it was, they lose their majority, or writes that only it and %s held.", frail, name))
	}
	if doomed > 0 {
		risks = append(risks, fmt.Sprintf("%d shards will have lost their majority. Their tables stay unavailable until `longshore recover --shard all` rebuilds them from the copy that is left.", doomed))
	}
	if last > 0 {
		risks = append(risks, fmt.Sprintf("%s has the last copy of %d shards, whose data will be lost. If its disk can be read, start it and run `longshore recover --shard all` instead.", name, last))
	}
	if lastWhole > 0 {
		risks = append(risks, fmt.Sprintf("%d shards have damage in every copy but that of %s. What cannot be read from those will be lost. If its disk can be read, start it instead.", lastWhole, name))
	}
	return risks, nil
}
