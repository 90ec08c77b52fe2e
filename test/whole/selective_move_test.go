package whole_test

import (
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/test/whole"
)

func TestAMoveAndItsFailbackWorkBesideASelectiveStandingBackup(t *testing.T) {
	for _, flag := range [][]string{{"--exclude", "tmp"}, {"--tables", "orders"}} {
		t.Run(flag[0], func(t *testing.T) {
			whole.RunSeeds(t, 1, func(w *whole.World) {
				old, next, url := w.NewCluster("old", 3), w.NewCluster("new", 3), w.Store.URL("repo")
				old.Run("table", "create", "orders")
				old.Run("table", "create", "tmp")
				keepAdding := append([]string{"backup", "--repo", url, "--every", "3s", "--id", "points"}, flag...)
				old.Run(keepAdding...)
				next.Run("restore", url, "--follow", "--id", "standby")
				if status, _, said := old.Start("backup", "--repo", url).Wait(); status == 0 || !strings.Contains(said, flag[0]+" '"+flag[1]+"'") {
					w.Fatalf("a point of all tables gave %d: %s", status, said)
				}
				move := func(from, to *whole.Cluster, standby string) (report string) {
					from.Run("put", "orders", "last", standby)
					from.Run("freeze")
					report = from.Run("backup", "--repo", url)
					time.Sleep(10 * time.Second) // for a later point of the standing backup
					to.Run("job", "promote", standby)
					mentions(w, to.Run("get", "orders", "last"), standby)
					from.Run("job", "cancel", "points")
					return report
				}
				mentions(w, move(old, next, "standby"), "Left out")
				next.Run(keepAdding...)
				old.Run("restore", url, "--follow", "--replace", "--id", "back")
				move(next, old, "back")
				old.Run("put", "tmp", "still", "here")
			})
		})
	}
}

func TestAMoveWorksAfterATableThatTheStandingBackupNamesIsDropped(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		old, next := newSource(w, "old"), w.NewCluster("new", 3)
		old.put("orders", "k", "v")
		old.put("gone", "k", "v")
		old.Run("backup", "--repo", old.url, "--every", "3s", "--tables", "orders", "--tables", "gone")
		next.Run("restore", old.url, "--follow", "--id", "standby")
		old.Run("table", "drop", "gone", "--yes")
		old.Run("put", "orders", "k", "last")
		old.Run("freeze")
		old.Run("backup", "--repo", old.url)
		old.Run("backup", "--repo", old.url, "--full")
		next.Run("job", "promote", "standby")
		mentions(w, next.Run("get", "orders", "k"), "last")
	})
}

func TestNoWiderPointIsAddedBesideAStandingBackup(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		old := newSource(w, "old")
		old.put("orders", "k", "v")
		old.put("tmp", "k", "v")
		old.Run("backup", "--repo", old.url, "--every", "3s", "--exclude", "tmp")
		for _, wider := range []string{"--tables=*", "--tables=tmp", "--exclude=orders"} {
			refused(old.Start("backup", "--repo", old.url, wider), w, "--exclude 'tmp'")
		}
		old.Run("backup", "--repo", old.url, "--tables", "orders")
		time.Sleep(10 * time.Second)
		old.Run("restore", old.url, "--verify-only")
	})
}
