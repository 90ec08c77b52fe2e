package restore

import (
	"bytes"
	"slices"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
)

// Routes says where a patch is to be written, which is nowhere for a table that writes refuses. The spans are in order of their starts, and each lies in one table.
func Routes(v *health.View, writes func(*pb.TableRecord) bool, spans []*pb.KeySpan) *pb.ApplyRequest {
	answer, positions := new(pb.ApplyRequest), map[string]uint32{}
	var covered []byte // the end of the last route
	for _, asked := range spans {
		if bytes.Compare(asked.End, covered) <= 0 {
			continue
		}
		id, _ := keys.Decode(asked.Start)
		table := keys.TableSpan(id)
		if !writes(v.Table(id)) {
			answer.Routes, covered = append(answer.Routes, &pb.PatchRoute{Start: table.Start, End: table.End}), table.End
			continue
		}
		for s := range v.ShardsIn(keys.Span{Start: slices.MaxFunc([][]byte{asked.Start, covered}, bytes.Compare), End: asked.End}) {
			span := table.Intersect(s.Span())
			route := &pb.PatchRoute{Start: span.Start, End: span.End}
			for _, node := range likelyLeaders(v, s) {
				if _, listed := positions[node]; !listed {
					positions[node], answer.Addresses = uint32(len(answer.Addresses)), append(answer.Addresses, v.Node(node).Address)
				}
				route.Members = append(route.Members, positions[node])
			}
			answer.Routes, covered = append(answer.Routes, route), span.End
		}
	}
	return answer
}

// likelyLeaders returns the nodes of a shard's members, the likeliest leader first. It leaves out those that are away, unless all are.
func likelyLeaders(v *health.View, s *pb.Shard) (nodes []string) {
	first, _ := v.Leader(s)
	if first == nil {
		first = s.Member(s.Leader)
	}
	for _, r := range slices.Concat([]*pb.Replica{first}, s.Members()) {
		if v.Away(r.Node) == 0 && !slices.Contains(nodes, r.Node) {
			nodes = append(nodes, r.Node)
		}
	}
	if nodes == nil {
		return []string{first.Node}
	}
	return nodes
}
