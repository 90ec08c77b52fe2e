package whole_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/lab/emulator"
	"github.com/longshore-db/longshore/internal/storage/repository"
	"github.com/longshore-db/longshore/test/whole"
)

// replicate has another program copy the repository's objects, and returns the URL of that replica.
func replicate(w *whole.World) string {
	replica := filepath.Join(w.Store.Dir, "replica")
	w.Must(os.RemoveAll(replica))
	w.Must(os.CopyFS(replica, os.DirFS(filepath.Join(w.Store.Dir, "repo"))))
	return w.Store.URL("replica")
}

// said runs a command that must succeed, and returns all that it prints.
func said(c *whole.Cluster, args ...string) string {
	c.Helper()
	status, stdout, stderr := c.Start(args...).Wait()
	if status != 0 {
		c.Fatalf("%q exited with %d: %s", args, status, stderr)
	}
	return stdout + stderr
}

func mentions(w *whole.World, text string, words ...string) {
	w.Helper()
	for _, word := range words {
		if !strings.Contains(text, word) {
			w.Errorf("%q is missing from: %s", word, text)
		}
	}
}

func TestAPromotionFromACopyNeedsAnOperatorsWord(t *testing.T) {
	for _, kind := range []string{"copy", "replica", "replica of a lost store"} {
		t.Run(kind, func(t *testing.T) {
			whole.Run(t, func(w *whole.World) {
				s, c := newSource(w, "old"), w.NewCluster("new", 3)
				fill := func() string {
					if kind != "copy" {
						return replicate(w)
					}
					s.Run("backups", "copy", s.url, w.Store.URL("copy"))
					return w.Store.URL("copy")
				}
				s.addPoint()
				s.Run("freeze") // for a move that is called off
				s.addPoint()
				url := fill()
				if kind == "replica of a lost store" {
					c.Run("restore", url, "--mirror", s.url, "--follow", "--id", "standby")
				} else {
					mentions(w, said(c, "restore", url, "--follow", "--id", "standby"), "--from-copy")
				}
				s.Run("unfreeze")
				if kind == "replica of a lost store" {
					c.Run("job", "pause", "standby")
				}
				s.put("a", "key", "later")
				s.Run("freeze")
				s.addPoint()
				if kind == "replica of a lost store" {
					fill()
					w.Must(os.RemoveAll(filepath.Join(w.Store.Dir, "repo")))
					c.Run("job", "promote", "standby", "--detach")
					awaitJob(c, pausedFor("--from-copy"))
				} else {
					refused(c.Start("job", "promote", "standby"), w, "--from-copy")
					time.Sleep(time.Minute)
					mentions(w, c.Run("status"), "follows a copy")
					fill()
				}
				refused(c.Start("get", "a", "key"), w, "being restored")
				mentions(w, c.Run("job", "promote", "standby", "--from-copy"), "only a copy")
				holds(c, "", s.now)
				c.Run("backup", "--repo", url)
			})
		})
	}
}

func TestAPromotionFromACopyOutlastsItsLeader(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, c := newSource(w, "old"), w.NewCluster("new", 3)
		s.addPoint()
		c.Run("restore", replicate(w), "--follow", "--id", "standby")
		end := w.Store.Silence()
		c.Run("job", "promote", "standby", "--from-copy", "--detach")
		c.Leader().Kill()
		end()
		awaitJob(c, func(job shownJob) bool { return job.State == "succeeded" })
	})
}

func TestAPromotionTakesOverTheOriginalAndNotItsReplica(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, c := newSource(w, "old"), w.NewCluster("new", 3)
		s.addPoint()
		c.Run("restore", replicate(w), "--mirror", s.url, "--follow", "--id", "standby")
		c.Run("job", "promote", "standby")
		refused(s.Start("backup", "--repo", s.url), w, "has taken the repository over")
		c.Run("backup", "--repo", s.url)
	})
}

func TestAPromotedClusterBecomesNoStandbyOfItsOwnRepository(t *testing.T) {
	for name, flags := range map[string][]string{"taken over": nil, "not yet taken over": {"--now"}} {
		t.Run(name, func(t *testing.T) {
			whole.Run(t, func(w *whole.World) {
				s, c := follow(w)
				next := promoted(s, c, "standby", flags...)
				next.put("a", "key", "only here")
				refused(c.Start("restore", s.url, "--follow", "--replace", "--discard-writes", "--id", "back"), w, "check --cluster")
				holds(c, "", next.now)
			})
		})
	}
}

