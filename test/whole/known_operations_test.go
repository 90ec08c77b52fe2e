package whole_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/knownbug"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/test/whole"
)

func TestAnExportPrintsTheSoundShardsOfATableThatHasLostOne(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		url, data := w.Store.Generate("b", gen.Config{Tables: 1, Files: 16, Bytes: 8 << 20, Seed: w.Seed})
		c := w.NewCluster("main", 9)
		c.Run("restore", url, "--shard-size", "1MiB")
		first := listShards(c)[0]
		lost := c.Nodes().Where(func(m *whole.Machine) bool { return slices.Contains(first.Replicas, m.Name) })
		lost.Each(func(m *whole.Machine) { m.ReplaceDisk("") })
		lost.Each((*whole.Machine).Start)
		time.Sleep(30 * time.Second)
		if !slices.ContainsFunc(listShards(c), func(s *api.Shard) bool { return s.State == "serving" }) {
			w.Fatal("no shard is left")
		}
		_, stdout, stderr := c.Start("export", "--tables", data.TableName(0), "--allow-partial", "--timeout", "5s").Wait()
		var err error
		if !strings.Contains(stdout, `"value`) {
			err = fmt.Errorf("no pair was printed: %s", stderr)
		}
		knownbug.Expect(w, "No command exports a live table around a lost shard, or restores only that range", "no pair was printed", err)
	})
}
