package whole_test

import (
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/internal/lab/rig"
	"github.com/longshore-db/longshore/test/whole"
)

// shardedStandby returns a source with one table of about a dozen shards, and a standby of it.
func shardedStandby(w *whole.World, nodes int) (old, c *whole.Cluster, data *gen.Dataset) {
	url, data := w.Store.Generate("b", gen.Config{Tables: 1, Files: 24, Bytes: 16 << 20, Seed: w.Seed, UniformTables: true})
	old, c = w.NewCluster("old", 3), w.NewCluster("new", nodes)
	old.Run("restore", url, "--shard-size", "1MiB")
	old.Run("backup", "--repo", w.Store.URL("repo"))
	c.Run("restore", w.Store.URL("repo"), "--follow", "--id", "standby", "--shard-size", "1MiB")
	time.Sleep(time.Minute)
	return old, c, data
}

// promote returns how long a promotion takes, and how it says that the cluster is past the bounds.
func promote(c *whole.Cluster, flags ...string) (took time.Duration, pastBounds string) {
	var job struct {
		PastBounds string `json:"past_bounds"`
	}
	began := time.Now()
	c.Must(json.Unmarshal([]byte(c.Run(append([]string{"job", "promote", "standby", "--json"}, flags...)...)), &job))
	return time.Since(began), job.PastBounds
}

// Copies are so slow that the merges take far longer than a promotion waits for a cluster that is not whole.
func TestAPromotionWaitsForTheShardsThatItsLastPointHasEmptied(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		old, c, data := shardedStandby(w, 6)
		c.Run("job", "pause", "standby")
		db := old.Client()
		defer db.Close()
		writer, n := db.NewWriter(w.Context()), 0
		for key := range data.Pairs(0) {
			if n++; n%5 != 0 {
				w.Must(writer.Delete(data.TableName(0), key))
			}
		}
		w.Must(writer.Flush())
		old.Run("freeze")
		old.Run("backup", "--repo", w.Store.URL("repo"))
		before, _ := withinBounds(c)
		c.Run("repair", "limit", "100KB/s")
		_, past := promote(c)
		after, err := withinBounds(c)
		if w.Must(err); past != "" || 2*after > before {
			w.Errorf("of %d shards, %d are left at the promotion, which says %q", before, after, past)
		}
	})
}

// Two zones have one node each. Those come within the bound only if some shards lie wholly in the third, which the balancer does only for a job.
func TestAPromotionMeetsTheBoundsInUnevenZones(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		_, c, _ := shardedStandby(w, 3)
		for range 6 {
			m := c.AddNode()
			m.Zone = c.Nodes()[0].Zone
			m.Start()
		}
		w.Must(c.AwaitLive(w.Context()))
		time.Sleep(time.Minute)
		_, past := promote(c)
		if _, err := withinBounds(c); err != nil || past != "" {
			w.Errorf("the promotion says %q: %v", past, err)
		}
	})
}

func TestAPromotionSpreadsLeadersWhileANodeIsDead(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		_, c, _ := shardedStandby(w, 6)
		restarted, dead := c.Nodes()[0], c.Nodes()[3]
		restarted.Kill()
		dead.Kill()
		time.Sleep(20 * time.Second)
		restarted.Start()
		c.Within(time.Minute, func() error {
			nodes, err := c.Admin.ListNodes(w.Context(), &api.ListNodesRequest{})
			if !slices.ContainsFunc(nodes.GetNodes(), func(n *api.Node) bool { return n.Name == restarted.Name && n.Live }) {
				return errors.Join(err, errors.New("the node is away"))
			}
			return nil
		})
		took, past := promote(c, "--now")
		shape, err := rig.ShapeOf(w.Context(), c.Admin)
		shape.Live = slices.DeleteFunc(shape.Live, func(name string) bool { return name == dead.Name })
		_, led, _ := shape.Loads()
		if w.Must(err); past != "" || slices.Max(slices.Collect(maps.Values(led))) > 3 || led[restarted.Name] == 0 || took > 20*time.Second {
			w.Errorf("after %v the nodes lead %v, and the promotion says %q", took, led, past)
		}
	})
}

func TestAnExportOfAStandbysDisksKeepsNamesAndRefusesHalfAPoint(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, c, _ := inMidPatch(w)
		export := func(flags ...string) *whole.Command {
			c.Machines().Each((*whole.Machine).Kill)
			for _, m := range c.Machines() {
				flags = append(flags, "--from-disk", m.Data)
			}
			return c.Start(append([]string{"export"}, flags...)...)
		}
		refused(export(), w, "--allow-partial")
		c.Machines().Each(func(m *whole.Machine) { m.SetRate(0); m.Start() })
		awaitJob(c, at(s.newest))
		time.Sleep(time.Second)
		if pairs := export("--tables", "b").Succeeds(); !strings.Contains(pairs, "changed") {
			w.Errorf("a patched table is exported as %q", pairs)
		}
	})
}

func TestADrillDoesNotUseAnEarlierPromotion(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, c := follow(w)
		c.Run("job", "promote", "standby", "--now")
		c.Run("restore", s.url, "--follow", "--replace", "--id", "drill")
		refused(c.Start("job", "promote", "standby", "--now"), w, "drill")
		c.Run("job", "promote", "drill", "--rehearsal")
		refused(c.Start("backup", "--repo", s.url), w, "--take-over")
		s.addPoint()
	})
}

func TestAPromotionsRightToTakeOverGoesWithItsTables(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, c := follow(w)
		c.Run("job", "promote", "standby", "--now")
		c.Run("table", "drop", "--tables", "*", "--yes")
		refused(c.Start("job", "promote", "standby", "--now"), w, "dropped or renamed")
		c.Run("restore", s.url)
		refused(c.Start("backup", "--repo", s.url), w, "--take-over")
		s.addPoint()
	})
}

// The last copy of each shard has missed the last point. Only a promotion with --force opens the tables before the recovery.
func TestAPromotionMakesUpForARecoveryOrSaysThatItCouldNot(t *testing.T) {
	whole.RunSeeds(t, 3, func(w *whole.World) {
		s, c := follow(w)
		c.Nodes()[2].Kill()
		s.put("a", "key", "later")
		s.addPoint()
		awaitJob(c, at(s.newest))
		c.Nodes()[:2].Each(func(m *whole.Machine) { m.ReplaceDisk("") })
		c.Nodes().Each((*whole.Machine).Start)
		command := []string{"job", "promote", "standby", "--now", "--force"}[:2+min(w.Seed, 3)]
		promotion := c.Start(command...)
		awaitJob(c, pausedFor("cannot serve"))
		c.Within(5*time.Minute, func() error { return c.Start("recover", "--shard", "all", "--yes").Err() })
		if summary := promotion.Succeeds(); w.Seed < 3 {
			holds(c, "", s.now)
		} else if !strings.Contains(summary, "may not be at that point") || strings.Contains(summary, "equal the backup") {
			w.Errorf("the summary is %s", summary)
		}
	})
}
