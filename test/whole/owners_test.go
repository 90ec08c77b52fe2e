package whole_test

import (
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/test/whole"
)

func TestNoTimeGivesThePointOfAClusterThatHadBeenReplaced(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"promoted", "restored", "from a copy", "from a copy and restored again", "with a range rolled back", "and restored again", "from a single backup", "loaded", "loaded and restored again"} {
		t.Run(name, func(t *testing.T) {
			whole.Run(t, func(w *whole.World) {
				old, next, url := w.NewCluster("old", 3), w.NewCluster("next", 3), w.Store.URL("repo")
				createWith(old, "t", "old")
				old.Run("backup", "--repo", url, "--every", "2s")
				now := func() string {
					time.Sleep(5 * time.Second)
					defer time.Sleep(5 * time.Second)
					return time.Now().UTC().Format(time.RFC3339Nano)
				}
				before := now()
				takeOver := []string{"backup", "--repo", url}
				switch name {
				case "promoted":
					next.Run("restore", url, "--follow", "--id", "standby")
					next.Run("job", "promote", "standby", "--now")
				case "from a copy", "from a copy and restored again":
					next.Run("backups", "copy", url, w.Store.URL("copy"))
					next.Run("restore", w.Store.URL("copy"))
					takeOver = append(takeOver, "--take-over")
				case "from a single backup", "with a range rolled back":
					old.Run("backup", "--to", w.Store.URL("single"))
					next.Run("restore", w.Store.URL("single"))
					takeOver = append(takeOver, "--take-over")
				case "loaded", "loaded and restored again":
					createWith(next, "scratch", "") // so that the next needs no new shard
					createWith(next, "t", "old")
					next.Run("table", "drop", "scratch", "--yes")
					takeOver = append(takeOver, "--take-over")
				default:
					next.Run("restore", url)
					takeOver = append(takeOver, "--take-over")
				}
				next.Run("put", "t", string(theKey), "new")
				served := now()
				if strings.HasSuffix(name, "and restored again") {
					next.Run("restore", url, "--prefix", "lost/")
				}
				if name == "with a range rolled back" {
					next.Run("restore", w.Store.URL("single"), "--replace", "--key-prefix", "tenant/")
				}
				next.Run(takeOver...)
				if next.Start("inspect", url, "--as-of", served).Err() == nil {
					w.Error("a time at which the next cluster served chose a point")
				}
				if history := next.Run("backups", "history", url, "t"); !strings.Contains(history, "another cluster may have served") {
					w.Errorf("the history is %s", history)
				}
				if err := next.Start("inspect", url, "--as-of", before).Err(); err == nil || !strings.Contains(err.Error(), "pass --point") {
					w.Errorf("a time of the last owner gave %v", err)
				}
				next.Run("inspect", url, "--as-of", now())
			})
		})
	}
}

func TestARecoveryFromAStaleReplicaCostsNeitherTheLastPointNorTheStandby(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c, spare, url := w.NewCluster("main", 3), w.NewCluster("spare", 3), w.Store.URL("repo")
		createWith(c, "t", "old")
		c.Run("verify")
		c.Run("backup", "--repo", url, "--every", "2s")
		spare.Run("restore", url, "--follow", "--id", "standby")
		c.Nodes()[2].Kill()
		c.Run("put", "t", string(theKey), "new")
		c.Run("backup", "--repo", url)
		time.Sleep(30 * time.Second)
		c.Nodes()[:2].Each(func(m *whole.Machine) { m.ReplaceDisk("") })
		c.Nodes().Each((*whole.Machine).Start)
		c.Within(5*time.Minute, func() error { return c.Start("recover", "--shard", "all", "--yes").Err() })
		c.Within(5*time.Minute, func() error { return c.Start("backup", "--repo", url).Err() })
		reads(w, c.Client(), "t", "old")
		time.Sleep(30 * time.Second)

		_, rest, _ := strings.Cut(c.Run("backups", "prune", url, "--keep-last", "1"), "Left 2")
		id, _, _ := strings.Cut("2"+rest, ",")
		c.Run("restore", url, "--point", id, "--prefix", "back/")
		reads(w, c.Client(), "back/t", "new")
		spare.Run("job", "promote", "standby", "--now")
		reads(w, spare.Client(), "t", "new")
	})
}
