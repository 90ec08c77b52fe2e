package whole_test

import (
	"bytes"
	"os"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/test/whole"
)

func TestReplicasShareDownloadsOnlyBehindAFullStore(t *testing.T) {
	const size = 160 << 20
	start := func(w *whole.World, link int64) (*whole.Cluster, *gen.Dataset, *whole.Command) {
		url, data := w.Store.Generate("b", gen.Config{Tables: 8, Files: 1000, Bytes: size, UniformTables: true, UniformFiles: true, Seed: 1})
		c := w.NewCluster("c", 3)
		for _, host := range c.Nodes().Hosts() {
			host.SetRate(link)
		}
		return c, data, c.Start("restore", url, "--id", "job", "--shard-size", "16MiB")
	}
	t.Run("full links", func(t *testing.T) {
		whole.Run(t, func(w *whole.World) {
			_, _, restore := start(w, 4<<20)
			restore.Succeeds()
			if read := float64(w.Store.Stats().Bytes) / size; read < 3*0.98 {
				w.Errorf("the store sent only %.3f copies", read)
			}
		})
	})
	t.Run("a full store and a new leader", func(t *testing.T) {
		whole.Run(t, func(w *whole.World) {
			w.Store.SetCaps(4<<20, 0)
			c, data, restore := start(w, 20<<20)
			time.Sleep(15 * time.Second)
			c.Leader().Kill()
			restore.Succeeds()
			log, err := os.ReadFile(c.Leader().LogFile)
			if w.Must(err); bytes.Contains(log, []byte("SHARING_OFF")) || !bytes.Contains(log, []byte("SHARING_ON")) {
				w.Error("the new leader did not keep the verdict")
			}
			if read := float64(w.Store.Stats().Bytes) / size; read > 1.15 {
				w.Errorf("the store sent %.2f copies", read)
			}
			c.Holds(data, "")
		})
	})
}
