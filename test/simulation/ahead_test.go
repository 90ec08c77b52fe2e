package simulation

import (
	"testing"

	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/coordinator/decide"
	"github.com/longshore-db/longshore/internal/pb"
)

func TestALeaderThatIsBehindDecidesWhileItWritesAndRepeatsNoSeal(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const shards = 80_000
	c := newInstantCluster(t, 30, shards)
	c.elect()
	c.connect(c.Nodes())
	hear := func() {
		c.now = c.now.Add(stepTime)
		c.view.Now = c.now
		for _, n := range c.Nodes() {
			c.speeds[n.Name] = shards * instantShardSize
			c.report(n)
		}
	}
	commit := func(d decide.Decision) {
		for i, err := range c.Apply(c.Revision()+1, &pb.Batch{UnixMs: c.now.UnixMilli(), Commands: d.Commands}) {
			if d.Commands[i].GetSeal() != nil && err != nil {
				t.Fatalf("%v was refused: %v", d.Commands[i], err)
			}
		}
	}
	idleWrites, writes := 0, 0
	for job := c.Job(1); job.State == pb.JobRecord_RUNNING; idleWrites++ {
		if idleWrites > 100 {
			t.Fatalf("the job is stuck at %d sealed shards and %d tables", job.ShardsSealed, job.TablesDone)
		}
		hear()
		writing := c.decider.Next()
		for step := 0; step < 3 && c.decider.Behind(); step, writes = step+1, writes+1 {
			for _, command := range writing.Commands { // as if their nodes had reported once more
				c.view.Touch(command.GetSeal().GetShard())
			}
			next := c.decider.Ahead()
			commit(writing)
			writing = next
			hear()
		}
		commit(writing)
	}
	if t.Logf("it decided during %d writes, and idled during %d", writes, idleWrites); writes < idleWrites {
		t.Error("the leader idled during most writes")
	}
}