func TestAfterAPowerCutStatusNamesTheClusterThatHasTakenOver(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, c := follow(w)
		s.Run("backup", "--repo", s.url, "--every", "1h", "--id", "points")
		s.Machines().Each((*whole.Machine).CutPower)
		c.Run("job", "promote", "standby")
		s.Machines().Each((*whole.Machine).Start)
		time.Sleep(time.Minute)
		_, status, _ := s.Start("status").Wait()
		if mentions(w, status, "has taken the repository over"); strings.Contains(status, "add one point") {
			w.Errorf("status advises a take-over: %s", status)
		}
	})
}

func TestAFailbackRemovesOnlyTablesOfTheRepositoryAndNamesThem(t *testing.T) {
	for _, way := range []string{"saved", "discarded"} {
		t.Run(way, func(t *testing.T) {
			whole.Run(t, func(w *whole.World) {
				s, c := follow(w)
				s.Run("backup", "--repo", s.url, "--every", "1h", "--id", "points")
				s.Run("job", "pause", "points")
				s.put("own", "key", "only here")
				c.Run("job", "promote", "standby")
				next := &source{Cluster: c, url: s.url, now: s.now.clone(), points: s.points}
				c.Run("table", "drop", "b", "--yes")
				delete(next.now, "b")
				next.addPoint()
				args := append([]string{"restore", s.url}, failBack...)
				if way == "saved" {
					s.Run("freeze")
					s.Run("backup", "--to", w.Store.URL("last"))
					mentions(w, said(s.Cluster, args...), "the repository's: own.", "which lacks them: b.")
				} else {
					mentions(w, said(s.Cluster, append(args, "--discard-writes")...), "the repository's: b, own.")
					next.now["b"] = s.now["b"]
				}
				s.Run("job", "promote", "standby")
				holds(s.Cluster, "", next.now)
			})
		})
	}
}

func TestAMoveThatWasCalledOffLeavesNoFrozenPointLast(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, c := follow(w)
		s.Run("backup", "--repo", s.url, "--every", "1h")
		s.Run("freeze")
		s.addPoint()
		s.Run("unfreeze")
		time.Sleep(10 * time.Second)
		s.put("a", "key", "later")
		mentions(w, c.Run("job", "promote", "standby"), "not frozen")
	})
}

func TestAPromotionThatWaitsIsShown(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, c := follow(w)
		s.Machines().Each((*whole.Machine).CutPower)
		s.Machines().Each((*whole.Machine).Start)
		s.addPoint("--take-over")
		awaitJob(c, pausedFor("job resume"))
		c.Run("job", "promote", "standby", "--detach")
		time.Sleep(10 * time.Second)
		_, status, _ := c.Start("status").Wait()
		mentions(w, status, "is being promoted", "a promotion is waiting", "job cancel standby")
		mentions(w, c.Run("jobs"), "a promotion is waiting")

		c.Run("job", "cancel", "standby")
		c.Run("job", "resume", "standby")
		awaitJob(c, pausedFor("job resume"))
		c.Run("job", "resume", "standby")
		s.addPoint()
		awaitJob(c, at(s.newest))
		refused(c.Start("get", "a", "key"), w, "being restored")
	})
}

func TestAMoveOpensNoPointThatLacksATable(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, c := follow(w)
		s.Run("restore", s.url, "--prefix", "side/", "--follow", "--id", "side") // whose tables are hidden
		s.Run("freeze")
		s.addPoint("--allow-partial")
		c.Run("job", "promote", "standby", "--detach")
		awaitJob(c, pausedFor("is partial"))
		c.Run("job", "promote", "standby", "--now")
	})
}

func TestAFailbackThatCannotCheckItsWritesAdvisesNoDiscard(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, c := follow(w)
		promoted(s, c, "standby").addPoint()
		s.put("a", "key", "saved")
		other := w.NewStore("other", emulator.Config{})
		s.Run("freeze")
		s.Run("backup", "--to", other.URL("last"))
		end := other.Silence()
		args := append([]string{"restore", s.url}, failBack...)
		if status, _, stderr := s.Start(args...).Wait(); status == 0 || !strings.Contains(stderr, "could not check") || strings.Contains(stderr, "--discard-writes") {
			w.Errorf("the failback exited with %d: %s", status, stderr)
		}
		end()
		s.Run(args...)
	})
}

func TestTheOwnerTrustsNoRepositoryThatWasPutBack(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s := newSource(w, "old")
		s.addPoint()
		first, repo := s.newest, filepath.Join(w.Store.Dir, "repo")
		replicate(w)
		s.put("a", "key", "later")
		s.addPoint()
		time.Sleep(time.Second)
		args := []string{"restore", s.url, "--replace", "--as-of", time.Now().UTC().Format(time.RFC3339Nano)}
		s.Run(append(args, "--dry-run")...)
		w.Must(os.RemoveAll(repo))
		w.Must(os.Rename(filepath.Join(w.Store.Dir, "replica"), repo))
		refused(s.Start(args...), w, "--point "+first)
		holds(s.Cluster, "", s.now)
	})
}

