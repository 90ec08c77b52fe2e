package whole_test

import (
	"context"
	"fmt"
	"log/slog"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/lab/chaos/damage"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/internal/process"
	"github.com/longshore-db/longshore/test/whole"
)

// A trap plants a bug in coordinators. It panics when code below a certain function uses a store, which looks for
// values in its context, or writes to the log.
type trap struct {
	context.Context
	below  atomic.Pointer[string]
	sprung atomic.Int64
}

func (t *trap) set(function string) { t.below.Store(&function) }
func (t *trap) clear()              { t.below.Store(nil) }

func (t *trap) spring() {
	if function := t.below.Load(); function != nil {
		if stack := string(debug.Stack()); strings.Contains(stack, *function) && !strings.Contains(stack, "net/http") && !strings.Contains(stack, "LogPanic") {
			t.sprung.Add(1)
			panic(parallel.Planted("planted"))
		}
	}
}

func (t *trap) Value(key any) any {
	if strings.HasPrefix(fmt.Sprintf("%T", key), "objstore.") {
		t.spring()
	}
	return nil
}

type trappedLog struct {
	slog.Handler
	trap *trap
}

func (h trappedLog) Handle(ctx context.Context, record slog.Record) error {
	h.trap.spring()
	return h.Handler.Handle(ctx, record)
}

// newTrappedCluster returns a cluster with a pair in the table "live".
func newTrappedCluster(w *whole.World) (*whole.Cluster, *trap) {
	c, t := w.NewStoppedCluster("main", 3), &trap{Context: context.Background()}
	for _, m := range c.Coordinators() {
		m.Context = t
		m.Configure = func(config *process.Config) { config.Log = slog.New(trappedLog{config.Log.Handler(), t}) }
	}
	c.Machines().Each((*whole.Machine).Start)
	c.Run("nodes", "--wait", "3")
	c.Run("bootstrap")
	c.Coordinators().Each(func(m *whole.Machine) { m.Excuse(damage.PlantedPanic) })
	c.Run("table", "create", "live")
	c.Run("put", "live", "key", "value")
	return c, t
}

func TestAPanicPausesOnlyItsJob(t *testing.T) {
	standing := func(c *whole.Cluster) func() {
		c.Run("backup", "--repo", c.Store.URL("own"), "--every", "2s", "--keep-last", "1", "--id", "job", "--detach")
		return func() {
			c.Run("put", "live", "later", "1")
			time.Sleep(10 * time.Second)
			c.Run("restore", c.Store.URL("own"), "--prefix", "back/")
			c.Run("get", "back/live", "later")
		}
	}
	standby := func(c *whole.Cluster) func() {
		s := newSource(c.World, "source")
		s.addPoint()
		c.Run("restore", s.url, "--follow", "--id", "job", "--detach")
		return func() {
			s.put("a", "later", "1")
			s.addPoint()
			c.Run("job", "promote", "job", "--rehearsal")
			c.Run("get", "a", "later")
		}
	}
	for name, kind := range map[string]struct {
		below string
		// start starts the job, and returns a check that it has done its work.
		start func(*whole.Cluster) (check func())
	}{
		"standing backup":    {"backups.(*run).step", standing},
		"prune":              {"keepPruning", standing},
		"standby":            {"restores.(*follower).step", standby},
		"standby's children": {"manifest.identify", standby},
		"backup": {"backups.(*run).writeManifest", func(c *whole.Cluster) func() {
			c.Run("backup", "--to", c.Store.URL("single"), "--id", "job", "--detach")
			return func() {
				c.Run("job", "wait", "job")
				c.Run("inspect", c.Store.URL("single"), "--check")
			}
		}},
		"restore": {"reloadManifest", func(c *whole.Cluster) func() {
			url, data := c.Store.Generate("b", gen.Config{Tables: 3, Files: 6, Bytes: 1 << 20, Seed: 1})
			c.Run("restore", url, "--prefix", "r/", "--rate-limit", "1kB/s", "--id", "job", "--detach")
			leader := c.Leader()
			leader.Kill() // the next has to read the manifest
			leader.Start()
			return func() {
				c.Run("job", "limit", "job", "1GB/s")
				c.Run("job", "wait", "job")
				c.Holds(data, "r/")
			}
		}},
		"rollback": {"plan/manifest.", func(c *whole.Cluster) func() {
			c.Run("backup", "--repo", c.Store.URL("own"))
			c.Run("put", "live", "key", "wrong")
			c.Run("restore", c.Store.URL("own"), "--replace", "--id", "job", "--detach")
			return func() {
				c.Run("job", "wait", "job")
				if got := c.Run("get", "live", "key"); strings.TrimSpace(got) != "value" {
					c.Errorf("the rollback has left %q", got)
				}
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			whole.Run(t, func(w *whole.World) {
				c, trap := newTrappedCluster(w)
				trap.set(kind.below)
				check := kind.start(c)
				paused := func() error {
					if job := jobOf(w, c.Run("job", "show", "job", "--json")); job.State != "paused" || !strings.Contains(job.Reason, "bug in Longshore: planted") {
						return fmt.Errorf("the job is %+v", job)
					}
					return nil
				}
				w.Within(30*time.Second, paused)
				for i := range 4 {
					time.Sleep(10 * time.Second)
					w.Must(paused())
					c.Run("table", "create", fmt.Sprint("meanwhile-", i))
				}
				if status, out, _ := c.Start("status").Wait(); status == 0 || !strings.Contains(out, "planted") {
					w.Errorf("status exited with %d:\n%s", status, out)
				}
				if n := trap.sprung.Load(); n > 30 {
					w.Errorf("the job has panicked %d times, with too little rest", n)
				}
				trap.clear()
				time.Sleep(10 * time.Second)
				check()
			})
		})
	}
}

func TestAPanicEndsOnlyItsCommand(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c, trap := newTrappedCluster(w)
		url, data := c.Store.Generate("b", gen.Config{Tables: 3, Files: 6, Bytes: 1 << 20, Seed: 1})
		trap.set("restores.(*submission).open") // with locks held, on a goroutine of its own, once the job is in the catalog
		status, _, stderr := c.Start("restore", url, "--prefix", "r/", "--id", "job").Wait()
		if status == 0 || !strings.Contains(stderr, "bug in Longshore: planted") || !strings.Contains(stderr, "outcome") || trap.sprung.Load() != 1 {
			w.Errorf("after %d panics, the command exited with %d: %s", trap.sprung.Load(), status, stderr)
		}
		trap.clear()
		c.Run("table", "create", "after")
		c.Run("restore", url, "--prefix", "r/", "--id", "job")
		c.Holds(data, "r/")
	})
}
