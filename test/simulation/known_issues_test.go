package simulation

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/knownbug"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
)

func TestAKeyGroupThatAnEarlierReleaseDividedIsJoined(t *testing.T) {
	w := newWorld(t, 1, 3, 3)
	job := w.submit("a", []int64{8 << 20})
	w.finish(job)
	table, _ := catalog.JobSpan(job).Tables()
	group := keys.Around(keys.Encode(table, []byte("{{g}}a")), keys.Encode(table, []byte("{{g}}z")))
	holders := func() []*pb.Shard { return slices.Collect(w.catalog.ShardsIn(group)) }
	split := &pb.BeginSplit{At: catalog.At(holders()[0]), Key: keys.Encode(table, []byte("{{g}}m")), StoredBytes: 8 << 20, LogicalBytes: 8 << 20}
	w.must(&pb.Command{Kind: &pb.Command_BeginSplit{BeginSplit: split}})
	w.rest()
	var err error
	if count := len(holders()); count != 1 {
		err = fmt.Errorf("the group lies in %d shards", count)
	}
	knownbug.Expect(t, "A key group that the third release divided refuses batches across that edge", "in 2 shards", err)
}

// Only today's delay is excused. The handover's own syncs come on top of it.
func TestLeadersAreToldToLeaveAVerySlowDiskAtOnce(t *testing.T) {
	w := newWorld(t, 1, 6, 3)
	w.finish(w.submit("a", []int64{200 << 20}))
	w.nodes["node-2"].disk.syncDelay = 2 * time.Second
	began := w.now
	w.until("its leaders be told to leave", func() bool { return w.catalog.Holding("node-2").Leaders == 0 })
	var err error
	if took := w.now.Sub(began); took > time.Second {
		err = fmt.Errorf("they were told after %v", took)
	}
	knownbug.Expect(t, "Writes can time out for about 9 s behind a leader whose syncs take 2 s", `after [1-3](\.\d+)?s`, err)
}

func TestATableOpensBeforeTheReplacementOfALateReplicaHasItsData(t *testing.T) {
	w := newWorld(t, 1, 6, 3)
	w.readyCopies, w.slowCopies = 2, true
	job := w.submit("a", []int64{400 << 20})
	var sealed *pb.Shard
	w.until("a hidden shard with a late replica", func() bool {
		for s := range w.catalog.UnpublishedShards(job) {
			if s.State == pb.Shard_SEALED && s.HasLate() {
				sealed = s
			}
		}
		return sealed != nil && w.view.AllSealed(sealed)
	})
	w.stop(w.nodes[sealed.Replicas[slices.IndexFunc(sealed.Replicas, (*pb.Replica).GetLate)].Node])
	w.open(job)
	var err error
	if s := w.catalog.Shard(sealed.Id); len(w.withData(s, w.running(s))) == catalog.Copies {
		err = errors.New("the table opened only with three whole copies")
	}
	knownbug.Expect(t, "A table that loses a late replica before it opens waits for a whole copy", "three whole", err)
}

func TestMostNodesHaveWorkOnceHalfOfAPlansTablesAreWritten(t *testing.T) {
	const nodes, tables = 100, 16_000
	w := newWorld(t, 1, nodes, 3)
	sizes := make([]int64, tables)
	for i := range sizes {
		sizes[i] = int64(256e6 / math.Pow(float64(i+1), 1.3))
	}
	job, commands := w.openUnplanned("a", sizes, &api.RestoreRequest{Id: "a"})
	for ; job.TablesWritten <= tables/2 || commands[0].GetAddTables() == nil; commands = commands[1:] {
		w.must(commands[0])
	}
	if job.ShardsWritten == 0 {
		t.Fatal("no shard is written before the last table")
	}
	var err error
	if idle := slices.DeleteFunc(slices.Clone(w.names), func(node string) bool { return w.catalog.Holding(node).Replicas > 0 }); len(idle) > nodes/2 {
		err = fmt.Errorf("%d of %d nodes have nothing to load", len(idle), nodes)
	}
	knownbug.Expect(t, "With very many small tables, most nodes idle until a restore's plan is written", "nothing to load", err)
	for _, command := range commands {
		w.must(command)
	}
}
