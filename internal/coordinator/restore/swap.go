package restore

import (
	"fmt"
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
func swap(v *health.View, units []*pb.Unreported) (commands []*pb.Command) {
	begin, tables := &pb.BeginSwaps{}, 0
	ready := map[uint64]bool{} // by shard
	for _, u := range units {
		for group := range v.AwaitingSwap(u) {
			if tables >= swapTables {
				break
			}
			fenceable := true
			for _, s := range oldShards(v, group) {
				if _, seen := ready[s.Id]; !seen {
					if ready[s.Id] = canFence(v, s); s.Published && v.Lost(s) && !s.Lost {
						commands = append(commands, &pb.Command{Kind: &pb.Command_Waive{Waive: catalog.At(s)}})
					}
				}
				fenceable = fenceable && ready[s.Id]
			}
			if fenceable && v.CheckSwap(group) == nil {
				first, last := group[0].Id, group[len(group)-1].Id
				begin.Groups = append(begin.Groups, &pb.GroupSpan{FirstTable: first, Tables: last + 1 - first})
				tables += len(group)
			}
		}
	}
	if tables > 0 {
		commands = append(commands, &pb.Command{Kind: &pb.Command_BeginSwaps{BeginSwaps: begin}})
	}
	return commands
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

// canFence reports whether a fence in s would count soon. A new one must not outdate an order that clients wait for.
func canFence(v *health.View, s *pb.Shard) bool {
	awaited := slices.ContainsFunc(s.Fences, func(f *pb.Fence) bool { return !f.Waived })
	return s.Lost || !awaited && v.Serves(s) && !v.LacksRoomForOrders(s)
}

// swapObstacle says what keeps a group of a unit from being swapped in, or is empty.
func swapObstacle(v *health.View, u *pb.Unreported) string {
	for t := range v.TablesIn(catalog.UnreportedSpan(u)) {
		for _, s := range oldShards(v, []*pb.TableRecord{t}) {
			if !canFence(v, s) {
				return fmt.Sprintf("shard %d must stop serving the old table %q: %s", s.Id, t.Name, note(v, s))
			}
		}
	}
	return ""
}
