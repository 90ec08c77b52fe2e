package whole_test

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/test/whole"
)

var failBack = []string{"--follow", "--replace", "--id", "standby"}

func (all contents) clone() contents {
	cloned := contents{}
	for table, pairs := range all {
		cloned[table] = maps.Clone(pairs)
	}
	return cloned
}

// promoted opens a standby, and returns it as the source from now on.
func promoted(old *source, c *whole.Cluster, id string, flags ...string) *source {
	point := jobOf(c.World, c.Run(append([]string{"job", "promote", id, "--json"}, flags...)...)).Point
	return &source{Cluster: c, url: old.url, now: old.points[point].clone(), points: old.points}
}

func TestClustersTakeTurnsUnderFaults(t *testing.T) {
	whole.RunSeeds(t, 4, func(w *whole.World) {
		seeds := w.Random.Perm(1000)
		random := func(n int) int { // the faults have w.Random to themselves
			seeds = append(seeds[1:], seeds[0])
			return seeds[0] % n
		}
		serving, c := follow(w)
		for turn, id := 0, "standby"; turn < 3; turn++ {
			serving.Run("freeze")
			serving.addPoint()
			old := serving
			serving, c, id = promoted(old, c, id), old.Cluster, fmt.Sprint("turn-", turn)
			holds(serving.Cluster, "", old.now)
			for range 5 {
				serving.change(random)
			}
			serving.addPoint()
			if turn == 2 {
				break
			}
			faulted := make(chan struct{})
			go func() {
				defer close(faulted)
				c.Inflict(40*time.Second, whole.Named("kill", "pause", "partition", "crash in mid-work", "empty disk", "old disk", "store")...)
			}()
			time.Sleep(time.Duration(random(10)) * time.Second)
			w.Within(10*time.Minute, func() error { return c.Start("restore", serving.url, "--follow", "--replace", "--id", id).Err() })
			for range 5 {
				serving.change(random)
				serving.addPoint()
			}
			<-faulted
		}
	})
}

func TestAFailbackLoadsNothingThatTheClusterHas(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		url, data := w.Store.Generate("b", gen.Config{Tables: 3, Files: 12, Bytes: 12 << 20, Seed: 1})
		s, c := newSource(w, "old"), w.NewCluster("new", 3)
		s.Run("restore", url, "--prefix", "big/")
		s.addPoint()
		c.Run("restore", s.url, "--follow", "--id", "standby")
		s.Run("freeze")
		s.addPoint()
		next := promoted(s, c, "standby")
		refused(s.Start(append([]string{"restore", s.url}, failBack...)...), w, "this cluster's own")
		next.put("a", "key", "later")
		c.Run("table", "drop", "b", "--yes")
		next.addPoint()

		ids, read := tableIDs(s.Cluster), w.Store.Stats().Bytes
		s.Run(append([]string{"restore", s.url}, failBack...)...)
		refused(s.Start("get", "a", "key"), w, "being restored")
		if delete(ids, "b"); !maps.Equal(ids, tableIDs(s.Cluster)) || w.Store.Stats().Bytes-read > 1<<20 {
			w.Errorf("it has read %d bytes, and the ids went from %v to %v", w.Store.Stats().Bytes-read, ids, tableIDs(s.Cluster))
		}
		s.Run("job", "promote", "standby")
		s.Run("put", "c", "key", "no longer frozen")
		if got := s.Run("get", "a", "key"); got != "later\n" && got != "later" {
			w.Errorf("a has %q", got)
		}
		s.Holds(data, "big/")
		s.Run("backup", "--repo", s.url)
	})
}