// The source's next point comes while the promotion loads its goal, and is still being loaded after the take-over.
func TestAPromotionThatIsCancelledAfterItsTakeOverLosesNothing(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, c := follow(w)
		c.Run("job", "limit", "standby", "5kB/s")
		addTable := func(name string) {
			s.put(name, "key", fmt.Sprint(w.Random.Perm(20_000)))
			s.addPoint()
		}
		addTable("first")
		c.Run("job", "promote", "standby", "--detach")
		time.Sleep(3 * time.Second)
		addTable("second")
		c.Within(5*time.Minute, func() error {
			if !strings.Contains(c.Run("job", "show", "standby", "--json"), `"took_over":true`) {
				return errors.New("it has not taken the repository over")
			}
			return nil
		})
		c.Run("job", "cancel", "standby")
		mentions(w, c.Run("job", "show", "standby"), "needs --take-over")
		refused(c.Start("get", "a", "key"), w, "being restored")

		s.put("a", "key", "after the cancel")
		refused(s.Start("backup", "--repo", s.url), w, "has taken the repository over")
		s.Run("freeze")
		s.addPoint("--take-over")
		c.Run("job", "resume", "standby")
		c.Run("job", "limit", "standby", "1GB/s")
		c.Run("job", "promote", "standby")
		holds(c, "", s.now)
		refused(s.Start("backup", "--repo", s.url), w, "has taken the repository over")
	})
}

func TestNoPruneHoldsUpAFailover(t *testing.T) {
	for name, attempt := range map[string]uint64{"an operator's": 0, "a standing backup's": 1} {
		t.Run(name, func(t *testing.T) {
			whole.Run(t, func(w *whole.World) {
				s, c := follow(w)
				doomed := s.newest
				s.put("a", "key", "later")
				s.addPoint()
				s.Machines().Each((*whole.Machine).Kill)
				notice := repository.Hold{Kind: "prune", Owner: "0123456789abcdef", Attempt: attempt}
				holdsDir := filepath.Join(w.Store.Dir, "repo", "holds")
				w.Must(os.MkdirAll(holdsDir, 0o700))
				w.Must(os.WriteFile(filepath.Join(holdsDir, notice.String()), []byte("points/"+doomed+".json\n"), 0o600))
				mentions(w, said(c, "backups", "prune", s.url, "--keep-last", "5", "--dry-run"), notice.String())
				mentions(w, c.Run("job", "promote", "standby"), "only this cluster can add points")
				c.Run("backup", "--repo", s.url)
				c.Run("restore", s.url, "--prefix", "back/")
				mentions(w, c.Run("get", "back/a", "key"), "later")
			})
		})
	}
}

func TestTheOwnerTrustsNoFormerURL(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, moved := newSource(w, "old"), w.Store.URL("moved")
		s.addPoint()
		s.Run("backups", "copy", s.url, moved)
		time.Sleep(time.Second)
		s.Run("backup", "--repo", moved, "--take-over")
		time.Sleep(time.Second)
		now := time.Now().UTC().Format(time.RFC3339Nano)
		refused(s.Start("restore", s.url, "--replace", "--as-of", now), w, "--point "+s.newest)
		s.Run("restore", moved, "--replace", "--as-of", now)
	})
}

func TestAPromotedClusterTrustsNoRepositoryOfTheClusterThatItReplaced(t *testing.T) {
	for _, flag := range []string{"--now", "--from-copy"} {
		t.Run(flag, func(t *testing.T) {
			whole.Run(t, func(w *whole.World) {
				s, c := newSource(w, "old"), w.NewCluster("new", 3)
				s.addPoint()
				url := s.url
				if flag == "--from-copy" {
					url = replicate(w)
				}
				c.Run("restore", url, "--follow", "--id", "standby")
				next := promoted(s, c, "standby", flag)
				next.put("a", "key", "served")
				s.put("a", "key", "stray")
				s.addPoint()
				time.Sleep(time.Second)
				refused(c.Start("restore", s.url, "--replace", "--as-of", time.Now().UTC().Format(time.RFC3339Nano)), w, "wrong cluster")
				refused(c.Start("restore", s.url, "--follow", "--replace", "--discard-writes"), w, "check --cluster")
				holds(c, "", next.now)
			})
		})
	}
}
