package whole_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/test/whole"
)

// aMomentAgo returns a time after all that has been done.
func aMomentAgo() string {
	time.Sleep(time.Second)
	return time.Now().UTC().Format(time.RFC3339Nano)
}

// distrusts checks that a promoted cluster neither rolls back to a later point of the one that it replaced, nor discards writes for it.
func distrusts(next, replaced *source) {
	next.put("a", "key", "served")
	replaced.put("a", "key", "stray")
	replaced.addPoint()
	refused(next.Start("restore", next.url, "--replace", "--as-of", aMomentAgo()), next.World, "wrong cluster")
	refused(next.Start("restore", next.url, "--follow", "--replace", "--discard-writes", "--id", "again"), next.World, "check --cluster")
}

func TestAStandbyOfAnotherRepositoryLeavesAPromotionAsItIs(t *testing.T) {
	for _, begun := range []string{"before", "after", "before, and promoted"} {
		t.Run(begun, func(t *testing.T) {
			whole.Run(t, func(w *whole.World) {
				s, c := follow(w)
				west, url := w.NewCluster("west", 3), w.Store.URL("west")
				west.Run("table", "create", "users")
				west.Run("backup", "--repo", url)
				if begun != "after" {
					c.Run("restore", url, "--follow", "--id", "west")
				}
				next := promoted(s, c, "standby", "--now")
				if begun == "after" {
					c.Run("restore", url, "--follow", "--id", "west")
				} else if begun != "before" {
					c.Run("job", "promote", "west", "--now")
				}
				distrusts(next, s)
				c.Run("backup", "--repo", s.url, "--allow-partial")
				refused(s.Start("backup", "--repo", s.url), w, "has taken the repository over")
			})
		})
	}
}

func TestARollbackLeavesAPromotionAsItIs(t *testing.T) {
	for _, way := range []string{"in place", "after a failback", "by a swap"} {
		t.Run(way, func(t *testing.T) {
			whole.Run(t, func(w *whole.World) {
				s, c := follow(w)
				id := "standby"
				if way == "after a failback" {
					s, c, id = promoted(s, c, id), s.Cluster, "back"
					s.addPoint()
					c.Run("restore", s.url, "--follow", "--replace", "--id", id)
				}
				next := promoted(s, c, id, "--now")
				next.put("a", "key", "mistake")
				rollback := []string{"restore", s.url, "--point", s.newest, "--replace", "--id", "undo"}
				if way == "by a swap" {
					c.Run(append(rollback, "--keep-old", "old/")...)
					c.Run("table", "drop", "--tables", "old/*", "--yes")
				} else {
					c.Run(rollback...)
				}
				distrusts(next, s)
				c.Run("backup", "--repo", s.url)
				refused(s.Start("backup", "--repo", s.url), w, "has taken the repository over")
			})
		})
	}
}

func TestARollbackRevivesNoPromotionWhoseTablesWereDropped(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, c := follow(w)
		next := promoted(s, c, "standby", "--now")
		c.Run("table", "drop", "--tables", "*", "--yes")
		c.Run("restore", s.url, "--id", "anew")
		c.Run("restore", s.url, "--point", s.newest, "--replace", "--id", "undo")
		refused(c.Start("backup", "--repo", s.url), w, "--take-over")
		distrusts(next, s)
	})
}

func TestTakingAnUnrelatedRepositoryOverRulesNoTimeOut(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, west, url := newSource(w, "east"), w.NewCluster("west", 3), w.Store.URL("west")
		s.addPoint()
		west.Run("table", "create", "a")
		west.Run("backup", "--repo", url)
		time.Sleep(time.Second)
		s.Run("backup", "--repo", url, "--take-over")
		args := []string{"restore", s.url, "--replace", "--dry-run", "--as-of", aMomentAgo()}
		s.Run(args...)
		w.Must(os.RemoveAll(filepath.Join(w.Store.Dir, "west"))) // nothing shows any more that it was no copy
		refused(s.Start(args...), w, "--point "+s.newest)
	})
}

func TestStatusRepeatsNoAdviceToTakeOverFromAClusterThatServes(t *testing.T) {
	for _, way := range []string{"a failed backup", "a lost history"} {
		t.Run(way, func(t *testing.T) {
			whole.Run(t, func(w *whole.World) {
				s, c := follow(w)
				if way == "a failed backup" {
					s.Machines().Each((*whole.Machine).CutPower)
					s.Machines().Each((*whole.Machine).Start)
					time.Sleep(time.Minute)
					refused(s.Start("backup", "--repo", s.url), w, "add one point")
				} else {
					s.Run("backup", "--repo", s.url, "--every", "10s", "--id", "points")
				}
				c.Run("job", "promote", "standby")
				c.Run("backup", "--repo", s.url)
				if time.Sleep(time.Minute); way == "a lost history" {
					w.Must(os.RemoveAll(filepath.Join(w.Store.Dir, "repo", "history")))
					time.Sleep(2 * time.Minute)
				}
				_, status, _ := s.Start("status").Wait()
				if mentions(w, status, "another cluster may"); strings.Contains(status, "add one point") {
					w.Errorf("status advises a take-over: %s", status)
				}
			})
		})
	}
}
