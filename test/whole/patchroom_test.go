package whole_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/limits"
	"github.com/longshore-db/longshore/test/whole"
)

// expectValues checks the first key of each of a grid's tables.
func (g grid) expectValues(c *whole.Cluster, size int) {
	c.Helper()
	for i := range g.tables {
		if value := strings.TrimSpace(c.Run("get", g.table(i), "k000")); len(value) != size {
			c.Fatalf("table %s has a value of %d bytes, want %d", g.table(i), len(value), size)
		}
	}
}

// expectRefusal checks that a restore and its dry run are both refused, with some words.
func expectRefusal(c *whole.Cluster, args []string, words ...string) {
	c.Helper()
	for _, args := range [][]string{append(slices.Clone(args), "--dry-run"), args} {
		err := runWithin(c, 5*time.Minute, args...)
		for _, word := range words {
			if err == nil || !strings.Contains(err.Error(), word) {
				c.Fatalf("%v should be refused with %q: %v", args, word, err)
			}
		}
	}
}

func expectDisksBelow(c *whole.Cluster, fullest func() uint64, percent uint64) {
	c.Helper()
	if peak := fullest(); peak > percent {
		c.Errorf("a disk has reached %d%%", peak)
	}
}

func TestARollbackOfManyTablesDoesNotFillTheDisks(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c, g := w.NewCluster("main", 3), grid{30, 10}
		url := g.damaged(c, plainValues(100<<10), plainValues(1))
		shrinkDisks(c, 100<<20, 70) // any one table's changes fit, and so do second copies of all
		if plan := c.Run("restore", url, "--replace", "--dry-run"); !strings.Contains(plan, "no room for the changes") {
			w.Errorf("the plan is %s", plan)
		}
		defer expectDisksBelow(c, watchDisks(c), 87)
		c.Must(runWithin(c, time.Minute, "restore", url, "--replace", "--id", "back"))
		g.expectValues(c, 100<<10)
	})
}

func TestARollbackThatFitsNeitherWayChangesNothing(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c, g := w.NewCluster("main", 3), grid{20, 10}
		url := g.damaged(c, noisyValues(100<<10), plainValues(1))
		time.Sleep(time.Minute) // for compactions
		shrinkDisks(c, 200<<20, 78)
		defer expectDisksBelow(c, watchDisks(c), 87)
		expectRefusal(c, []string{"restore", url, "--replace"}, "no room for the changes", "on node-", "--emergency")
		expectRefusal(c, []string{"restore", url, "--replace", "--key-prefix", "k"}, "no room for the changes", "a range of keys")
		g.expectValues(c, 1)
	})
}

func TestALargeRollbackAboveTheLimitForLoadsNeedsEmergency(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c, g := w.NewCluster("main", 3), grid{1, 20}
		args := []string{"restore", g.damaged(c, plainValues(100<<10), plainValues(1)), "--replace", "--key-prefix"}
		shrinkDisks(c, 1<<30, 87)
		expectRefusal(c, append(args, "k"), "on node-", "--emergency")
		c.Run(append(args, "k000", "--id", "small")...)
		g.expectValues(c, 100<<10)
		c.Run(append(args, "k", "--emergency", "--id", "again")...)
		expectInPlace(c, "again", 1, 19)
	})
}

func TestARollbackGoesOnBesideOneFullDisk(t *testing.T) {
	for name, full := range map[string]func(*whole.Cluster, *api.Shard) *whole.Machine{
		"without its table": func(c *whole.Cluster, s *api.Shard) *whole.Machine { return c.Nodes().Without(holdersOf(c, s))[0] },
		"its leader's":      func(c *whole.Cluster, s *api.Shard) *whole.Machine { return c.Machine(s.Leader) },
	} {
		t.Run(name, func(t *testing.T) {
			whole.Run(t, func(w *whole.World) {
				c, g := w.NewCluster("main", map[bool]int{true: 6, false: 3}[name == "without its table"]), grid{1, 3}
				url := g.damaged(c, plainValues(10), plainValues(1))
				m := full(c, listShards(c)[0])
				free := m.FillDisk(96)
				time.Sleep(10 * time.Second)
				c.Must(runWithin(c, 10*time.Second, "restore", url, "--replace", "--key-prefix", "k000", "--id", "back", "--wait", "tables"))
				g.expectValues(c, 10)
				free()
				c.Must(unlessSucceeds(c, "back", 2*time.Minute))
				expectInPlace(c, "back", 1, 1)
			})
		})
	}
}

func TestARollbackOutlastsDisksThatAreBrieflyFull(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c, g := w.NewCluster("main", 3), grid{1, 3}
		url := g.damaged(c, plainValues(10), plainValues(1))
		var frees []func()
		c.Nodes().Each(func(m *whole.Machine) { frees = append(frees, m.FillDisk(96)) })
		time.Sleep(3 * time.Second)
		c.Run("restore", url, "--replace", "--key-prefix", "k000", "--id", "back", "--detach")
		time.Sleep(10 * time.Second)
		if job := jobNamed(c, "back"); job.State != api.JobPaused || !strings.Contains(job.Reason, "no room") {
			w.Errorf("%v", describeJob(job))
		}
		for _, free := range frees {
			free()
		}
		c.Must(unlessSucceeds(c, "back", time.Minute))
		expectInPlace(c, "back", 1, 1)
	})
}

