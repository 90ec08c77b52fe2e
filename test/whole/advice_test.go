package whole_test

import (
	"encoding/json"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/test/whole"
)

func TestTheAdviceForALostShardKeepsTheWritesInTheOthers(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		url, data := w.Store.Generate("b", gen.Config{Tables: 1, Files: 40, Bytes: 16 << 20, Seed: w.Seed})
		c, table := w.NewCluster("main", 9), data.TableName(0)
		c.Run("restore", url, "--shard-size", "1MiB")
		app := c.Client(client.WithTimeout(5 * time.Second))
		var written [][]byte
		for pair, err := range app.Scan(w.Context(), table, client.Range{}) {
			if w.Must(err); w.Random.IntN(1000) == 0 {
				written = append(written, slices.Clone(pair.Key))
			}
		}
		for _, key := range written {
			w.Must(app.Put(w.Context(), table, key, []byte("later")))
		}
		var shard struct{ Replicas []string }
		w.Must(json.NewDecoder(strings.NewReader(c.Run("shards", "--json"))).Decode(&shard))
		lost := c.Nodes().Where(func(m *whole.Machine) bool { return slices.Contains(shard.Replicas, m.Name) })
		lost.Each(func(m *whole.Machine) { m.ReplaceDisk("") })
		lost.Each((*whole.Machine).Start)
		time.Sleep(time.Minute)
		readable := func(table string) [][]byte {
			return slices.DeleteFunc(slices.Clone(written), func(key []byte) bool {
				value, _ := app.Get(w.Context(), table, key)
				return string(value) != "later"
			})
		}
		before := readable(table)

		_, status, _ := c.Start("status").Wait()
		advice := regexp.MustCompile("`longshore restore URL --tables NAME ([^`]* (\\S+))`").FindStringSubmatch(status)
		if advice == nil || !strings.Contains(c.Run("shards"), advice[1]) {
			w.Fatalf("`status` and `shards` do not advise one restore:\n%s\n%s", status, c.Run("shards"))
		}
		c.Run(append([]string{"restore", url, "--tables", table, "--wait", "tables"}, strings.Fields(advice[1])...)...)
		if after := readable(advice[2] + table); len(before) == 0 || len(after) < len(before) {
			w.Errorf("of %d later writes, %d could be read before the restore, and %d after it", len(written), len(before), len(after))
		}
	})
}
