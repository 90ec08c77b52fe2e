package backupjob_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/lab/emulator"
	"github.com/longshore-db/longshore/internal/storage/objstore/objstoretest"
)

// spoilers gives, for each kind of fault, the answer to one request and the answer to a few that follow.
var spoilers = map[string][2]objstoretest.Answer{
	"page-200":    {objstoretest.Page(http.StatusOK), objstoretest.Page(http.StatusOK)},
	"page-404":    {objstoretest.Page(http.StatusNotFound), objstoretest.Page(http.StatusNotFound)},
	"static-page": {objstoretest.StaticPage, objstoretest.StaticPage},
	"swallowed":   {objstoretest.Swallow, nil},
	"lost-answer": {objstoretest.LoseAnswer, objstoretest.StaticPage},
}

// trialTimeout turns a trial that hangs into a failure. There are hundreds, so their sum measures only the machine.
const trialTimeout = time.Minute

// Each request of each writer is spoiled in turn, together with a seeded number of those after it.
// Whatever the writer makes of that, success means a root, and a root means a whole backup.
func TestNoSpoiledRequestBreaksABackup(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0)
	c.run("table", "create", "t")
	c.run("put", "t", "k", "v")
	input := filepath.Join(t.TempDir(), "pairs.jsonl")
	c.must(os.WriteFile(input, []byte(c.run("export")), 0o600))
	store := objstoretest.Emulator(t, emulator.Config{})

	for writer, args := range map[string][]string{
		"backup": {"backup"},
		"import": {"import", input},
		"gen":    {"lab", "gen", "--tables", "1", "--files", "1", "--bytes", "2kB"},
	} {
		// try returns how many requests the writer made.
		try := func(name string, answers [2]objstoretest.Answer, first, more int64) (made int64) {
			ctx, cancel := context.WithTimeout(t.Context(), trialTimeout)
			defer cancel()
			c := &cluster{c.Rig, t, ctx}
			var requests atomic.Int64
			url := store.Gateway(t, name, func(*http.Request) objstoretest.Answer {
				switch n := requests.Add(1); {
				case n == first:
					return answers[0]
				case n > first && n <= first+more:
					return answers[1]
				}
				return nil
			})
			command := append([]string{}, args...)
			if writer == "backup" {
				command = append(command, "--id", name)
			}
			_, said, status := c.try(append(command, "--to", url)...)
			if writer == "backup" {
				c.awaitCleanUp(name)
			}
			dir := filepath.Join(store.Dir, name)
			if _, noRoot := os.Stat(filepath.Join(dir, backup.RootName)); status == 0 || noRoot == nil {
				if _, damage, broken := c.try("inspect", dir, "--check"); broken != 0 {
					t.Errorf("%s, with %d more spoiled, exited with %d (%s), but: %s", name, more, status, said, damage)
				}
			} else if first == 0 {
				t.Errorf("%s fails with no fault: %s", writer, said)
			}
			if ctx.Err() != nil {
				t.Errorf("%s, with %d more spoiled, did not end: %s", name, more, said)
			}
			return requests.Load()
		}
		requests := try(writer, [2]objstoretest.Answer{}, 0, 0)
		var trials errgroup.Group
		trials.SetLimit(catalog.MaxBackups)
		for fault, answers := range spoilers {
			random := rand.New(rand.NewPCG(1, uint64(len(fault))))
			for first := int64(1); first <= requests; first++ {
				more := random.Int64N(5)
				trials.Go(func() error {
					try(fmt.Sprintf("%s-%s-%d", writer, fault, first), answers, first, more)
					return nil
				})
			}
		}
		_ = trials.Wait() // the trials report for themselves
	}
}

// awaitCleanUp returns once a job has ended and deleted what it will, or if it was never accepted.
func (c *cluster) awaitCleanUp(id string) {
	if _, err := c.Admin.GetJob(c.ctx, &api.GetJobRequest{Id: id}); err == nil {
		c.until(id, func(job *api.Job) bool { return job.Ended() && !strings.Contains(job.Reason, "being deleted") })
	}
}
