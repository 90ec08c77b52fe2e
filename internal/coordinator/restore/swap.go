package restore

import (
	"fmt"
	"maps"
	"slices"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
)

// swapTables is about how many tables begin their swaps in one command. Clients of all of them wait while it is applied.
const swapTables = 2048

// swap returns the commands that begin to swap in the groups of these units. A swap stops its old tables until all their
// shards have committed a fence, so it begins only when they can do that at once. A lost shard is not waited for.
// The new tables' shards must serve too.
func swap(v *health.View, units []*pb.Unreported) []*pb.Command {
	w := &swapping{View: v, ready: map[uint64]bool{}}
	blockers := map[uint64][]uint64{}
	for _, u := range units {
		known := v.SwapBlockers[u.FirstTable]
		switch {
		case len(known) > 0 && !slices.ContainsFunc(known, w.isReady):
			blockers[u.FirstTable] = known
		case w.tables < swapTables && !v.Job(u.Job).Held:
			blockers[u.FirstTable] = w.begin(u)
		}
	}
	if v.SwapBlockers = blockers; len(w.groups) > 0 {
		w.commands = append(w.commands, &pb.Command{Kind: &pb.Command_BeginSwaps{BeginSwaps: &pb.BeginSwaps{Groups: w.groups}}})
	}
	return w.commands
}

// swapping gathers the swaps that one decision begins.
type swapping struct {
	*health.View
	ready    map[uint64]bool // by shard: see isReady
	groups   []*pb.GroupSpan
	tables   int
	commands []*pb.Command
}

// isReady reports whether a shard is in no swap's way. For a lost one, it orders what makes it so.
func (w *swapping) isReady(id uint64) bool {
	ready, known := w.ready[id]
	if !known {
		s := w.Shard(id)
		ready = s == nil || canFence(w.View, s)
		if w.ready[id] = ready; !ready {
			if review := w.ReviewWaiver(s); review != nil {
				w.commands = append(w.commands, review)
			}
		}
	}
	return ready
}

// begin adds those of a unit's groups that can be swapped now. If shards hold up every one, it returns those shards.
func (w *swapping) begin(u *pb.Unreported) []uint64 {
	blockers, allBlocked := map[uint64]struct{}{}, true
	for group := range w.AwaitingSwap(u) {
		if w.tables >= swapTables {
			return nil
		}
		waits := slices.DeleteFunc(oldShards(w.View, group), func(s *pb.Shard) bool { return w.isReady(s.Id) })
		for _, s := range waits {
			blockers[s.Id] = struct{}{}
		}
		if len(waits) > 0 {
			continue
		}
		allBlocked = false
		ids := &pb.GroupSpan{FirstTable: group[0].Id, Tables: group[len(group)-1].Id + 1 - group[0].Id}
		if w.CheckSwap(group) == nil && notServing(w.View, keys.TablesSpan(ids.FirstTable, ids.Tables)) == nil {
			w.groups, w.tables = append(w.groups, ids), w.tables+len(group)
		}
	}
	if !allBlocked {
		return nil
	}
	return slices.Sorted(maps.Keys(blockers))
}

// notServing returns a shard in span that does not serve, or nil.
func notServing(v *health.View, span keys.Span) *pb.Shard {
	for s := range v.ShardsIn(span) {
		if !v.Availability(s).Serves() {
			return s
		}
	}
	return nil
}

// oldShards returns the shards of the tables that a group replaces. One may come more than once.
func oldShards(v *health.View, group []*pb.TableRecord) (shards []*pb.Shard) {
	for _, t := range group {
		if old := v.Replaced(t); old != nil {
			shards = slices.AppendSeq(shards, v.ShardsIn(keys.TableSpan(old.Id)))
		}
	}
	return shards
}

// canFence reports whether a fence in s would count soon. It must not share an order with earlier fences: clients
// may be waiting for those, and tombstones take time to carry out.
func canFence(v *health.View, s *pb.Shard) bool {
	if s.Lost {
		return v.Waived(s)
	}
	return len(s.Fences) == 0 && !s.Reshaping() && v.Availability(s).Serves() && !v.LacksRoomForOrders(s)
}

// swapObstacle says what keeps a group of a unit from being swapped in, or is empty.
func swapObstacle(v *health.View, u *pb.Unreported) string {
	if s := notServing(v, catalog.UnreportedSpan(u)); s != nil {
		return fmt.Sprintf("shard %d: %s", s.Id, note(v, s))
	}
	for t := range v.TablesIn(catalog.UnreportedSpan(u)) {
		for _, s := range oldShards(v, []*pb.TableRecord{t}) {
			if !canFence(v, s) {
				return fmt.Sprintf("shard %d must stop serving the old table %q: %s", s.Id, t.Name, note(v, s))
			}
		}
	}
	return ""
}
