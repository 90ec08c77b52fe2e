package whole_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/internal/lab/rig"
	"github.com/longshore-db/longshore/test/whole"
)

// tenants is a cluster of six nodes with many small tables.
type tenants struct {
	*whole.Cluster
	data   *gen.Dataset
	client *client.Client
}

// newTenants creates the tables and loads them in bulk, so they all share one shard.
func newTenants(w *whole.World) tenants {
	data, err := gen.New(gen.Config{Tables: 200, Files: 200, Bytes: 16 << 20, UniformTables: true, Seed: w.Seed})
	w.Must(err)
	cluster := w.NewCluster("main", 6)
	c := tenants{cluster, data, cluster.Client(client.WithTimeout(time.Minute))}
	for t := range data.Tables {
		c.Run("table", "create", data.TableName(t))
	}
	writer := c.client.NewWriter(w.Context())
	for t := range data.Tables {
		for key, value := range data.Pairs(t) {
			w.Must(writer.Put(data.TableName(t), key, value))
		}
		time.Sleep(100 * time.Millisecond)
	}
	w.Must(writer.Flush())
	return c
}

// hotTenants is how many of the tables are hot. They lie evenly among the others.
const hotTenants = 20

// use makes 200 requests a second to so many of the tables. Each reads 16 pairs and checks them, or writes one again.
func (c tenants) use(tables int) *traffic {
	return startTraffic(c.World, 20, 100*time.Millisecond, func(ctx context.Context, _ int) error {
		t := rand.IntN(tables) * (c.data.Tables / tables)
		keys, values := make([][]byte, 16), make([][]byte, 16)
		for i := range keys {
			keys[i], values[i] = c.data.Pair(t, rand.Int64N(c.data.Keys(t)))
		}
		if rand.IntN(5) == 0 {
			return c.client.Put(ctx, c.data.TableName(t), keys[0], values[0])
		}
		results, err := c.client.GetMany(ctx, c.data.TableName(t), keys)
		for i, result := range results {
			if result.Err == nil && !bytes.Equal(result.Value, values[i]) || errors.Is(result.Err, client.ErrNoSuchKey) {
				c.Errorf("key %q of table %d has the wrong value: %v", keys[i], t, result.Err)
			}
		}
		return err
	})
}

// layout lists the shards and their leaders.
func (c tenants) layout() (text string) {
	for _, s := range listShards(c.Cluster) {
		text += fmt.Sprintln(s.Id, s.Leader)
	}
	return text
}

// checkSpread fails unless no node serves over 30% of the requests, and the cluster is compact and balanced.
func (c tenants) checkSpread() error {
	byNode, all := map[string]int64{}, int64(0)
	for _, s := range listShards(c.Cluster) {
		byNode[s.Leader], all = byNode[s.Leader]+s.RequestsPerSecond, all+s.RequestsPerSecond
	}
	if most := slices.Max(slices.Collect(maps.Values(byNode))); all < 150 || 10*most > 3*all {
		return fmt.Errorf("the nodes serve %v requests a second", byNode)
	}
	return c.checkShape()
}

func (c tenants) checkShape() error {
	shape := rig.Shape{Shards: listShards(c.Cluster)}
	for _, m := range c.Nodes() {
		shape.Live = append(shape.Live, m.Name)
	}
	if shape.Small() > 0 || slices.ContainsFunc(shape.Shards, (*api.Shard).GetDoubledUp) {
		return fmt.Errorf("shards are small or doubled up: %v", shape.Shards)
	}
	return shape.CheckBalanced()
}

