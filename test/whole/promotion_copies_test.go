package whole_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/test/whole"
)

func TestAPromotionNamesTheCopyThatLacksItsPoint(t *testing.T) {
	faults := map[string]func(*whole.Machine) (mend func()){
		"killed": func(m *whole.Machine) func() { m.Kill(); return m.Start },
		"paused": func(m *whole.Machine) func() { m.Pause(); return func() { m.Kill(); m.Start() } },
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			whole.Run(t, func(w *whole.World) {
				s, c := follow(w)
				time.Sleep(10 * time.Second)
				stale := c.Nodes().Without(whole.Machines{c.Machine(listShards(c)[0].Leader)})[0]
				mend := fault(stale)
				s.put("a", "key", "later")
				s.Run("freeze")
				s.addPoint()
				if summary := c.Run("job", "promote", "standby"); !strings.Contains(summary, "replicas on "+stale.Name+" were not known") {
					w.Fatalf("the summary is %s", summary)
				}
				if got := c.Run("get", "a", "key"); got != "later\n" {
					w.Fatalf("the key has %q", got)
				}

				lost := c.Nodes().Without(whole.Machines{stale})
				lost.Each(func(m *whole.Machine) { m.ReplaceDisk("") })
				lost.Each((*whole.Machine).Start)
				mend()
				var risks string
				c.Within(5*time.Minute, func() error {
					command := c.Start("recover", "--shard", "all", "--dry-run")
					_, risks, _ = command.Wait()
					return command.Err()
				})
				if !strings.Contains(risks, "older than the point") {
					w.Errorf("the risks are %s", risks)
				}
				c.Run("recover", "--shard", "all", "--yes")
				if summary := c.Run("job", "show", "standby"); !strings.Contains(summary, "may not be at that point") || strings.Contains(summary, "Checksums") {
					w.Errorf("the summary is %s", summary)
				}
				c.Run("restore", s.url, "--replace", "--id", "mend", "--point", s.newest)
				holds(c, "", s.now)
			})
		})
	}
}

func TestACopyThatIsCatchingUpHasAPromotionsPointOrIsNamed(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, c := follow(w)
		time.Sleep(10 * time.Second)
		slow := c.Nodes().Without(whole.Machines{c.Machine(listShards(c)[0].Leader)})[0]
		slow.Pause() // so that it has all of the patch to catch up with
		s.putMany("a", 20, 10<<10, true)
		s.Run("freeze")
		s.addPoint()
		awaitJob(c, at(s.newest))
		slow.SetRate(100 << 10)
		slow.Resume()
		time.Sleep(500 * time.Millisecond)
		c.Run("job", "promote", "standby")
		lost := c.Nodes().Without(whole.Machines{slow})
		named := slices.Contains(jobNamed(c, "standby").Following.NodesBehind, slow.Name)
		lost.Each(func(m *whole.Machine) { m.ReplaceDisk("") })
		lost.Each((*whole.Machine).Start)
		slow.SetRate(0)
		c.Within(5*time.Minute, func() error { return c.Start("recover", "--shard", "all", "--yes").Err() })
		if !named {
			holds(c, "", s.now)
		} else if summary := c.Run("job", "show", "standby"); !strings.Contains(summary, "may not be at that point") {
			w.Errorf("the summary is %s", summary)
		}
	})
}

func TestAPromotionNamesTheCopiesThatHaveYetToLoad(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, c := newSource(w, "old"), w.NewCluster("new", 3)
		url, _ := w.Store.Generate("b", gen.Config{Tables: 4, Files: 8, Bytes: 16 << 20, Seed: w.Seed})
		s.Run("restore", url)
		s.addPoint()
		c.Run("restore", s.url, "--follow", "--id", "standby", "--source", "store", "--shard-size", "2MiB", "--ready-copies", "1", "--rate-limit", "500kB/s")
		if summary := c.Run("job", "promote", "standby"); !strings.Contains(summary, "fewer than three copies") {
			w.Errorf("the summary is %s", summary)
		}
	})
}

func TestAPromotionGivesTheAgeOfItsOldestReading(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		_, c := follow(w)
		first := jobNamed(c, "standby")
		if first.Following.ReadSinceUnixMs != first.StartedUnixMs {
			w.Errorf("before any read-back, the job is %v", first)
		}
		time.Sleep(10 * time.Minute)
		summary, job := c.Run("job", "promote", "standby"), jobNamed(c, "standby")
		age := time.Since(time.UnixMilli(job.Following.ReadSinceUnixMs))
		if age < time.Minute || age > 4*time.Minute || !strings.Contains(summary, "Last read") || len(job.Following.NodesBehind) > 0 {
			w.Errorf("the oldest reading is %v old, and the summary is %s", age, summary)
		}
	})
}
