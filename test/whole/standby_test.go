package whole_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/lab/emulator"
	"github.com/longshore-db/longshore/test/whole"
)

// tableNames are few, so that changes often reuse and exchange them.
var tableNames = strings.Fields("a b c d e f")

// contents are a cluster's tables: by name, the pairs of each.
type contents map[string]map[string]string

// A source is a cluster that changes at random, and remembers what each of its recovery points must hold.
type source struct {
	*whole.Cluster
	url    string
	now    contents
	points map[string]contents
	newest string
}

func newSource(w *whole.World, name string) *source {
	s := &source{Cluster: w.NewCluster(name, 3), url: w.Store.URL("repo"), now: contents{}, points: map[string]contents{}}
	for _, table := range tableNames[:3] {
		s.put(table, "key", table)
	}
	return s
}

func (s *source) put(table, key, value string) {
	if s.now[table] == nil {
		s.Run("table", "create", table)
		s.now[table] = map[string]string{}
	}
	s.write("put", table, key, value)
	s.now[table][key] = value
}

// write repeats a put or delete, once, if its outcome is unknown. When another cluster's faults make the network forget
// its connections, the source's go too.
func (s *source) write(args ...string) {
	s.Helper()
	command := s.Start(args...)
	if _, _, stderr := command.Wait(); strings.Contains(stderr, "outcome unknown") && s.Network.HasForgotten() {
		command = s.Start(args...)
	}
	command.Succeeds()
}

func (s *source) rename(from, to string) {
	s.Run("table", "rename", from, to)
	s.now[to] = s.now[from]
	delete(s.now, from)
}

// change makes one random change. Keys and values are few, so that different tables often have the same pairs.
func (s *source) change(random func(int) int) {
	table, other := tableNames[random(len(tableNames))], tableNames[random(len(tableNames))]
	key := fmt.Sprint("k", random(3))
	switch kind := random(8); {
	case kind < 3 || s.now[table] == nil:
		s.put(table, key, fmt.Sprint(random(2)))
	case kind == 3:
		s.write("delete", table, key)
		delete(s.now[table], key)
	case kind == 4 && len(s.now) > 1:
		s.Run("table", "drop", table, "--yes")
		delete(s.now, table)
	case s.now[other] == nil:
		s.rename(table, other)
	case table != other:
		s.rename(table, "spare")
		s.rename(other, table)
		s.rename("spare", other)
	}
}

func (s *source) addPoint(flags ...string) {
	s.Within(10*time.Minute, func() error { // a store that denies access gets a backup refused
		backup := s.Start(append([]string{"backup", "--repo", s.url, "--json"}, flags...)...)
		if backup.Err() == nil {
			s.newest = jobOf(s.World, backup.Succeeds()).Point
		}
		return backup.Err()
	})
	s.points[s.newest] = contents{}
	for table, pairs := range s.now {
		s.points[s.newest][table] = maps.Clone(pairs)
	}
}

type shownJob struct{ State, Reason, Point string }

func jobOf(w *whole.World, output string) (job shownJob) {
	w.Helper()
	w.Must(json.Unmarshal([]byte(output), &job))
	return job
}

// awaitJob waits until the standby is as wanted.
func awaitJob(c *whole.Cluster, wanted func(shownJob) bool) {
	c.Helper()
	c.Within(5*time.Minute, func() error {
		if job := jobOf(c.World, c.Run("job", "show", "standby", "--json")); !wanted(job) {
			return fmt.Errorf("the standby is %+v", job)
		}
		return nil
	})
}

func at(point string) func(shownJob) bool {
	return func(job shownJob) bool { return job.Point == point && job.State == "running" }
}

func pausedFor(reason string) func(shownJob) bool {
	return func(job shownJob) bool { return job.State == "paused" && strings.Contains(job.Reason, reason) }
}

// holds fails the test unless a cluster has exactly these tables, on every replica.
func holds(c *whole.Cluster, prefix string, want contents) {
	c.Helper()
	reader, got := c.Client(client.WithTimeout(time.Minute)), contents{}
	defer reader.Close()
	for line := range strings.Lines(c.Run("tables", "--json")) {
		var table struct{ Name string }
		c.Must(json.Unmarshal([]byte(line), &table))
		pairs := map[string]string{}
		for pair, err := range reader.Scan(c.Context(), table.Name, client.Range{}) {
			c.Must(err)
			pairs[string(pair.Key)] = string(pair.Value)
		}
		got[strings.TrimPrefix(table.Name, prefix)] = pairs
	}
	if !maps.EqualFunc(got, want, maps.Equal) {
		c.Fatalf("%s has %v, and should have %v", c.Name, got, want)
	}
	c.Within(5*time.Minute, func() error { return c.Start("verify").Err() })
}

