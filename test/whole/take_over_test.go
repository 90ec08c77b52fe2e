package whole_test

import (
	"strings"
	"testing"

	"github.com/longshore-db/longshore/test/whole"
)

func TestAnEarlyTakeOverHidesNoTable(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		old, next, url := w.NewCluster("old", 3), w.NewCluster("next", 3), w.Store.URL("repo")
		createWith(old, "urgent", "v")
		createWith(old, "other", "v")
		old.Run("backup", "--repo", url)
		next.Run("restore", url, "--tables", "urgent")
		refused(next.Start("backup", "--repo", url, "--take-over"), w, "lacks the tables other")
		old.Run("backup", "--repo", url)

		next.Run("backup", "--repo", url, "--take-over", "--allow-partial")
		next.Run("backup", "--repo", url)
		refused(old.Start("restore", url, "--prefix", "all/"), w, "lacks the tables other")
		old.Run("restore", url, "--prefix", "some/", "--tables", "urgent")
		_, _, refusal := next.Start("restore", url, "--exclude", "urgent").Wait()
		_, advice, _ := strings.Cut(refusal, "pass --point ")
		next.Run("restore", url, "--exclude", "urgent", "--point", strings.Fields(advice)[0])
		next.Run("backup", "--repo", url)
		old.Run("restore", url, "--prefix", "all/")
		reads(w, old.Client(), "all/other", "v")
	})
}
