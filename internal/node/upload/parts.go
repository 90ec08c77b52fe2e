package upload

import (
	"bytes"
	"context"
	"slices"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/engine"
)

// One core rewrites about 120 MB of pairs a second, and a small backup has fewer pieces than the cluster has cores.
// So a piece that has to be rewritten is divided into parts, which are written on all cores.

const (
	// Parts take unequal times, so there are several for each core, and they take turns. Reading a view gives way to clients.
	partsPerCore = 4
	mostParts    = 64
	// Each part ends in a short file, so it has at least leastPartFiles full ones, and leastPartBytes stored bytes.
	leastPartFiles = 16
	leastPartBytes = 8 << 20
	// Edges are chosen among keys that are this many logical bytes apart.
	edgeSpacing = 1 << 20
	mostEdges   = 1 << 13
)

// partsOf returns spans that cover a piece once, in key order. They divide no key group.
func partsOf(ctx context.Context, view *engine.View, p *pb.Piece, fileSize int64, cores int) (parts []keys.Span) {
	rest := keys.Span{Start: p.Start, End: p.End}
	most := func(bytes int64) int {
		return min(int(bytes/max(leastPartFiles*fileSize, leastPartBytes)), partsPerCore*cores, mostParts)
	}
	rewritten := p.Bytes
	if most(rewritten) > 1 {
		for _, f := range view.UnchangedFiles(ctx, rest) {
			rewritten -= f.Size
		}
	}
	if count := most(rewritten); count > 1 {
		edges := view.Divide(ctx, rest, mostEdges, edgeSpacing)
		for i := 1; i < count && len(edges) > 0; i++ {
			edge := edges[i*len(edges)/count]
			if group := keys.Group(edge[keys.PrefixLen:]); group != nil {
				edge = slices.Clip(edge[:keys.PrefixLen+len(group)])
			}
			if bytes.Compare(edge, rest.Start) > 0 {
				parts, rest.Start = append(parts, keys.Span{Start: rest.Start, End: edge}), edge
			}
		}
	}
	return append(parts, rest)
}
