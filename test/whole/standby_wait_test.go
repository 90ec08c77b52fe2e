package whole_test

import (
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/test/whole"
)

func TestAWaitOnAStandbyOutlastsChangesAtTheSource(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, next := newSource(w, "old"), w.NewCluster("new", 3)
		s.put("web/users", "k", "v")
		s.put("web/scratch", "k", "v")
		s.Run("backup", "--repo", s.url)
		next.Run("restore", s.url, "--follow", "--id", "standby")
		waits := []*whole.Command{next.Start("table", "wait", "web/*"), next.Start("table", "wait", "web/users")}
		time.Sleep(5 * time.Second)
		s.Run("restore", s.url, "--tables", "web/users", "--replace", "--max-pause", "0s")
		s.Run("table", "drop", "web/scratch", "--yes")
		s.Run("backup", "--repo", s.url)
		time.Sleep(time.Minute)
		next.Run("job", "promote", "standby")
		for _, wait := range waits {
			wait.Succeeds()
		}
	})
}

func TestARepeatedFailbackNamesTheTablesThatStay(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, next := newSource(w, "old"), w.NewCluster("new", 3)
		s.Run("backup", "--repo", s.url)
		next.Run("table", "create", "its-own")
		for range 2 {
			status, stdout, stderr := next.Start("restore", s.url, "--follow", "--replace", "--id", "standby").Wait()
			if said := stdout + stderr; status != 0 || !strings.Contains(said, "stay as they are") || !strings.Contains(said, "its-own") {
				w.Errorf("it exited with %d, and said:\n%s", status, said)
			}
		}
	})
}

func TestAStandbysTablesSayWhyTheyAreHidden(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		_, c := follow(w)
		if listed := c.Run("tables"); strings.Count(listed, "opens when that is promoted") != 3 {
			w.Errorf("the tables are:\n%s", listed)
		}
	})
}
