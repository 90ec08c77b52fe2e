package coordinator

import (
	"math"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/coordinator/health"
)

// busiestListed is how many shards, and how many tables, a status lists.
const busiestListed = 20

// busiest describes the shards and tables that clients use most. The caller holds the lock.
func (l *leader) busiest() (shards []*api.Shard, tables []*api.BusyTable) {
	for _, id := range l.view.BusiestShards() {
		if s := l.view.Shard(id); s != nil && len(shards) < busiestListed {
			shards = append(shards, l.describeShard(s))
		}
	}
	ids, rates := l.view.BusiestTables()
	for _, id := range ids[:min(len(ids), busiestListed)] {
		table := &api.BusyTable{Name: l.view.Table(id).Name, Id: id}
		table.RequestsPerSecond, table.BytesPerSecond = rounded(rates[id])
		tables = append(tables, table)
	}
	return shards, tables
}

func rounded(r health.Rates) (requests, bytes int64) {
	return int64(math.Round(r.Requests)), int64(math.Round(r.Bytes))
}