func TestAFailbackDoesNotTrustAPointOfAnEarlierFreeze(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, c := follow(w)
		s.Run("backup", "--repo", s.url, "--every", "24h", "--id", "standing")
		for i := range 8 {
			s.put("a", fmt.Sprint("large", i), fmt.Sprintf("%x", w.Random.Perm(20_000)))
		}
		s.Run("freeze", "--now")
		s.Run("job", "limit", "standing", "10kB/s")
		s.Run("backup", "--repo", s.url, "--id", "last", "--detach")
		time.Sleep(2 * time.Second)
		s.Run("unfreeze")
		for i := range 4 { // too much for the point that the unfreeze has asked for to come first
			s.put("a", fmt.Sprint("between", i), fmt.Sprintf("%x", w.Random.Perm(20_000)))
		}
		s.Run("freeze", "--now")
		if job := jobNamed(s.Cluster, "last"); job.Ended() {
			w.Fatalf("the backup was too quick: %v", job)
		}
		s.Run("job", "wait", "last")
		s.Run("job", "cancel", "standing")
		c.Run("job", "promote", "standby")
		c.Run("backup", "--repo", s.url)
		refused(s.Start(append([]string{"restore", s.url}, failBack...)...), w, "--discard-writes")
	})
}

func TestDiscardingADrillsWritesDeletesNoTableOfTheClustersOwn(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, c := follow(w)
		createWith(c, "own", "before")
		c.Run("job", "promote", "standby", "--rehearsal")
		c.Run("restore", s.url, "--tables", "a", "--prefix", "staging/")
		c.Run("table", "rename", "c", "set aside")
		own := contents{"staging/a": s.now["a"], "set aside": s.now["c"], "own": {string(theKey): "only here"}}
		c.Run("put", "a", "key", "drill")
		s.Run("table", "drop", "b", "--yes")
		delete(s.now, "b")
		s.put("new", "key", "production")
		createWith(c, "new", "drill")
		s.addPoint()
		c.Run("restore", s.url, "--follow", "--replace", "--discard-writes", "--id", "again")
		c.Run("put", "own", string(theKey), "only here")
		c.Run("job", "promote", "again", "--rehearsal")
		maps.Copy(s.now, own)
		holds(c, "", s.now)
	})
}

func TestAFormerOwnersBackupsDoNotClaimItsLaterTables(t *testing.T) {
	for _, backup := range []string{"ended", "still standing"} {
		t.Run(backup, func(t *testing.T) {
			whole.Run(t, func(w *whole.World) {
				s, c := follow(w)
				if backup == "still standing" {
					s.Run("backup", "--repo", s.url, "--every", "1h")
				}
				c.Run("job", "promote", "standby")
				c.Run("backup", "--repo", s.url)
				discard := []string{"restore", s.url, "--follow", "--replace", "--discard-writes", "--id"}
				if backup == "still standing" {
					s.Run(append(discard, "drill")...)
					s.Run("job", "promote", "drill", "--rehearsal")
				}
				createWith(s.Cluster, "own", "only here")
				s.Run(append(discard, "again")...)
				s.Run("get", "own", string(theKey))
			})
		})
	}
}

func TestAFailbackDiscardsNoWriteThatReachedNoPoint(t *testing.T) {
	for _, way := range []string{"none is left", "saved", "given up"} {
		t.Run(way, func(t *testing.T) {
			whole.Run(t, func(w *whole.World) {
				s, c := follow(w)
				next, args := promoted(s, c, "standby", "--now"), append([]string{"restore", s.url}, failBack...)
				next.put("b", "key", "later")
				next.addPoint()
				try := func() {
					t.Helper()
					refused(s.Start(args...), w, "--discard-writes")
					holds(s.Cluster, "", s.now)
				}
				s.put("a", "key", "unsaved")
				try()
				switch way {
				case "none is left":
					s.put("a", "key", "a")
					s.put("d", "key", "unsaved")
					next.now["d"] = s.now["d"] // it is in no point, so it stays
				case "saved":
					s.Run("freeze")
					s.Run("backup", "--to", w.Store.URL("part"), "--tables", "b")
					try()
					s.Run("backup", "--to", w.Store.URL("early"))
					s.Run("unfreeze")
					s.put("a", "key", "later still")
					s.Run("freeze")
					try()
					s.Run("backup", "--to", w.Store.URL("last"))
				default:
					args = append(args, "--discard-writes")
				}
				s.Run(args...)
				s.Run("job", "promote", "standby")
				holds(s.Cluster, "", next.now)
			})
		})
	}
}

