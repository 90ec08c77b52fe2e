package whole_test

import (
	"testing"
	"time"

	"github.com/longshore-db/longshore/test/whole"
)

func TestNoTimeGivesThePointOfAClusterThatHadBeenReplaced(t *testing.T) {
	t.Parallel()
	for name, promoted := range map[string]bool{"promoted": true, "restored": false} {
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
				if promoted {
					next.Run("restore", url, "--follow", "--id", "standby")
					next.Run("job", "promote", "standby", "--now")
				} else {
					next.Run("restore", url)
					takeOver = append(takeOver, "--take-over")
				}
				next.Run("put", "t", string(theKey), "new")
				served := now()
				next.Run(takeOver...)
				if next.Start("inspect", url, "--as-of", served).Err() == nil {
					w.Error("a time at which the next cluster served chose a point")
				}
				next.Run("inspect", url, "--as-of", before)
				next.Run("inspect", url, "--as-of", now())
			})
		})
	}
}