func TestHotTenantsAreSpreadAndMergedOnceTheyCool(t *testing.T) {
	whole.RunSeeds(t, 1, func(w *whole.World) {
		c := newTenants(w)
		requests := c.use(hotTenants)
		w.Within(10*time.Second, func() error {
			if status := statusOf(c.Cluster); !strings.Contains(status, "times the mean") {
				return fmt.Errorf("no node is named:\n%s", status)
			}
			return nil
		})
		if tables := c.Run("tables", "--busiest"); strings.Count(tables, "table-") != 16 || strings.Count(c.Run("shards", "--busiest"), "node-") == 0 {
			w.Errorf("the busiest tables are\n%s", tables)
		}
		time.Sleep(40 * time.Second)
		w.Within(3*time.Second, c.checkSpread)
		// Noise may cause one more split, but no edge may go until the load has been gone for long.
		spread := len(listShards(c.Cluster))
		noMerge := func() {
			now := len(listShards(c.Cluster))
			if now < spread {
				w.Errorf("too soon, %d shards were merged into\n%s", spread, c.layout())
			}
			spread = now
		}
		c.Leader().Kill() // the next has heard of no load, and must undo nothing
		time.Sleep(10 * time.Second)
		for range 10 {
			noMerge()
			w.Within(2*time.Second, c.checkSpread)
			time.Sleep(2 * time.Second)
		}
		w.Must(requests.end())
		c.Coordinators().Each((*whole.Machine).Start)

		time.Sleep(4 * time.Minute)
		noMerge()
		time.Sleep(time.Minute)
		w.Within(time.Minute, func() error {
			if len(listShards(c.Cluster)) > 1 {
				return fmt.Errorf("the shards are\n%s", c.layout())
			}
			return c.checkShape()
		})
		c.Holds(c.data, "")
	})
}

func TestHotTenantsAreSpreadThroughFaults(t *testing.T) {
	whole.RunSeeds(t, 2, func(w *whole.World) {
		c := newTenants(w)
		requests, checkNewKeys := c.use(hotTenants), c.addKeys()
		time.Sleep(5 * time.Second)
		c.Inflict(20*time.Second, whole.Faults...)
		w.Within(10*time.Minute, func() error {
			time.Sleep(5 * time.Second)
			status, err := c.Admin.Status(w.Context(), new(api.StatusRequest))
			if err != nil || slices.ContainsFunc(status.Problems, c.isNeedless) {
				return errors.Join(err, fmt.Errorf("the problems are %v", status.GetProblems()))
			}
			return c.checkSpread()
		})
		_ = requests.end() // faults may fail requests
		checkNewKeys()
		c.Holds(c.data, "")
	})
}

// isNeedless reports whether a problem asks for an operator without cause. A disk that is rolled back to before
// a split may save its copy, which only an operator deletes.
func (c tenants) isNeedless(p *api.Problem) bool {
	keptOnOldDisks := p.Kind == "data_kept" && !slices.ContainsFunc(p.Subjects, func(name string) bool { return !c.Machine(name).WasRolledBack() })
	return p.NeedsOperator && !keptOnOldDisks
}

// addKeys keeps adding keys to the hot tables, where a lost write would otherwise not show. check stops that,
// fails unless every confirmed key is there, and deletes them all.
func (c tenants) addKeys() (check func()) {
	var confirmed []bool
	place := func(n int) (table string, key []byte) {
		return c.data.TableName(n % hotTenants * (c.data.Tables / hotTenants)), fmt.Append(nil, "new ", n)
	}
	writes := startTraffic(c.World, 1, 200*time.Millisecond, func(ctx context.Context, _ int) error {
		table, key := place(len(confirmed))
		confirmed = append(confirmed, c.client.Put(ctx, table, key, key) == nil)
		return nil
	})
	return func() {
		c.Must(writes.end())
		for n, wanted := range confirmed {
			table, key := place(n)
			if value, err := c.client.Get(c.Context(), table, key); wanted && !bytes.Equal(value, key) {
				c.Errorf("the confirmed key %q of %s has %q: %v", key, table, value, err)
			}
			c.Must(c.client.Delete(c.Context(), table, key))
		}
	}
}

func TestABulkLoadAndUniformRequestsMoveNothing(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c := newTenants(w)
		requests := c.use(c.data.Tables)
		time.Sleep(20 * time.Second)
		if len(listShards(c.Cluster)) > 1 || !strings.Contains(statusOf(c.Cluster), "Nothing is wrong") {
			w.Errorf("the shards are\n%s", c.layout())
		}
		w.Must(requests.end())
	})
}
