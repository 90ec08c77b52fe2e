package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
)

// recoverShards rebuilds lost shards from their last copies. Its answer lists those that do not
// serve yet, and the caller repeats the call until there are none.
func (c *coordinator) recoverShards(ctx context.Context, r *api.RecoverRequest) (*api.RecoverResponse, error) {
	l, err := c.confirmed(ctx)
	if err != nil {
		return nil, err
	}
	if err := l.informed(ctx); err != nil {
		return nil, err
	}
	// A node that has just joined has yet to report its copies. If it takes longer, the plan names it.
	limited, cancel := context.WithTimeout(ctx, silence)
	defer cancel()
	for {
		reported, waivers := l.lastCopiesReported()
		for _, entry := range entries(waivers) {
			if err := l.propose(entry...); err != nil {
				return nil, refusal(err)
			}
		}
		if reported || !parallel.Sleep(limited, 100*time.Millisecond) {
			break
		}
	}
	response, commands, err := func() (*api.RecoverResponse, []*pb.Command, error) {
		defer l.lockClassified()()
		return planSalvage(l.view, r)
	}()
	if l.ctx.Err() != nil {
		return nil, errDeposed
	}
	if err != nil || r.DryRun {
		return response, refusal(err)
	}
	for _, entry := range entries(commands) {
		if err := l.propose(entry...); err != nil {
			return nil, refusal(err)
		}
	}
	response.Shards = append(response.Shards, l.newParts(commands)...)
	return response, nil
}

// lastCopiesReported reports whether every live node that has a lost shard's last copy has mentioned it, and every other has said what it keeps.
// It also returns the waivers that make members say how late their copies are, where that is needed.
func (l *leader) lastCopiesReported() (reported bool, waivers []*pb.Command) {
	defer l.lockClassified()()
	v, lost := l.view, l.view.LostShards()
	reported = len(lost) == 0 || !slices.ContainsFunc(unheardNodes(v), func(node string) bool { return v.Status(node).Live })
	for _, s := range lost {
		if _, err := survivorOf(v, s.Id); api.ReasonOf(err) != api.Reason_REASON_UNAVAILABLE {
			continue
		}
		if reported = false; !s.Lost && v.AwaitsComparison(s) {
			waivers = append(waivers, v.ReviewWaiver(s))
		}
	}
	return reported, waivers
}

// unheardNodes returns the nodes that may keep copies of which the leader does not know.
func unheardNodes(v *health.View) (nodes []string) {
	for _, n := range v.Nodes() {
		if n.State != pb.NodeRecord_GONE && !v.HasToldKept(n.Name) {
			nodes = append(nodes, n.Name)
		}
	}
	return nodes
}

func planSalvage(v *health.View, r *api.RecoverRequest) (response *api.RecoverResponse, commands []*pb.Command, err error) {
	response = &api.RecoverResponse{}
	ids := slices.Clone(r.Shards)
	if r.AllShards {
		for _, s := range v.LostShards() {
			if s.Published && !v.Absorbing(s) {
				ids = append(ids, s.Id)
			}
		}
	}
	together, unheard := sharingCopies(v), unheardNodes(v)
	for _, id := range ids {
		ids = append(ids, together[id]...)
	}
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		s := v.Shard(id)
		if !r.DryRun && (s == nil || !v.Lost(s)) { // an earlier call has done its work
			if s != nil && !v.Availability(s).Serves() {
				response.Shards = append(response.Shards, id)
			}
			continue
		}
		if s != nil && s.Published && v.Lost(s) && v.Reloading(s) {
			response.Shards = append(response.Shards, id)
			response.Risks = append(response.Risks, fmt.Sprintf("Shard %d goes on from the backup and the log of its last replica, "+
				"once job %s has loaded that. Writes that only the lost replicas had received are lost.", id, v.Job(s.Job).Id))
			continue
		}
		if parts := liveParts(v, s); parts != nil {
			response.Shards = append(response.Shards, id)
			response.Risks = append(response.Risks, fmt.Sprintf("Shard %d goes on from earlier copies of its parts, on %s. All writes since those are lost.%s",
				id, units.Some(health.NodesOf(parts)), unheardRisk(unheard)))
			commands = append(commands, salvageInParts(s, parts))
			continue
		}
		last, err := survivorOf(v, id)
		if err == nil {
			err = checkHalves(v, id, together[id])
		}
		if err != nil && !r.AllShards {
			return nil, nil, err
		} else if err != nil {
			response.ShardsLeft = append(response.ShardsLeft, id)
			response.Risks = append(response.Risks, "Left as it is: "+err.Error()+".")
			continue
		}
		response.Shards = append(response.Shards, id)
		response.Risks = append(response.Risks, salvageRisk(v, s, last, unheard))
		if last.Id == 0 {
			commands = append(commands, &pb.Command{Kind: &pb.Command_Salvage{Salvage: &pb.Salvage{At: catalog.At(s), Node: last.Node, Fence: true}}})
		} else if s.Survivor.GetReplica() != last.Id || s.Survivor.Incarnation != v.Node(last.Node).Incarnation || len(s.Leaving) > 0 {
			commands = append(commands, &pb.Command{Kind: &pb.Command_Salvage{Salvage: &pb.Salvage{At: catalog.At(s), Replica: last.Id, Fence: true}}})
		}
	}
	if r.AllShards && len(ids) == 0 {
		err = errors.New("no shard has lost its majority; for a node that will never return, first run `longshore recover --gone NAME`")
	}
	return response, commands, err
}

