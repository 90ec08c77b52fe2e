package whole_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/knownbug"
	"github.com/longshore-db/longshore/internal/base/limits"
	"github.com/longshore-db/longshore/test/whole"
)

// longKeyed returns the name of a file of JSON lines that gives each of a grid's keys a value, and pads it to 4 kB.
func (g grid) longKeyed(w *whole.World, value string) string {
	var lines strings.Builder
	for table := range g.tables {
		for key := range g.keys {
			fmt.Fprintf(&lines, `{"table":"%s","key":"%04d%s","value":"%s"}`+"\n", g.table(table), key, strings.Repeat("k", 4000), value)
		}
	}
	return saved(w, lines.String())
}

func TestARollbacksMemoryDoesNotGrowWithTheKeysThatDiffer(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		limits.Assume(512 << 20)
		c, g, url := w.NewCluster("main", 3), grid{20, 1000}, w.Store.URL("good")
		c.Run("import", g.longKeyed(w, "v"), "--to", url)
		for i := range g.tables {
			c.Run("table", "create", g.table(i))
		}
		before := heapBesideDisks()
		c.Run("restore", url, "--replace", "--id", "back", "--detach")
		watchJob(c, "back", 5*time.Minute, func(job *api.Job) bool { return job.Phase != "plan" && job.Phase != "compare" })
		var err error
		if grown := heapBesideDisks() - before; grown > 60e6 {
			err = fmt.Errorf("80 MB of keys differ, and the heap has grown by %.0f MB", grown/1e6)
		}
		knownbug.Expect(w, "A rollback keeps every differing key in a node's memory", "the heap has grown", err)
	})
}
