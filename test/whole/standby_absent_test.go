package whole_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/test/whole"
)

// promoteWithin promotes a standby, and says what its job is doing if that takes longer than limit.
func promoteWithin(c *whole.Cluster, limit time.Duration, id string, flags ...string) error {
	if err := runWithin(c, limit, append([]string{"job", "promote", id}, flags...)...); err != nil {
		return fmt.Errorf("%w; %w", err, describeJob(jobNamed(c, id)))
	}
	return nil
}

// absences are the ways for a node to be away. Each returns the function that brings it back.
var absences = map[string]func(*whole.Cluster, *whole.Machine) (back func()){
	"dead": func(_ *whole.Cluster, m *whole.Machine) func() {
		m.CutPower()
		return m.Start
	},
	"paused": func(_ *whole.Cluster, m *whole.Machine) func() {
		m.Pause()
		return m.Resume
	},
	"stuck disk": func(_ *whole.Cluster, m *whole.Machine) func() { return m.FreezeDisk() },
}

func TestAStandbyOfThreeNodesTakesANewTableWhileOneIsAway(t *testing.T) {
	for name, leave := range absences {
		t.Run(name, func(t *testing.T) {
			whole.RunSeeds(t, 3, func(w *whole.World) {
				s, c := follow(w)
				awaitJob(c, at(s.newest))
				away := int(w.Seed % 3)
				back := leave(c, c.Nodes()[away])
				time.Sleep(20 * time.Second)
				s.put("d", "key", "in a new table")
				s.Run("freeze")
				s.addPoint()
				w.Must(promoteWithin(c, time.Minute, "standby"))
				c.Run("put", "d", "later", "on two copies")
				s.now["d"]["later"] = "on two copies"

				back()
				holds(c, "", s.now)
				awaitLoads(c)
				c.Nodes()[(away+1)%3].CutPower()
				if got := c.Run("get", "d", "later"); !strings.Contains(got, "on two copies") {
					w.Errorf("the returned node and one other have %q", got)
				}
			})
		})
	}
}

func TestAStandbyLoadsWithoutADeadNodeBesideAnotherIrregularity(t *testing.T) {
	for name, irregular := range map[string]func(*whole.Cluster) (live whole.Machines){
		"maintenance": func(c *whole.Cluster) whole.Machines {
			c.Run("node", "maintain", "node-1")
			return c.Nodes()
		},
		"a node that died earlier": func(c *whole.Cluster) whole.Machines {
			c.AddNode().Start()
			c.Run("nodes", "--wait", "4")
			c.Nodes()[0].CutPower()
			time.Sleep(5 * time.Minute) // until its replicas have been replaced
			return c.Nodes()[1:]
		},
	} {
		t.Run(name, func(t *testing.T) {
			whole.Run(t, func(w *whole.World) {
				s, c := follow(w)
				live := irregular(c)
				setRates(live, 200<<10)
				s.put("d", "key", "in a new table")
				s.putMany("d", 40, 50<<10, true)
				s.Run("freeze")
				s.addPoint()
				watchJob(c, "standby", time.Minute, func(job *api.Job) bool { return job.Phase == "load" })
				time.Sleep(time.Second)
				live[2].CutPower()
				w.Must(promoteWithin(c, 2*time.Minute, "standby"))
				c.Run("get", "d", "key")
			})
		})
	}
}

// awaitLoads waits until no job runs or is paused.
func awaitLoads(c *whole.Cluster) {
	c.Within(5*time.Minute, func() error {
		for line := range strings.Lines(c.Run("jobs", "--json")) {
			if job := jobOf(c.World, line); job.State == "running" || job.State == "paused" {
				return fmt.Errorf("a job is %+v", job)
			}
		}
		return nil
	})
}

func TestAStandbyKeepsUpWithManyNewTablesWhileOneOfThreeNodesIsAway(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, c := follow(w)
		away := c.Nodes()[0]
		away.Kill()
		for i := range 12 { // more than may load at once
			s.put(fmt.Sprint("new", i), "key", "new")
			s.put(fmt.Sprint("new", i/2), "key", fmt.Sprint("changed ", i))
			if i == 6 {
				s.Run("table", "drop", "new0", "--yes")
				delete(s.now, "new0")
				leader := c.Leader()
				leader.Kill()
				leader.Start()
			}
			s.addPoint()
			awaitJob(c, at(s.newest))
		}
		away.Start()
		c.Run("job", "promote", "standby")
		holds(c, "", s.now)
		awaitLoads(c)
	})
}

func TestAStandbysLoadGoesOnWhenOneOfThreeNodesLeavesInItsMiddle(t *testing.T) {
	whole.RunSeeds(t, 6, func(w *whole.World) {
		seed, data := w.Store.Generate("seed", gen.Config{Tables: 3, Files: 12, Bytes: 6 << 20, UniformFiles: true, Seed: w.Seed})
		s, c := follow(w)
		s.Run("restore", seed, "--shard-size", "1MiB")
		s.Run("freeze")
		awaitJob(c, at(s.newest))
		c.Run("job", "limit", "standby", "1MB/s")
		s.addPoint()
		time.Sleep(time.Second + time.Duration(w.Random.IntN(10_000))*time.Millisecond)
		back := absences[slices.Sorted(maps.Keys(absences))[w.Random.IntN(len(absences))]](c, c.Nodes()[w.Seed%3])
		w.Must(promoteWithin(c, 2*time.Minute, "standby"))
		if table := data.TableName(0); c.Run("export", "--tables", table) != s.Run("export", "--tables", table) {
			w.Errorf("two nodes serve other pairs of %s than the source", table)
		}
		back()
		awaitLoads(c)
		c.Holds(data, "")
	})
}
