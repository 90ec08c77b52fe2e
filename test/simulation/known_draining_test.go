package simulation

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/longshore-db/longshore/internal/base/knownbug"
	"github.com/longshore-db/longshore/internal/coordinator/balance"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
)

func TestARestoreEndsBalancedWhileHalfOfTheNodesDrain(t *testing.T) {
	w := newWorld(t, 1, 3, 3)
	w.finish(w.submit("old", []int64{400 << 20}))
	w.slowCopies = true
	for _, name := range slices.Clone(w.names) {
		w.addNode(w.catalog.Node(name).Zone)
		w.drain(name)
	}
	job := w.submit("new", []int64{2 << 20})
	if w.finish(job); job.State != pb.JobRecord_SUCCEEDED {
		t.Fatalf("the job ended as %v", job)
	}
	counts := map[string]int{}
	for s := range w.catalog.ShardsFrom(nil) {
		for _, r := range s.Replicas {
			counts[r.Node]++
		}
	}
	most := balance.Most(float64(catalog.Copies*w.catalog.ShardCount())/float64(len(counts)), balance.MaxSkew)
	var err error
	if slices.Max(slices.Collect(maps.Values(counts))) > most {
		err = fmt.Errorf("the nodes hold %v, and the bound is %d", counts, most)
	}
	knownbug.Expect(t, "A restore can succeed past the balance bound while nodes drain", "the bound is", err)
}
