package upload

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/engine"
)

// A standing backup stores only the keys that have changed since its last point. A replica can tell which those are if it has
// a baseline under that point's cut: the shard's pairs as the point has them, and the keys that have been written since. It has one if:
//
//  1. it was pinned by that cut, or
//  2. that cut left the shard out, and it had one under the cut of that point's parent.
//
// Every node hears of all the shards in a cut, so a replica that has missed its shard's pin loses its baseline, whatever it
// knows of its own state. A node that has missed a cut has no baseline under it. Either way another replica stands in, or the
// shard is compared.

// baselines are those under one cut. A shard that cuts leave out shares its baseline with the earlier ones.
type baselines struct {
	revision uint64 // of a catalog that listed the cut
	byShard  map[uint64]*engine.Baseline
	// favoured has the shards whose next slices the node expects to store, and stop ends its reading ahead for those.
	favoured map[uint64]bool
	stop     context.CancelFunc
}

// baseline returns a shard's baseline under a cut, or nil. The caller holds the lock.
func (s *Server) baseline(cut, shard uint64) *engine.Baseline {
	if under := s.baselines[cut]; under != nil {
		return under.byShard[shard]
	}
	return nil
}

// Baseline is baseline for other packages.
func (s *Server) Baseline(cut, shard uint64) *engine.Baseline {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.baseline(cut, shard)
}

// track begins the baselines under a cut, with those of the shards that it leaves out. The caller holds the lock.
func (s *Server) track(request *pb.CutRequest) {
	cut, shard := make([]uint64, len(request.Tracking.ShardGaps)), uint64(0)
	for i, gap := range request.Tracking.ShardGaps {
		shard += gap
		cut[i] = shard
	}
	next := &baselines{revision: request.Revision, byShard: map[uint64]*engine.Baseline{}, favoured: map[uint64]bool{}}
	ctx, stop := context.WithCancel(s.running)
	next.stop = stop
	s.readers.Go(func() { s.readAhead(ctx, next) })
	var carried []*engine.Baseline
	if parent := s.baselines[request.Tracking.Parent]; parent != nil {
		for shard, b := range parent.byShard {
			if _, found := slices.BinarySearch(cut, shard); !found && b.Known() {
				if next.byShard[shard], carried = b, append(carried, b); parent.favoured[shard] {
					next.favoured[shard] = true
				}
			}
		}
	}
	if s.baselines[request.Cut] = next; s.renewing.CompareAndSwap(false, true) {
		s.ending.Go(func() {
			defer s.renewing.Store(false)
			for _, b := range carried {
				b.Renew()
			}
		})
	}
}

// readAhead reads the written keys' old values as they come, until ctx ends. That takes a tenth of a busy node's disk, and far longer beside clients
// than a point may. So a point, whenever it is asked for, finds only the last second's left.
func (s *Server) readAhead(ctx context.Context, under *baselines) {
	const rest, readAheadAtOnce = time.Second, 2
	for parallel.Sleep(ctx, rest) {
		var favoured []*engine.Baseline
		s.mu.Lock()
		for shard := range under.favoured {
			if b := under.byShard[shard]; b != nil {
				favoured = append(favoured, b)
			}
		}
		s.mu.Unlock()
		var reading sync.WaitGroup
		for some := range slices.Chunk(favoured, len(favoured)/readAheadAtOnce+1) {
			reading.Go(func() {
				for _, b := range some {
					b.ReadAhead(ctx)
				}
			})
		}
		reading.Wait()
	}
}

// noteBaseline takes the view that a cut has of a shard. The caller holds the lock.
func (s *Server) noteBaseline(cut, shard uint64, view *engine.View) {
	if under := s.baselines[cut]; under == nil {
		view.StopTracking()
	} else if b := view.Baseline(); b != nil {
		under.byShard[shard] = b
	}
}

// KeepBaselines is [Server.Keep] for baselines.
func (s *Server) KeepBaselines(revision uint64, needed []uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var unused []*engine.Baseline
	for cut, under := range s.baselines {
		if under.revision > revision || slices.Contains(needed, cut) {
			continue
		}
		delete(s.baselines, cut)
		under.stop()
		for shard, b := range under.byShard {
			shared := false
			for other := range s.baselines {
				shared = shared || s.baseline(other, shard) == b
			}
			if !shared {
				unused = append(unused, b)
			}
		}
	}
	if len(unused) > 0 {
		s.ending.Go(func() {
			for _, b := range unused {
				b.Close()
			}
		})
	}
}
