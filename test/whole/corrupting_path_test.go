package whole_test

import (
	"context"
	"net"
	"net/url"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/lab/emulator"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/internal/process"
	"github.com/longshore-db/longshore/test/whole"
)

// The files come in many pieces, each of which arrives whole.
func TestARestoreGetsRoundAPathThatCorruptsEveryAnswerAndNamesIt(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		backup, data := w.Store.Generate("b", gen.Config{Tables: 4, Files: 12, Bytes: 36 << 20, UniformTables: true, UniformFiles: true, Seed: 1})
		corrupting := w.NewStore("corrupting", emulator.Config{Latency: 20 * time.Millisecond, Faults: emulator.Faults{Flips: 1, Match: ".sst"}})
		w.Must(os.CopyFS(corrupting.Dir, os.DirFS(w.Store.Dir)))
		address := func(store *whole.Store) string {
			parsed, err := url.Parse(store.URL(""))
			w.Must(err)
			return strings.TrimPrefix(parsed.Query().Get("endpoint"), "http://")
		}
		sound, bad := address(w.Store), address(corrupting)
		c := w.NewStoppedCluster("c", 3)
		c.Nodes()[2].Configure = func(config *process.Config) {
			dial := config.Dial
			config.Dial = func(ctx context.Context, network, to string) (net.Conn, error) {
				return dial(ctx, network, strings.Replace(to, sound, bad, 1))
			}
		}
		startAndFound(c)
		setRates(c.Nodes(), 2<<20)
		c.Run("restore", backup, "--id", "job", "--detach")
		named := false
		job := watchJob(c, "job", 2*time.Minute, func(*api.Job) bool {
			_, status, _ := c.Start("status").Wait()
			named = named || strings.Contains(status, "node-3 to the store (the store gives different wrong answers")
			time.Sleep(time.Second)
			return false
		})
		if job.State != api.JobSucceeded || !named {
			w.Fatalf("%v; the path was named: %v", describeJob(job), named)
		}
		c.Holds(data, "")
	})
}
