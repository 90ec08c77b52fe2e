package node

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/node/meter"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/engine"
	"github.com/longshore-db/longshore/internal/transport/scanpage"
)

// This file tells the coordinator which shards are busy, and where each could be split to divide its load.

const (
	// leastLoadToSplit is the load below which no shard is worth a search for an edge.
	leastLoadToSplit = 100
	// A search reads a few MiB, so its outcome stands for edgeAge.
	edgeAge = 10 * time.Second
)

// An edgeSearch is the outcome of a search for a key that divides a shard's load.
type edgeSearch struct {
	end   []byte // of the shard
	key   []byte // nil if each would leave a part that is small
	ended time.Time
}

// served counts a request, if it has succeeded. It returns err.
func (t target) served(use meter.Use, err error) error {
	if err == nil {
		use.Key = t.key
		t.replica.n.meter.Note(time.Now(), t.replica.shard, t.replica.state.Load().Span.End, use)
	}
	return err
}

// useOfWrites describes a request that writes.
func useOfWrites(writes ...keys.Write) meter.Use {
	use := meter.Use{Keys: len(writes), Write: true}
	for _, w := range writes {
		use.Bytes += len(w.Key) + len(w.Value)
	}
	return use
}

// useOfScan describes a page of a scan, which may be nil. Only a scan with a low limit is no bulk request.
func useOfScan(request *api.ScanRequest, page *api.ScanResponse) meter.Use {
	const few = 1000
	return meter.Use{Keys: 1, Bytes: scanpage.Size(page), Bulk: request.Limit == 0 || request.Limit > few}
}

// useOfLookups describes a multi-get.
func useOfLookups(results []*api.Lookup) meter.Use {
	use := meter.Use{Keys: len(results)}
	for _, result := range results {
		use.Bytes += len(result.Value)
	}
	return use
}

// loadEdge returns a key at which a busy shard could be split, or nil. It starts a search if one is due.
func (n *node) loadEdge(load *pb.ShardLoad, edges meter.Edges) []byte {
	r := n.holderOf(load.Shard)
	if r == nil || len(edges) == 0 || load.Rates.Load < leastLoadToSplit || r.sizes.tooSmallToSplit() {
		return nil
	}
	if last := r.edge.Load(); last != nil && bytes.Equal(last.end, load.End) && time.Since(last.ended) < edgeAge {
		return last.key
	}
	select {
	case n.scales.edges <- struct{}{}:
		n.tasks.Go(func() {
			defer func() { <-n.scales.edges }()
			key, err := r.fairEdge(edges)
			n.log.Debug("looked for where to split a busy shard", "shard", r.shard, "found", key != nil, "error", err)
			r.edge.Store(&edgeSearch{load.End, key, time.Now()})
		})
	default:
	}
	return nil
}

// fairEdge returns the key nearest the middle of edges that leaves no part small, or nil.
func (r *replica) fairEdge(edges meter.Edges) ([]byte, error) {
	view, err := r.view()
	if err != nil {
		return nil, err
	}
	defer view.Close()
	for len(edges) > 0 {
		edge := edges[len(edges)/2]
		left, leftErr := r.isSmall(view, keys.Span{Start: view.Span().Start, End: edge})
		right, rightErr := r.isSmall(view, keys.Span{Start: edge, End: view.Span().End})
		if err := cmp.Or(leftErr, rightErr); err != nil || left && right {
			return nil, err
		}
		if !left && !right {
			return edge, nil
		}
		edges = slices.DeleteFunc(edges, func(key []byte) bool {
			order := bytes.Compare(key, edge)
			return order == 0 || order < 0 == left
		})
	}
	return nil, nil
}

var errFarEnough = errors.New("enough has been read")

// isSmall reports whether a shard with a span would be merged. It reads little more of the span than it must.
func (r *replica) isSmall(view *engine.View, span keys.Span) (bool, error) {
	for limit := 2 * leastHalf; ; limit *= 4 {
		part, read := span, 0
		err := view.Each(r.n.ctx, span, func(key, value []byte) error {
			if read >= limit {
				part.End = bytes.Clone(key)
				return errFarEnough
			}
			read += len(key) + len(value)
			return nil
		})
		whole := !errors.Is(err, errFarEnough)
		if whole && err != nil {
			return false, err
		}
		size, err := view.Measure(r.n.ctx, part)
		if small := min(size.Stored, size.Logical) < leastHalf; err != nil || whole || !small {
			return small, err
		}
	}
}
