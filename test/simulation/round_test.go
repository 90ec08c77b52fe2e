package simulation

import (
	"slices"
	"testing"

	"github.com/longshore-db/longshore/internal/coordinator/balance"
	"github.com/longshore-db/longshore/internal/coordinator/restore"
)

// BenchmarkThousandNodes times what the leader does again and again, under its lock, while 1,000
// nodes in three zones load about 100 replicas each.
func BenchmarkThousandNodes(b *testing.B) {
	const nodes, shards, size = 1000, 33_000, 256 << 10
	speeds := []struct {
		name string
		of   func(node int64) int64 // bytes a step
	}{
		{"unequal", func(node int64) int64 { return size + node*size/nodes }},
		{"one slow zone", func(node int64) int64 { return size * min(1+20*(node%3), 20) }},
	}
	for _, speed := range speeds {
		w := newWorld(b, 16, nodes, 3)
		for i, name := range w.names {
			w.nodes[name].speed = speed.of(int64(i))
		}
		w.tinyShards = true
		job := w.submit("a", slices.Repeat([]int64{size}, shards))
		for range 7 {
			w.hear()
		}
		b.Run(speed.name+"/steal", func(b *testing.B) {
			var round *balance.Round
			for b.Loop() {
				round = balance.NewRound(w.view)
				restore.Steal(round)
			}
			b.ReportMetric(float64(len(round.Commands)), "moves")
		})
		b.Run(speed.name+"/progress", func(b *testing.B) {
			for b.Loop() {
				w.progress(job)
			}
		})
	}
}
