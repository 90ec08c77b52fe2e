package whole_test

import (
	"strings"
	"testing"

	"github.com/longshore-db/longshore/test/whole"
)

// refusal runs a command that must fail and say all the words, and returns what it says.
func refusal(w *whole.World, c *whole.Cluster, args []string, words ...string) string {
	w.Helper()
	err := c.Start(args...).Err()
	if err == nil {
		w.Fatalf("%q succeeded", args)
	}
	for _, word := range words {
		if !strings.Contains(err.Error(), word) {
			w.Fatalf("%q gave %v, without %q", args, err, word)
		}
	}
	return err.Error()
}

func TestAnEarlyTakeOverHidesNoTable(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		old, next, url := w.NewCluster("old", 3), w.NewCluster("next", 3), w.Store.URL("repo")
		createWith(old, "urgent", "v")
		createWith(old, "other", "v")
		old.Run("backup", "--repo", url)
		next.Run("restore", url, "--tables", "urgent")
		refusal(w, next, []string{"backup", "--repo", url, "--take-over"}, "other", "--allow-partial")
		old.Run("backup", "--repo", url)

		next.Run("backup", "--repo", url, "--take-over", "--allow-partial")
		next.Run("backup", "--repo", url)
		refusal(w, old, []string{"restore", url, "--prefix", "all/"}, "lacks the tables", "other")
		old.Run("restore", url, "--prefix", "some/", "--tables", "urgent")
		_, advice, _ := strings.Cut(refusal(w, next, []string{"restore", url, "--exclude", "urgent"}), "pass --point ")
		next.Run("restore", url, "--exclude", "urgent", "--point", strings.Fields(advice)[0])
		next.Run("backup", "--repo", url)
		old.Run("restore", url, "--prefix", "all/")
		reads(w, old.Client(), "all/other", "v")
	})
}