func refused(command *whole.Command, t testing.TB, want string) {
	t.Helper()
	if status, _, stderr := command.Wait(); status == 0 || !strings.Contains(stderr, want) {
		t.Fatalf("the command exited with %d, and said %q; want a refusal with %q", status, stderr, want)
	}
}

// watchHidden tries to read and write every table, and fails the test if that works before promoted is set.
func watchHidden(c *whole.Cluster, prefix string, promoted *atomic.Bool) (done chan struct{}) {
	done, reader := make(chan struct{}), c.Client(client.WithTimeout(time.Second))
	go func() {
		defer close(done)
		defer reader.Close()
		for i := 0; !promoted.Load() && c.Context().Err() == nil; i++ {
			table := prefix + tableNames[i%len(tableNames)]
			if _, err := reader.Get(c.Context(), table, []byte("key")); (err == nil || errors.Is(err, client.ErrNoSuchKey)) && !promoted.Load() {
				c.Errorf("%s is readable before the promotion", table)
			}
			time.Sleep(300 * time.Millisecond)
		}
	}()
	return done
}

// Faults strike the standby and the store while it follows and while it is promoted. The source only waits for the store.
func TestAStandbyOpensExactlyOnePointUnderFaults(t *testing.T) {
	whole.RunSeeds(t, 8, func(w *whole.World) {
		prefix, now, seeds := []string{"", "new/"}[w.Random.IntN(2)], w.Seed%2 == 0, w.Random.Perm(1000)
		random := func(n int) int { // the faults have w.Random to themselves
			seeds = append(seeds[1:], seeds[0])
			return seeds[0] % n
		}
		s, c := newSource(w, "old"), w.NewCluster("new", 3+w.Random.IntN(4))
		s.addPoint()
		args := []string{"restore", s.url, "--follow", "--id", "standby"}
		if prefix != "" {
			args = append(args, "--prefix", prefix)
		}
		c.Run(args...)
		var promoted atomic.Bool
		watched, faulted := watchHidden(c, prefix, &promoted), make(chan struct{})
		go func() {
			defer close(faulted)
			c.Inflict(2*time.Minute, whole.Faults...)
		}()
		for end := time.Now().Add(time.Duration(60+random(60)) * time.Second); time.Now().Before(end); time.Sleep(time.Duration(random(8000)) * time.Millisecond) {
			for range random(4) {
				s.change(random)
			}
			s.addPoint()
		}
		promoted.Store(true)
		<-watched
		args = []string{"job", "promote", "standby", "--json"}
		if now {
			defer w.Store.Silence()()
			args = append(args, "--now")
		}
		promotion := c.Start(args...)
		if <-faulted; promotion.Err() != nil { // the cluster may have been unavailable to it
			promotion = c.Start(args...)
		}
		job := jobOf(w, promotion.Succeeds())
		if !now && job.Point != s.newest {
			w.Fatalf("the standby opened point %s, and the newest is %s", job.Point, s.newest)
		}
		holds(c, prefix, s.points[job.Point])
	})
}

// follow returns a standby that has caught up with a new source.
func follow(w *whole.World) (*source, *whole.Cluster) {
	s, c := newSource(w, "old"), w.NewCluster("new", 3)
	s.addPoint()
	c.Run("restore", s.url, "--follow", "--id", "standby")
	return s, c
}

func TestAStandbyLoadsNoTableThatItHasHadUnderAnyName(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, c := follow(w)
		before := tableIDs(c)
		s.rename("a", "spare")
		s.rename("b", "a")
		s.rename("spare", "b")
		s.put("c", "key", "changed")
		s.addPoint()
		awaitJob(c, at(s.newest))
		if after := tableIDs(c); after["a"] != before["b"] || after["b"] != before["a"] || after["c"] != before["c"] {
			w.Errorf("the tables' ids went from %v to %v", before, after)
		}
		c.Run("job", "promote", "standby")
		holds(c, "", s.now)
	})
}

