package simulation

import (
	"fmt"
	"slices"
	"testing"

	"github.com/longshore-db/longshore/internal/catalog"
	"github.com/longshore-db/longshore/internal/pb"
)

// Doubling up in a circle leaves every count as it was, so nothing but the zones shows it.
func TestDoubledUpShardsAreSpreadAgain(t *testing.T) {
	for _, circle := range []int{2, 3} {
		t.Run(fmt.Sprint(circle, " zones"), func(t *testing.T) {
			w := newWorld(t, 11, 6, 3)
			w.finish(w.submit("a", []int64{400 << 20}))
			zone := func(node string) string { return w.nodes[node].record.Zone }
			for i, s := range slices.Collect(w.catalog.ShardsFrom(nil))[:circle] {
				from := s.Replicas[slices.IndexFunc(s.Replicas, func(r *pb.Replica) bool { return zone(r.Node) == fmt.Sprint("zone-", i) })]
				to := w.names[slices.IndexFunc(w.names, func(node string) bool {
					return zone(node) == fmt.Sprint("zone-", (i+1)%circle) && s.ReplicaOn(node, w.nodes[node].record.Disk) == nil
				})]
				w.must(&pb.Command{Kind: &pb.Command_Move{Move: &pb.Move{At: catalog.At(s), Replica: from.Id, To: to}}})
			}
			w.rest()
			for s := range w.catalog.ShardsFrom(nil) {
				zones := map[string]bool{}
				for _, r := range s.Replicas {
					zones[zone(r.Node)] = true
				}
				if len(zones) < catalog.Copies {
					t.Errorf("shard %d is still on %v", s.Id, s.Replicas)
				}
			}
			w.checkEven()
		})
	}
}
