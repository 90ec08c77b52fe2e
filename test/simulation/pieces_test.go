package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/restore"
	"github.com/longshore-db/longshore/internal/pb"
)

func controlJob(action api.ControlJobRequest_Action) *pb.Command {
	return &pb.Command{Kind: &pb.Command_ControlJob{ControlJob: &pb.ControlJob{Job: 1, Action: action, InPieces: true}}}
}

// loadingCluster returns a cluster whose job has opened some of its tables, and has more than a few pieces left.
func loadingCluster(t *testing.T) *instantCluster {
	slowtest.SkipIfShort(t)
	t.Parallel()
	c := newInstantCluster(t, 9, 10_000)
	c.elect()
	c.connect(c.Nodes())
	for c.Job(1).TablesDone == 0 {
		c.step()
	}
	return c
}

func (c *instantCluster) commit(command *pb.Command) error {
	return c.Apply(c.Revision()+1, &pb.Batch{UnixMs: c.now.UnixMilli(), Commands: []*pb.Command{command}})[0]
}

// Nodes go on reporting between the pieces, and the leader changes.
func TestALargeJobIsCancelledInPieces(t *testing.T) {
	c := loadingCluster(t)
	job, pieces := c.Job(1), 0
	done := job.TablesDone
	for next := []*pb.Command{controlJob(api.ControlJobRequest_ACTION_CANCEL)}; len(next) > 0; next = restore.Cancel(c.view) {
		if err := c.commit(next[0]); err != nil {
			t.Fatal(err)
		}
		if c.commit(controlJob(api.ControlJobRequest_ACTION_RESUME)) == nil {
			t.Fatal("the job was resumed without some of its shards")
		}
		if pieces++; pieces == 2 {
			c.elect()
			c.connect(c.Nodes())
		}
		c.step()
	}
	if pieces < 3 || job.State != pb.JobRecord_CANCELLED || job.TablesDone != done || job.TablesFailed > 0 {
		t.Errorf("after %d pieces, with %d tables open before: %v", pieces, done, job)
	}
	if int64(c.TableCount()) != done || int64(c.ShardCount()) != 2*done || job.ShardsSealed != 2*done {
		t.Errorf("%d tables and %d shards are left of %d open tables", c.TableCount(), c.ShardCount(), done)
	}
}

func TestALargeJobIsRankedInPieces(t *testing.T) {
	c := loadingCluster(t)
	job := c.Job(1)
	commands, err := restore.First(c.Layout(), proto.CloneOf(job), []string{"*[0-7]"})
	if err != nil || len(commands) < 3 {
		t.Fatalf("%d commands: %v", len(commands), err)
	}
	for _, command := range commands {
		if len(restore.Ranks(job)) > 0 {
			t.Fatal("the job shows a priority that some shards lack")
		}
		if err := c.commit(command); err != nil {
			t.Fatal(err)
		}
	}
	for _, s := range restore.LoadingShards(c.Catalog, job) {
		if name := c.Table(s.UnitID()).Name; s.LoadOrder().Wanted() == strings.ContainsAny(name[len(name)-1:], "89") || len(restore.Ranks(job)) != 1 {
			t.Fatalf("a shard of %s has the place %v, under %v", name, s.LoadOrder(), restore.Ranks(job))
		}
	}
}

// both passes a catalog's changes on to two watchers.
type both [2]catalog.Watcher

func (b both) ShardChanged(before, after *pb.Shard) {
	b[0].ShardChanged(before, after)
	b[1].ShardChanged(before, after)
}

func (b both) NodeChanged(name string) {
	b[0].NodeChanged(name)
	b[1].NodeChanged(name)
}

// Shards are sealed and moved, on both sides of the standby's place, while it takes them in.
func TestAStandbyEndsAsAViewThatIsMadeAtOnce(t *testing.T) {
	c := loadingCluster(t)
	standby := health.NewStandby(c.Catalog)
	c.Watch(both{c, standby})
	for c.stop(c.Nodes()[:1]); standby.Scan(); {
		c.pass(3 * time.Second)
	}
	c.pass(time.Second)
	got, want := standby.Lead(c.now, nil), health.New(c.Catalog, c.now)
	totals := func(f health.Flow) [5]int64 {
		return [5]int64{int64(f.Loading), f.Left, f.Fetched, f.FilesLeft, f.StoreLeft}
	}
	if totals(got.Flow(1)) != totals(want.Flow(1)) || want.Flow(1).Loading == 0 || c.Job(1).Moved == 0 {
		t.Errorf("after %d moves the totals are %v, not %v", c.Job(1).Moved, totals(got.Flow(1)), totals(want.Flow(1)))
	}
	for _, n := range c.Nodes() {
		queue := slices.Collect(got.Status(n.Name).Queue(1))
		if !slices.Equal(queue, slices.Collect(want.Status(n.Name).Queue(1))) || got.PartnerCount(n.Name) != want.PartnerCount(n.Name) {
			t.Errorf("%s has another queue, or other partners", n.Name)
		}
	}
	got.ClassifyAll(func() {})
	if want.ClassifyAll(func() {}); got.Tally(nil).Shards != want.Tally(nil).Shards || !slices.Equal(got.DoubledUpShards(), want.DoubledUpShards()) {
		t.Error("it counts other shards")
	}
}

func TestANewLeaderDescribesTheClusterWithoutWaitingForNodesThatWereAway(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 4, 1)
	v := health.NewStandby(w.catalog).Lead(w.now, []string{"node-1"})
	v.Now = v.Now.Add(time.Millisecond)
	v.Connect("node-2")
	if v.Connect("node-3"); v.Accounted() || v.Away("node-4") > 0 {
		t.Error("a node that was there is given no time")
	}
	if v.Connect("node-4"); !v.Accounted() || v.Away("node-1") <= 0 || v.Informed() {
		t.Errorf("accounted: %t; away for %v; informed: %t", v.Accounted(), v.Away("node-1"), v.Informed())
	}
}
