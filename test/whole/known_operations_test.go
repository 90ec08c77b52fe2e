package whole_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/base/knownbug"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/test/whole"
)

func TestACopyEndsToANodeWhoseLinkCarriesLessThanTheShardIsWritten(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c := w.NewCluster("main", 3)
		_, followers := oneShard(c)
		writer := c.Client(client.WithTimeout(time.Minute))
		value := randomBytes(100 << 10)
		puts := startTraffic(w, 1, time.Second, func(ctx context.Context, _ int) error { return writer.Put(ctx, "t", []byte("key"), value) })
		time.Sleep(5 * time.Second)
		added := c.AddNode()
		added.SetRate(30 << 10)
		added.Start()
		time.Sleep(5 * time.Second)
		drain := c.Start("node", "drain", followers[0].Name)
		time.AfterFunc(2*time.Minute, drain.Interrupt)
		err := drain.Err()
		w.Must(puts.end())
		knownbug.Expect(w, "A copy never ends to a node whose link carries less than the shard is written", "still holds 1 replica", err)
	})
}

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