func TestAStandbyThatLosesItsStoreInMidPointOpensThePointBefore(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, c := follow(w)
		whole, value := s.newest, make([]byte, 30_000)
		for i := range value {
			value[i] = byte('a' + w.Random.IntN(26))
		}
		s.put("a", "key", string(value))
		s.put("new", "key", "new")
		c.Run("job", "limit", "standby", "100B/s")
		s.addPoint()
		w.Within(time.Minute, func() error {
			if tables := c.Run("tables"); !strings.Contains(tables, "new") {
				return fmt.Errorf("the load has not begun: %s", tables)
			}
			return nil
		})
		defer w.Store.Silence()()
		c.Run("job", "promote", "standby", "--now")
		holds(c, "", s.points[whole])
	})
}

func TestACancelledStandbyKeepsItsTablesUntilToldOtherwise(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, c := follow(w)
		refused(c.Start("table", "drop", "a", "--yes"), w, "belongs to the standby")
		c.Run("job", "cancel", "standby")
		refused(c.Start("get", "a", "key"), w, "being restored")
		refused(c.Start("restore", s.url, "--replace"), w, "being restored")
		c.Run("table", "drop", "a", "--yes")
		c.Run("job", "promote", "standby", "--rehearsal") // which loads that table again
		holds(c, "", s.now)

		c.Run("restore", s.url, "--follow", "--id", "second", "--prefix", "second/")
		c.Run("job", "cancel", "second", "--discard")
		refused(c.Start("job", "promote", "second", "--now"), w, "--discard")
		holds(c, "", s.now)
	})
}

func TestAStandbyGivesItsPointUpOnlyForALaterOneOfItsSource(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, c := follow(w)
		other := newSource(w, "other")
		other.put("a", "key", "test data")
		other.addPoint("--take-over")
		awaitJob(c, pausedFor("is from cluster"))
		if status, stdout, _ := c.Start("status").Wait(); status == 0 || !strings.Contains(stdout, "is from cluster") {
			w.Errorf("status exits with %d, and says %s", status, stdout)
		}
		c.Run("job", "promote", "standby", "--now")
		holds(c, "", s.now)
	})
}

func TestAStandbyWaitsForANameThatALiveTableHas(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, c := follow(w)
		for _, change := range []func(){func() { s.rename("a", "own") }, func() { s.put("own", "key", "changed") }} {
			c.Start("table", "create", "own").Wait() // the second time, it is still there
			change()
			s.addPoint()
			time.Sleep(30 * time.Second)
			awaitJob(c, pausedFor(`"own"`))
		}
		c.Run("table", "drop", "own", "--yes")
		c.Run("job", "promote", "standby")
		holds(c, "", s.now)
	})
}

func TestAPromotionNowDiscardsWhatWasLoadedForTheNextPoint(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, c := follow(w)
		first := s.newest
		c.Run("table", "create", "own")
		s.rename("a", "own") // which keeps the point from being applied
		s.put("b", "key", "changed")
		s.put("new", "key", "new")
		s.addPoint()
		awaitJob(c, pausedFor(`"own"`))
		c.Run("job", "promote", "standby", "--now")
		c.Run("table", "drop", "own", "--yes")
		holds(c, "", s.points[first])
	})
}

func TestAStandbyPassesOverADamagedPoint(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, c := follow(w)
		objects := func() []string {
			names, err := filepath.Glob(filepath.Join(w.Store.Dir, "repo/data/*/*/*/*/*"))
			w.Must(err)
			return names
		}
		c.Run("job", "pause", "standby")
		before := objects()
		s.put("d", "key", "new")
		s.addPoint()
		for _, name := range slices.DeleteFunc(objects(), func(name string) bool { return slices.Contains(before, name) }) {
			w.Must(os.Remove(name))
		}
		c.Run("job", "resume", "standby")
		awaitJob(c, pausedFor("is failed"))
		s.addPoint("--full")
		awaitJob(c, at(s.newest))
		c.Run("job", "promote", "standby")
		holds(c, "", s.now)
	})
}

// Its success would open no table.
func TestARestoreDoesNotAttachToAStandbysLoad(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, c := newSource(w, "old"), w.NewCluster("new", 3)
		s.addPoint()
		c.Run("restore", s.url, "--follow", "--id", "standby", "--rate-limit", "10B/s", "--detach")
		time.Sleep(5 * time.Second)
		refused(c.Start("restore", s.url, "--point", s.newest), w, "already taken")
		refused(c.Start("restore", s.url, "--id", "restore-2"), w, "choose another --id")
		refused(c.Start("job", "promote", "standby", "--now"), w, "not loaded a whole point")
	})
}

