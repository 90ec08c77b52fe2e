package whole_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/base/knownbug"
	"github.com/longshore-db/longshore/test/whole"
)

// A table is a group of one.
func TestACancelOpensTheSoundShardsOfAGroupThatHasLostOneInMidSwitch(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c, g := w.NewCluster("main", 6), grid{1, 48}
		url := g.damaged(c, noisyValues(80<<10), noisyValues(80<<10), "--shard-size", "1MiB")
		inSlowSwitch(c, url, 1<<20)
		shards := listShards(c)
		first, last := holdersOf(c, shards[0]), holdersOf(c, shards[len(shards)-1])
		apart := first.Without(last)
		if len(apart) == 0 {
			w.Fatalf("the shards are %v", shards)
		}
		gone := append(apart, first.Without(apart)...)[:2] // the last shard keeps its majority
		gone.Each((*whole.Machine).Kill)
		setRates(c.Nodes(), 0)
		time.Sleep(10 * time.Second)

		err := errors.Join(runWithin(c, 30*time.Second, "job", "cancel", "back"), c.Start("get", g.table(0), "k047", "--timeout", "5s").Err())
		knownbug.Expect(w, "A group of tables stays closed while one of its shards is lost in mid-switch", "(?s)has not ended.*is being replaced", err)

		gone.Each((*whole.Machine).Start)
		w.Within(2*time.Minute, func() error { return c.Start("get", g.table(0), "k047").Err() })
	})
}

// The expected pause does not depend on how fast the links are.
func TestARollbackOverSlowLinksKeepsToItsLongestPause(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		const maxPause = 3 * time.Second
		c := w.NewCluster("main", 3)
		url := grid{1, 40}.damaged(c, noisyValues(100<<10), plainValues(1))
		setRates(c.Nodes(), 500<<10)
		reader := c.Client(client.WithTimeout(5 * time.Minute))
		var longest time.Duration
		gets := startTraffic(w, 1, 250*time.Millisecond, func(ctx context.Context, _ int) error {
			began := time.Now()
			_, err := reader.Get(ctx, "t000", []byte("k000"))
			longest = max(longest, time.Since(began))
			return err
		})
		c.Run("restore", url, "--replace", "--max-pause", maxPause.String(), "--id", "back")
		w.Must(gets.end())
		expectNoDifference(c, url)
		var err error
		if longest > maxPause {
			err = fmt.Errorf("a read waited for %v", longest)
		}
		knownbug.Expect(w, "A rollback's pause can pass `--max-pause`", "a read waited", err)
	})
}

func TestAStandbyKeepsTheProgressOfItsComparisonUnderANewLeader(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, c := newSource(w, "source"), w.NewCluster("target", 3)
		g := grid{160, 1} // many more than a node compares at once
		s.Run("import", g.file(w, noisyValues(16<<10)), "--to", w.Store.URL("first"))
		s.Run("restore", w.Store.URL("first"))
		s.addPoint()
		c.Run("restore", s.url, "--follow", "--id", "standby")
		awaitJob(c, at(s.newest))
		c.Run("job", "pause", "standby")
		c.Run("job", "limit", "standby", "300kB/s")
		s.Run("load", g.file(w, noisyValues(16<<10)))
		s.addPoint("--full")
		size, before := jobNamed(c, "standby").Bytes, w.Store.Stats().Bytes
		read := func() int64 { return w.Store.Stats().Bytes - before }
		c.Run("job", "resume", "standby")
		if job := watchJob(c, "standby", 5*time.Minute, func(*api.Job) bool { return read() > size*2/3 }); job.Point == s.newest {
			w.Fatalf("the job is %v", job)
		}
		leadingCoordinator(c).Stop()
		awaitJob(c, at(s.newest))
		var err error
		if read() > size*3/2 {
			err = fmt.Errorf("it has read %d bytes of a point of %d", read(), size)
		}
		knownbug.Expect(w, "A standby's comparison starts again when the leading coordinator changes", "it has read", err)
	})
}