func TestACancelBeforeTheFirstPointGivesTheTablesBack(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, c := follow(w)
		next := promoted(s, c, "standby")
		next.put("new", "key", "later")
		next.addPoint()
		s.put("a", "key", "unsaved")
		s.Run(append([]string{"restore", s.url, "--discard-writes", "--rate-limit", "1B/s", "--detach"}, failBack...)...)
		time.Sleep(20 * time.Second)
		refused(s.Start("get", "a", "key"), w, "being restored")
		s.Run("job", "cancel", "standby", "--discard")
		s.put("b", "key", "serves again")
		holds(s.Cluster, "", s.now)
	})
}

func TestADrillBecomesAStandbyAgain(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, c := follow(w)
		c.Run("job", "promote", "standby", "--rehearsal")
		s.put("a", "key", "later")
		s.addPoint()
		c.Run("restore", s.url, "--follow", "--replace", "--id", "again")
		c.Run("job", "promote", "again")
		holds(c, "", s.now)
	})
}

func TestAFailbackTrustsNoBackupThatIsLostOrDamaged(t *testing.T) {
	for _, way := range []string{"frozen and lost", "frozen and damaged", "damaged"} {
		t.Run(way, func(t *testing.T) {
			whole.Run(t, func(w *whole.World) {
				s, c := follow(w)
				objects := func() []string {
					names, err := filepath.Glob(filepath.Join(w.Store.Dir, "repo/data/*/*/*/*/*"))
					w.Must(err)
					return names
				}
				c.Run("job", "pause", "standby")
				before := objects()
				if s.put("d", "key", "only here"); way != "damaged" {
					s.Run("freeze")
				}
				s.addPoint()
				for _, name := range slices.DeleteFunc(objects(), func(name string) bool { return slices.Contains(before, name) }) {
					data, err := os.ReadFile(name)
					w.Must(err)
					w.Must(os.WriteFile(name, make([]byte, len(data)), 0o600))
				}
				next := promoted(s, c, "standby", "--now")
				if way == "frozen and lost" {
					w.Must(os.RemoveAll(filepath.Join(w.Store.Dir, "repo")))
					next.url = w.Store.URL("another")
				}
				next.addPoint()
				refused(s.Start(append([]string{"restore", next.url}, failBack...)...), w, "--discard-writes")
				holds(s.Cluster, "", s.now)
			})
		})
	}
}

func TestADrillDoesNotEndAFreeze(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, c := follow(w)
		s.Run("freeze")
		s.addPoint()
		promoted(s, c, "standby").addPoint()
		s.Run(append([]string{"restore", s.url, "--tables", "a"}, failBack...)...)
		refused(s.Start("job", "promote", "standby"), w, "frozen")
		refused(s.Start("put", "b", "key", "stale"), w, "frozen")
	})
}

func TestAFailbackOntoATableWithNoWholeCopyIsRefusedUnlessItsWritesAreGivenUp(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		url, data := w.Store.Generate("b", gen.Config{Tables: 1, Files: 2, Bytes: 2 << 20, Seed: 1})
		s, c, args := w.NewCluster("old", 3), w.NewCluster("new", 3), append([]string{"restore", w.Store.URL("repo")}, failBack...)
		s.Run("restore", url)
		s.Run("backup", "--repo", w.Store.URL("repo"))
		c.Run("restore", w.Store.URL("repo"), "--ready-copies", "3")
		rotEveryCopy(c)
		time.Sleep(5 * time.Minute)
		began := time.Now()
		if refused(c.Start(args...), w, "no whole copy"); time.Since(began) > 30*time.Second {
			w.Errorf("the refusal took %v", time.Since(began))
		}
		c.Run(append(args, "--discard-writes")...)
		c.Run("job", "promote", "standby")
		c.Holds(data, "")
	})
}