func TestAPromotionTakesTheRepositoryOver(t *testing.T) {
	for flags, takesOver := range map[string]bool{"": true, "--now": true, "--rehearsal": false, "--now --rehearsal": false} {
		t.Run(flags, func(t *testing.T) {
			whole.Run(t, func(w *whole.World) {
				s, c := follow(w)
				summary := c.Run(append([]string{"job", "promote", "standby"}, strings.Fields(flags)...)...)
				if flags == "" {
					refused(s.Start("backup", "--repo", s.url), w, "has taken the repository over")
				}
				if !strings.Contains(summary, "not frozen") || strings.Contains(summary, "took the repository over") != (flags == "") {
					w.Errorf("the summary is %s", summary)
				}
				if !takesOver {
					refused(c.Start("backup", "--repo", s.url), w, "--take-over")
					s.addPoint()
					return
				}
				var point struct {
					Bytes int64
					Added int64 `json:"added_bytes"`
				}
				if w.Must(json.Unmarshal([]byte(c.Run("backup", "--repo", s.url, "--json")), &point)); point.Added >= point.Bytes {
					w.Errorf("the first point is not incremental: %+v", point)
				}
				refused(s.Start("backup", "--repo", s.url), w, "has taken the repository over")
				s.addPoint("--take-over")
				refused(c.Start("backup", "--repo", s.url), w, "has taken the repository over")
			})
		})
	}
}

func TestAfterAMigrationTheOldClusterIsToldToCancelItsBackup(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, c := follow(w)
		s.Run("backup", "--repo", s.url, "--every", "1m", "--id", "points")
		s.Run("freeze")
		s.addPoint()
		c.Run("job", "promote", "standby")
		time.Sleep(2 * time.Minute)
		status := fails(s.Cluster, 1, "needs an operator", "status")
		if before, _, found := strings.Cut(status, "--take-over"); !found || !strings.Contains(before, "job cancel") || !strings.Contains(status, "leave it frozen") {
			w.Errorf("the status is %s", status)
		}
		for _, want := range []string{"Job points: cancelled.", "Job points was already cancelled."} {
			if got := s.Run("job", "cancel", "points"); !strings.HasPrefix(got, want) {
				w.Errorf("the cancel said %q, want %q", got, want)
			}
		}
	})
}

func TestAPromotionTakesNothingFromALaterOwner(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, c := follow(w)
		first, some := w.NewCluster("first", 3), w.NewCluster("some", 3)
		first.Run("restore", s.url, "--follow", "--id", "standby")
		some.Run("restore", s.url, "--follow", "--id", "standby", "--exclude", "a")
		some.Run("job", "promote", "standby")
		s.addPoint()
		first.Run("job", "promote", "standby")
		c.Run("job", "promote", "standby", "--detach")
		awaitJob(c, pausedFor("another cluster has taken the repository over"))
		c.Run("job", "promote", "standby", "--now")
		refused(c.Start("backup", "--repo", s.url), w, "--take-over")
		first.Run("backup", "--repo", s.url)
	})
}

func TestAPromotionTakesARepositoryOverOnlyOnce(t *testing.T) {
	whole.RunSeeds(t, 2, func(w *whole.World) {
		s, c := follow(w)
		saved := w.Store.URL("saved")
		c.Run("backups", "copy", s.url, saved)
		c.Run([]string{"job", "promote", "standby", "--now"}[:3+w.Seed%2]...)
		c.Run("backup", "--repo", s.url)
		c.Run("backups", "copy", saved, s.url, "--take-over")
		refused(c.Start("backup", "--repo", s.url), w, "--take-over")
	})
}

func TestAMoveBackDisputesNoPoint(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, c := follow(w)
		c.Run("job", "promote", "standby")
		c.Run("backup", "--repo", s.url)
		s.Run("table", "drop", "--tables", "*", "--yes")
		s.Run("restore", s.url, "--follow", "--id", "back")
		c.Run("put", "a", "key", "later")
		s.now["a"]["key"] = "later"
		c.Run("backup", "--repo", s.url)
		s.Run("job", "promote", "back")
		holds(s.Cluster, "", s.now)
		s.Run("inspect", s.url)
	})
}

