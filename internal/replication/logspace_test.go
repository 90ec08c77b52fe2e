package replication

import (
	"context"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/internal/base/parallel"
)

func TestLogsKeepToTheirShareOfADiskAndGiveItBack(t *testing.T) {
	const disk, value = 32 << 20, 64 << 10
	c := three(t, 3, realDisk)
	h := c.process("a").host
	stored := func() int64 {
		h.trimLogs(disk)
		c.check(h.compactLogs(t.Context(), disk))
		size, err := h.config.DB.EstimateDiskUsage([]byte{keyPrefix}, []byte{keyPrefix + 1})
		c.check(err)
		return int64(size)
	}
	c.powerOff("c")
	noise := make([]byte, value)
	random := rand.NewChaCha8([32]byte{})
	for range 4 * disk / diskPerKeptByte / value { // well within keptLog
		_, _ = random.Read(noise) // it never fails
		c.putLong(2, string(noise))
	}
	c.check(h.config.DB.Flush())
	c.eventually("the log for the absent member is cut, and its space freed", func() bool {
		return stored() < 2*disk/diskPerKeptByte
	})
	c.check(c.replica("a", 1).handle.Destroy())
	c.eventually("a destroyed replica's space is freed", func() bool { return stored() <= disk/diskPerDeadByte })
}

func TestLogsAreCutWhileACompactionWaits(t *testing.T) {
	const disk, value = 32 << 20, 64 << 10
	c := three(t, 3)
	p, waiting := c.process("a"), parallel.NewSignal()
	p.loops.Go(func() {
		p.host.limitLogs(t.Context(), func() int64 { return disk }, func(ctx context.Context, _ int64) error {
			waiting.Send()
			<-ctx.Done()
			return ctx.Err()
		})
	})
	<-waiting
	c.powerOff("c")
	for range 4 * disk / diskPerKeptByte / value { // well within keptLog
		c.putLong(2, strings.Repeat("x", value))
	}
	c.put(3, "last")
	c.awaitValue("a", 1, 3, "last")
	c.eventually("the log for the absent member is cut", func() bool {
		_, total := logSizes(p.host.replicas())
		return total < 2*disk/diskPerKeptByte
	})
}

func TestOnlyTheLongestLogsAreCut(t *testing.T) {
	for _, c := range []struct {
		sizes []int64
		want  int64
	}{
		{nil, math.MaxInt64},
		{[]int64{90, 0, 10}, math.MaxInt64},
		{[]int64{500, 0, 10}, 90},
		{[]int64{500, 60, 10}, 45},
		{[]int64{50, 50, 50, 50}, 25},
	} {
		if got := fairLimit(c.sizes, 100); got != c.want {
			t.Errorf("logs of %v are cut to %d to fit in 100, want %d", c.sizes, got, c.want)
		}
	}
}

func TestASmallDiskHurriesCheckpoints(t *testing.T) {
	const disk = 32 << 20
	h := three(t, 3, realDisk).process("a").host
	h.trimLogs(disk)
	c, r := checkpoints{hurry: parallel.NewSignal()}, &replica{unrecorded: true}
	c.share.Store(h.checkpoints.share.Load())
	for want := range 2 {
		if c.note(r, disk/diskPerKeptByte/2); len(c.hurry) != want {
			t.Errorf("after %d halves of the logs' share, %d checkpoints are due", want+1, len(c.hurry))
		}
	}
}

func TestALogThatWasKeptForAMemberGoesOnceItHasCaughtUp(t *testing.T) {
	c := three(t, 3, realDisk)
	disk := c.powerOff("c")
	c.put(2, strings.Repeat("x", 1<<20))
	_, written := c.logOf("a", 1)
	for _, node := range []string{"a", "b"} {
		c.eventually("its checkpoint is made", func() (made bool) {
			g := c.replica(node, 1).handle
			g.call(func() { made = g.replica.log.record.Applied >= written && !g.replica.unrecorded })
			return made
		})
	}
	c.boot("c", disk)
	for _, node := range c.nodes {
		c.eventually("the entry goes with no further write", func() bool {
			base, _ := c.logOf(node, 1)
			return base >= written
		})
	}
}

func TestANewLeaderDoesNotUndoWhatAFollowerKnowsAllToHave(t *testing.T) {
	c := three(t, 3, realDisk)
	c.put(2, "x")
	_, written := c.logOf("a", 1)
	g := c.replica("b", 1).handle
	c.eventually("the follower hears that all have the entry", func() (heard bool) {
		c.put(2, "y")
		g.call(func() { heard = g.replica.matchedByAll >= written })
		return heard
	})
	g.call(func() {
		if g.replica.setMatchedByAll(0); g.replica.matchedByAll < written { // as a new leader's first message says
			t.Error("its next checkpoint would keep the entry")
		}
	})
}