// sharingCopies returns, by shard, the lost shards whose last copies are in one replica with its own, as that has
// missed the splits between them. They can only be recovered together.
func sharingCopies(v *health.View) map[uint64][]uint64 {
	held := map[uint64][]uint64{} // by the shard whose replica has their keys
	for _, s := range v.LostShards() {
		if last := v.LastCopy(s); last != nil {
			holder := cmp.Or(v.Report(s, last).GetParent(), s.Id)
			held[holder] = append(held[holder], s.Id)
		}
	}
	together := maps.Clone(held)
	for _, ids := range held {
		for _, id := range ids {
			together[id] = ids
		}
	}
	return together
}

// checkHalves fails if one of the shards that must be recovered together with the given one cannot be.
func checkHalves(v *health.View, id uint64, halves []uint64) error {
	for _, half := range halves {
		if _, err := survivorOf(v, half); err != nil {
			return fmt.Errorf("shard %d can only be recovered together with shard %d: %w", id, half, err)
		}
	}
	return nil
}

// survivorOf returns the replica that a shard can be rebuilt from, or why there is none.
// It has no id if it is yet to be made, from a copy that its node has kept.
func survivorOf(v *health.View, id uint64) (*pb.Replica, error) {
	s := v.Shard(id)
	switch {
	case s == nil:
		return nil, fmt.Errorf("there is no shard %d; `longshore shards` lists them", id)
	case !v.Lost(s):
		return nil, fmt.Errorf("shard %d has not lost its majority; start any of its nodes that are away, or first give them up with `longshore recover --gone NAME`", id)
	case v.Absorbing(s):
		return nil, fmt.Errorf("shard %d is being merged into shard %d; recover that one", id, s.Freeze.Left)
	}
	last := v.LastCopy(s)
	if node := v.KeptCopy(s); node != "" {
		last = &pb.Replica{Node: node}
	}
	if !s.Published || last == nil || !v.Status(last.Node).Live || last.Id != 0 && v.SurvivorIsHeldUp(s) {
		return nil, fmt.Errorf("shard %d %s", id, v.Note(s))
	}
	if last.Id != 0 && (v.Report(s, last) == nil || v.AwaitsComparison(s)) {
		return nil, api.Errorf(api.Reason_REASON_UNAVAILABLE, "unavailable: %s has not yet reported on shard %d", last.Node, id)
	}
	if v.Parts(s) != nil { // on nodes that are away
		return nil, fmt.Errorf("shard %d %s", id, v.Note(s))
	}
	return last, nil
}

func salvageRisk(v *health.View, s *pb.Shard, last *pb.Replica, unheard []string) string {
	risk := fmt.Sprintf("Shard %d goes on from its copy on %s. Writes that only the lost replicas had received are lost.", s.Id, last.Node)
	if last.Id == 0 {
		risk = fmt.Sprintf("Shard %d goes on from an earlier copy that %s has kept. All writes since the shard left that node are lost.", s.Id, last.Node)
	} else if v.Report(s, last).GetDataless() {
		risk += " That includes all that it missed while its disk was full, although it has later ones."
	} else if v.Unreadable(s, last) {
		risk += " That copy is damaged: what can be read of it will be served, but it cannot be copied."
	}
	for _, job := range v.PromotedWithout(last.Node, s.Span()) {
		risk += fmt.Sprintf(" That node was behind when job %s opened point %s, so its copy may be older than the point, with values and deleted keys "+
			"that this cluster never served. Afterwards `longshore diff` shows what differs from the point, and `restore --replace` returns to it.", job.Id, job.Point)
	}
	return risk + unheardRisk(unheard)
}

func unheardRisk(unheard []string) string {
	if len(unheard) == 0 {
		return ""
	}
	return fmt.Sprintf(" Nodes that are away or still starting may keep a later copy: %s.", units.Some(unheard))
}

// liveParts returns the parts in which s, which may be nil, can be recovered now; or nil.
func liveParts(v *health.View, s *pb.Shard) []health.Part {
	if s == nil || !v.Lost(s) || v.AwaitsComparison(s) {
		return nil
	}
	parts := v.Parts(s)
	if slices.ContainsFunc(parts, func(p health.Part) bool { return !v.Status(p.From.Node).Live }) {
		return nil
	}
	return parts
}

func salvageInParts(s *pb.Shard, parts []health.Part) *pb.Command {
	first := parts[0]
	salvage := &pb.Salvage{At: catalog.At(s), Replica: first.From.Id, Fence: true, End: first.Span.End}
	if first.From.Id == 0 {
		salvage.Node = first.From.Node
	}
	for _, part := range parts[1:] {
		salvage.Rest = append(salvage.Rest, &pb.KeptPart{Keys: pb.SpanOf(part.Span), Node: part.From.Node})
	}
	return &pb.Command{Kind: &pb.Command_Salvage{Salvage: salvage}}
}

// newParts returns the shards that commands have made of the later parts of others.
func (l *leader) newParts(commands []*pb.Command) (ids []uint64) {
	defer l.rlock()()
	for _, command := range commands {
		for _, part := range command.GetSalvage().GetRest() {
			for s := range l.catalog.ShardsIn(part.Keys.Span()) {
				ids = append(ids, s.Id)
			}
		}
	}
	return ids
}