func TestAPromotionTakesOverTheOriginalAndNotItsLaggingCopy(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, c, near := newSource(w, "old"), w.NewCluster("new", 3), w.Store.URL("near")
		s.addPoint()
		c.Run("backups", "copy", s.url, near)
		c.Run("restore", near, "--mirror", s.url, "--follow", "--id", "standby")
		s.put("a", "key", "last")
		s.addPoint()
		c.Run("job", "promote", "standby")
		holds(c, "", s.now)
		c.Run("backup", "--repo", s.url)
		c.Run("backups", "copy", s.url, near)
	})
}

func TestAPromotionThatCannotEndLeavesTheSourceItsRepository(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, c := follow(w)
		c.Run("table", "create", "own")
		s.rename("a", "own")
		s.addPoint()
		c.Run("job", "promote", "standby", "--detach")
		awaitJob(c, pausedFor(`"own"`))
		refused(c.Start("restore", s.url, "--follow", "--id", "standby"), w, "promoted")
		s.addPoint()
	})
}

// Each load takes longer than the source's interval, so the standby never has the newest point.
func TestAPromotionEndsBesideASourceThatKeepsAddingPoints(t *testing.T) {
	whole.RunSeeds(t, 2, func(w *whole.World) {
		s, c := follow(w)
		c.Run("job", "limit", "standby", "100B/s")
		s.Run("backup", "--repo", s.url, "--every", "2s")
		clients := startWriters(s.Cluster)
		defer clients.stop()
		time.Sleep(10 * time.Second)
		job := jobOf(w, c.Run([]string{"job", "promote", "standby", "--json", "--rehearsal"}[:4+w.Seed%2]...))
		if newest := s.Run("inspect", s.url); w.Seed%2 == 0 && !strings.Contains(newest, job.Point) {
			w.Errorf("the standby opened %s, and the repository has %s", job.Point, newest)
		}
	})
}

func TestAStandbyGoesOnWhileAnEarlierLoadCannotEnd(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, c := newSource(w, "old"), w.NewCluster("new", 6)
		s.addPoint()
		c.Run("restore", s.url, "--follow", "--id", "standby")
		c.Zone(1).Each((*whole.Machine).Kill)
		for i := range 4 {
			s.put("a", "key", fmt.Sprint(i))
			s.addPoint()
			awaitJob(c, func(job shownJob) bool { return job.Point == s.newest })
		}
		if jobs := c.Run("jobs"); strings.Count(jobs, "restore-") > 3 {
			w.Errorf("the loads pile up: %s", jobs)
		}
	})
}

func TestAStandbyKeepsTheTablesThatABackupLeftOut(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, c := follow(w)
		w.Must(os.RemoveAll(filepath.Join(w.Store.Dir, "repo")))
		s.Run("backup", "--repo", s.url, "--tables", "a", "--take-over")
		awaitJob(c, pausedFor("or a copy of its disks"))
		c.Run("job", "resume", "standby")
		awaitJob(c, pausedFor("left out the table"))
		c.Run("job", "promote", "standby", "--now")
		holds(c, "", s.now)
	})
}

func TestAStandbyOutlastsAMirrorAndAPattern(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, c, vault := newSource(w, "old"), w.NewCluster("new", 3), w.NewStore("vault", emulator.Config{})
		s.addPoint()
		c.Run("backups", "copy", s.url, vault.URL("copy"))
		c.Run("restore", s.url, "--mirror", vault.URL("copy"), "--follow", "--id", "standby", "--tables", "a", "--tables", "b", "--tables", "c")
		defer vault.Silence()()
		s.Run("table", "drop", "b", "--yes")
		delete(s.now, "b")
		s.put("a", "key", "last")
		s.addPoint()
		c.Run("job", "promote", "standby")
		holds(c, "", s.now)
	})
}

func TestAStandbyGoesOnBesideARestoreAtItsSource(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, c := follow(w)
		s.Run("restore", s.url, "--prefix", "before/", "--id", "side", "--rate-limit", "1B/s", "--detach")
		s.put("a", "key", "last")
		s.addPoint("--allow-partial")
		awaitJob(c, at(s.newest))

		s.Run("table", "drop", "b", "--yes")
		s.Run("table", "drop", "c", "--yes")
		s.Run("restore", s.url, "--tables", "b", "--tables", "c", "--rate-limit", "1B/s", "--detach")
		s.addPoint("--allow-partial")
		awaitJob(c, pausedFor(`left out the table "b"`))
		c.Run("job", "promote", "standby", "--now")
		refused(c.Start("job", "promote", "standby"), w, "--now")
		holds(c, "", s.now)
	})
}
