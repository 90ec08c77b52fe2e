package whole_test

import (
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/test/whole"
)

// The files come in many pieces, each of which arrives whole.
func TestARestoreGetsRoundAPathThatCorruptsEveryAnswerAndNamesIt(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		backup, data := w.Store.Generate("b", gen.Config{Tables: 4, Files: 12, Bytes: 36 << 20, UniformTables: true, UniformFiles: true, Seed: 1})
		c, _ := clusterWithOwnPaths(w, 3, corruptingPath, "node-3")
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
