package health

import (
	"bytes"
	"cmp"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
)

// A Standby is the part of a view that follows from the catalog alone. A coordinator keeps one up to date
// while another leads, so that taking over costs no look at any shard.
type Standby struct {
	view *View
	// It has taken in the shards that start before next, or all of them once it is complete.
	next     []byte
	complete bool
}

// NewStandby returns a standby that has taken in no shard yet. The owner must make it the catalog's watcher.
func NewStandby(c *catalog.Catalog) *Standby {
	v := &View{
		Catalog: c, Unplaced: map[uint64]string{}, nodes: map[string]*Status{}, jobs: map[uint64]*Flow{}, index: newIndex(),
		inherited: map[uint64]*api.Traffic{}, touchedUnits: map[uint64]struct{}{}, awaitPlans: map[uint64]map[uint64]struct{}{},
	}
	for _, n := range c.Nodes() {
		v.addNode(n.Name)
	}
	v.zoning = zoning{several: v.severalZones(), sharing: map[uint64]struct{}{}}
	return &Standby{view: v}
}

// Scan takes in up to PieceShards more shards, and reports whether any remain. The catalog may change between two calls.
func (b *Standby) Scan() (more bool) {
	if b.complete {
		return false
	}
	count := 0
	for s := range b.view.ShardsFrom(b.next) {
		if b.has(s) {
			continue // it has grown past next by a merge
		}
		if count++; count > PieceShards {
			b.next = s.Start
			return true
		}
		b.view.ShardChanged(nil, s)
	}
	b.complete = true
	return false
}

func (b *Standby) has(s *pb.Shard) bool { return b.complete || bytes.Compare(s.Start, b.next) < 0 }

// ShardChanged implements catalog.Watcher.
func (b *Standby) ShardChanged(before, after *pb.Shard) {
	if b.has(cmp.Or(before, after)) {
		b.view.ShardChanged(before, after)
	}
}

// NodeChanged implements catalog.Watcher.
func (b *Standby) NodeChanged(name string) { b.view.NodeChanged(name) }

// Lead uses the standby up, and returns the view of a leader that has heard from nobody yet. The owner must pass on the catalog's
// changes to that from now on. absent names the nodes that the last leader could not count on.
func (b *Standby) Lead(now time.Time, absent []string) *View {
	for b.Scan() {
	}
	v := b.view
	v.Now, v.grace, v.judged, v.lag = now, now.Add(reconnect), now, lag{caughtUp: now}
	for _, n := range v.nodes {
		n.since = v.grace
	}
	for _, name := range absent {
		if n := v.Status(name); n != nil {
			n.since, n.wasAbsent = now, true
		}
	}
	for _, f := range v.jobs {
		f.Sealed, f.first.heard = now, now
	}
	for u := range v.Unreported() {
		v.touchedUnits[u.FirstTable] = struct{}{}
	}
	for _, job := range v.Jobs() {
		v.inheritTraffic(job)
		v.lastInherited = max(v.lastInherited, job.Number)
	}
	return v
}

// New returns the view of a leader that has heard from nobody yet, and had no Standby. The owner
// must pass on the catalog's changes to ShardChanged and NodeChanged.
func New(c *catalog.Catalog, now time.Time) *View { return NewStandby(c).Lead(now, nil) }
