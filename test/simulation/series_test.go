package simulation

import (
	"fmt"
	"slices"
	"testing"
)

// In these series no placement of the last job keeps P5 alone, so the balancer must before the job succeeds.
func TestSmallJobsInARowEachEndWithinP5(t *testing.T) {
	for nodes, series := range map[int][]int{51: {25, 9}, 57: {26, 19, 12}} {
		w := newWorld(t, 15, nodes, 3)
		w.tinyShards = true
		for i, shards := range series {
			job := w.submit(fmt.Sprint("job", i), slices.Repeat([]int64{20 << 10}, shards))
			if w.finish(job); job.Shards != int64(shards) || job.TablesDone != job.Tables {
				t.Fatalf("want %d shards restored: %v", shards, job)
			}
			w.checkEven()
		}
	}
}
