package whole_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/test/whole"
)

func TestAGroupDoesNotReturnToAPointThatHasOnlyPartOfIt(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s := newSource(w, "main")
		url, _ := w.Store.Generate("b", gen.Config{Tables: 1, Files: 2, Bytes: 2 << 20, Seed: w.Seed})
		s.put("acme/orders", "key", "good")
		s.put("other/orders", "key", "good")
		s.Run("restore", url, "--prefix", "acme/", "--id", "slow", "--rate-limit", "20kB/s", "--detach")
		s.Run("backup", "--repo", s.url, "--allow-partial")
		s.Run("job", "limit", "slow", "0")
		s.Run("job", "wait", "slow")
		s.put("acme/orders", "key", "bad")
		s.put("other/orders", "key", "bad")
		expect := func(table, want string) {
			if got := s.Run("get", table, "key"); got != want+"\n" {
				w.Fatalf("%s has %q", table, got)
			}
		}

		back := func(more ...string) []string {
			return append([]string{"restore", s.url, "--replace", "--group-by", "/"}, more...)
		}
		for _, how := range [][]string{nil, {"--max-pause", "0s"}, {"--tables", "acme/*"}} {
			fails(s.Cluster, 1, `the group "acme" cannot return`, back(how...)...)
		}
		expect("acme/orders", "bad")
		s.Run(back("--id", "other", "--tables", "other/*")...)
		expect("other/orders", "good")
		s.Run(back("--id", "acme", "--tables", "acme/orders")...)
		expect("acme/orders", "good")
	})
}

func TestTheListingGivesTheIDThatSavedCopiesHave(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s := newSource(w, "main")
		s.addPoint()
		ids := func() (listed struct {
			ID     uint64 `json:"id"`
			Stored uint64 `json:"stored_id"`
		}) {
			first, _, _ := strings.Cut(s.Run("tables", "--json"), "\n")
			w.Must(json.Unmarshal([]byte(first), &listed))
			return listed
		}
		before := ids()
		s.Run("restore", s.url, "--replace")
		if after := ids(); before.Stored != before.ID || after.Stored != before.Stored || after.ID == before.ID {
			w.Errorf("the ids went from %+v to %+v", before, after)
		}
	})
}

func TestNoScanGoesOnAcrossAFailback(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, c := follow(w)
		next := promoted(s, c, "standby")
		next.put("a", "later", "real")
		next.addPoint()
		reader := s.Client()
		defer reader.Close()
		ranges, err := reader.Ranges(w.Context(), "a")
		w.Must(err)
		s.Run(append([]string{"restore", s.url, "--discard-writes"}, failBack...)...)
		s.Run("job", "promote", "standby")
		for _, err = range reader.ScanPages(w.Context(), "a", ranges[0]) {
		}
		if !errors.Is(err, client.ErrNoSuchTable) {
			w.Errorf("the scan has ended with %v", err)
		}
		holds(s.Cluster, "", next.now)
	})
}

func TestAReplacementThatAsksForThreeCopiesOpensWithThree(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c := w.NewCluster("main", 4)
		url, data := w.Store.Generate("b", gen.Config{Tables: 1, Files: 2, Bytes: 1 << 20, Seed: w.Seed})
		c.Run("restore", url)
		away := c.Machine(listShards(c)[0].Leader)
		away.Kill()
		time.Sleep(10 * time.Second)
		fails(c, 1, "leave out --ready-copies 3", "restore", url, "--replace", "--ready-copies", "3", "--key-prefix", "a")
		c.Run("restore", url, "--replace", "--ready-copies", "3", "--wait", "tables")
		c.Run("verify")
		away.Start()
		c.Holds(data, "")
	})
}

func TestARollbackThatEmptiesShardsEndsCompact(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s := &source{Cluster: w.NewCluster("main", 6), url: w.Store.URL("repo"), now: contents{}}
		url, data := w.Store.Generate("b", gen.Config{Tables: 1, Files: 1, Bytes: 1500 << 10, Seed: w.Seed})
		s.Run("restore", url, "--shard-size", "2MiB")
		s.now[data.TableName(0)] = map[string]string{}
		s.putMany(data.TableName(0), 300, 100<<10, true)
		w.Within(5*time.Minute, func() error {
			if count := len(listShards(s.Cluster)); count < 5 {
				return fmt.Errorf("there are %d shards", count)
			}
			return nil
		})
		time.Sleep(time.Minute)
		s.Run("restore", url, "--replace", "--id", "back")
		if count := len(listShards(s.Cluster)); count > 2 {
			w.Errorf("the job has succeeded with %d shards", count)
		}
		expectInPlace(s.Cluster, "back", 1, 300)
		s.Holds(data, "")
	})
}

func TestDropsOfOtherTablesDoNotHoldARollbackUp(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s := newSource(w, "main")
		s.putMany("a", 100, 10<<10, true)
		s.addPoint()
		s.Run("put", "a", "key", "bad")
		ctx, stop := context.WithCancel(w.Context())
		var churn sync.WaitGroup
		defer churn.Wait()
		defer stop()
		churn.Go(func() {
			for parallel.Sleep(ctx, 100*time.Millisecond) {
				s.Run("table", "create", "scratch")
				s.Run("table", "drop", "scratch", "--yes")
			}
		})
		s.Run("restore", s.url, "--replace", "--id", "back", "--tables", "a", "--key-start", "\x01", "--rate-limit", "300kB/s", "--detach")
		time.Sleep(time.Minute)
		if expectInPlace(s.Cluster, "back", 1, 1); jobNamed(s.Cluster, "back").InPlace.LongestPauseSeconds > 1 {
			w.Errorf("the job is %v", jobNamed(s.Cluster, "back"))
		}
	})
}

func TestARollbackThatFillsAShardEndsWithItSplit(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c := w.NewCluster("main", 3)
		empty, _ := w.Store.Generate("empty", gen.Config{Tables: 1, Files: 1, Bytes: 10 << 10, Seed: w.Seed})
		url, data := w.Store.Generate("b", gen.Config{Tables: 1, Files: 4, Bytes: 16 << 20, Seed: w.Seed})
		c.Run("restore", empty, "--shard-size", "2MiB")
		c.Run("restore", url, "--replace", "--id", "back")
		if count, job := len(listShards(c)), jobNamed(c, "back"); count < 4 || job.InPlace.GetTables() != 1 {
			w.Errorf("there are %d shards after the job %v", count, job)
		}
		c.Holds(data, "")
	})
}