func TestARollbackClosesNoTableOnceTheDisksHaveFilled(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c, g := w.NewCluster("main", 3), grid{10, 1}
		url := g.damaged(c, plainValues(100<<10), plainValues(1))
		c.Run("restore", url, "--replace", "--key-prefix", "k", "--id", "back", "--max-pause", "525ms", "--detach") // one table at a time
		watchJob(c, "back", time.Minute, func(job *api.Job) bool { return job.Phase != "plan" && job.Phase != "compare" })
		setRates(c.Nodes(), 300<<10)
		watchJob(c, "back", time.Minute, func(job *api.Job) bool { return job.TablesDone > 0 })
		var frees []func()
		c.Nodes().Each(func(m *whole.Machine) { frees = append(frees, m.FillDisk(94)) })
		for range 2 { // the second leader finds a job that is half done
			time.Sleep(time.Minute)
			job := watchJob(c, "back", 30*time.Second, func(job *api.Job) bool { return job.State == api.JobPaused })
			if job.State != api.JobPaused || job.Phase == "switch" || !strings.Contains(job.Reason, "no room") {
				w.Fatalf("%v", describeJob(job))
			}
			leader := leadingCoordinator(c)
			leader.Stop()
			leader.Start()
		}
		for _, free := range frees {
			free()
		}
		c.Must(unlessSucceeds(c, "back", 5*time.Minute))
		g.expectValues(c, 100<<10)
	})
}

func TestTwoRollbacksDoNotCountOnTheSameRoom(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c, g := w.NewCluster("main", 3), grid{4, 100}
		url := g.damaged(c, noisyValues(100<<10), plainValues(1))
		time.Sleep(time.Minute) // for compactions
		shrinkDisks(c, 200<<20, 55)
		setRates(c.Nodes(), 8<<20)
		defer expectDisksBelow(c, watchDisks(c), 87)
		for i := range g.tables {
			c.Run("restore", url, "--replace", "--tables", g.table(i), "--key-prefix", "k", "--id", g.table(i), "--detach")
		}
		succeeded := 0
		for i := range g.tables {
			job := watchJob(c, g.table(i), 5*time.Minute, func(*api.Job) bool { return false })
			if job.State == api.JobSucceeded {
				succeeded++
			} else if !job.Ended() || !strings.Contains(job.Reason, "nothing was changed") {
				w.Errorf("%v", describeJob(job))
			}
		}
		if succeeded == 0 {
			w.Error("none has succeeded")
		}
	})
}

func TestAStandbyWithoutRoomForAPointOpensTheOneBefore(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, c := follow(w)
		shrinkDisks(c, 100<<20, 83)
		defer expectDisksBelow(c, watchDisks(c), 87)
		s.putMany("a", 100, 100<<10, true) // there is room to download these, and not to write them too
		s.addPoint()
		s.Machines().Each((*whole.Machine).Kill)
		job := watchJob(c, "standby", 30*time.Second, func(job *api.Job) bool { return job.State == api.JobPaused || job.Phase == "patch" })
		if job.State != api.JobPaused || !strings.Contains(job.Reason, "no room") && !strings.Contains(job.Reason, "too small") {
			w.Errorf("%v", describeJob(job))
		}
		c.Must(promoteWithin(c, 10*time.Second, "standby", "--now"))
		c.Run("get", "b", "key")
	})
}

func TestAStandbyGoesAsFarAsFitsAndOnOnceItHasRoom(t *testing.T) {
	for name, flags := range map[string][]string{"listed": nil, "compared": {"--full"}} {
		t.Run(name, func(t *testing.T) {
			whole.Run(t, func(w *whole.World) {
				s, c := follow(w)
				s.Run("backup", "--repo", s.url, "--every", "1h") // whose points list their changes
				s.put("c", "key", "changed")
				s.addPoint()
				awaitJob(c, at(s.newest))
				c.Run("job", "pause", "standby")
				shrinkDisks(c, 100<<20, 78)
				s.put("b", "key", "changed")
				s.addPoint()
				fitting := s.newest
				s.putMany("a", 100, 100<<10, true)
				s.addPoint(flags...)
				fullest := watchDisks(c)
				c.Run("job", "resume", "standby")
				time.Sleep(3 * time.Minute)
				if job := jobNamed(c, "standby"); job.State != api.JobPaused || flags == nil && job.Point != fitting {
					w.Errorf("it should be paused at %s: %v", fitting, job)
				}
				if expectDisksBelow(c, fullest, 87); len(patchHolders(c)) > 0 {
					w.Error("the files of the dropped patch are left")
				}
				shrinkDisks(c, 200<<20, 40)
				c.Must(promoteWithin(c, 2*time.Minute, "standby"))
				holds(c, "", s.now)
			})
		})
	}
}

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
		c.Run("job", "pause", "back") // so that the writes of the first switch are no longer under way
		time.Sleep(10 * time.Second)
		if grown := heapBesideDisks() - before; grown > 60e6 {
			w.Errorf("80 MB of keys differ, and the heap has grown by %.0f MB", grown/1e6)
		}
	})
}

func TestARollbackOfMoreKeysThanANodeCanNote(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		limits.Assume(64 << 20) // for 175,000
		c, g, url := w.NewCluster("main", 3), grid{2, 100_000}, w.Store.URL("good")
		c.Run("import", g.file(w, plainValues(1)), "--to", url)
		for i := range g.tables {
			c.Run("table", "create", g.table(i))
		}
		expectRefusal(c, []string{"restore", url, "--replace", "--key-prefix", "k"}, "memory to note", "fewer tables or keys")
		if c.Start("get", g.table(0), "k000").Err() == nil || c.Start("get", g.table(1), "k000").Err() == nil {
			w.Error("a table has changed")
		}
		c.Run("restore", url, "--replace", "--id", "whole")
		g.expectValues(c, 1)
	})
}
