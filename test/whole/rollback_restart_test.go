package whole_test

import (
	"regexp"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/test/whole"
)

// Restarted nodes hold none of the ranges that the job has recorded, so it finds their writes again.
func TestARollbackCountsItsChangesOnceAfterEveryProcessHasRestarted(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c := w.NewCluster("main", 3)
		url, tables := w.Store.URL("good"), grid{1, 480}
		c.Run("import", tables.file(w, noisyValues(16<<10)), "--to", url, "--file-size", "64KiB")
		c.Run("restore", url, "--shard-size", "1MiB")
		c.Run("load", tables.file(w, plainValues(1)))
		args := []string{"restore", url, "--replace", "--key-prefix", "k"}
		pause, err := time.ParseDuration(regexp.MustCompile(`pause of up to ([0-9.]+m?s)`).FindStringSubmatch(c.Run(append(args, "--dry-run")...))[1])
		w.Must(err)
		c.Run(append(args, "--id", "back", "--max-pause", (pause * 5 / 4).String(), "--rate-limit", "300kB/s", "--detach")...)
		watchJob(c, "back", 5*time.Minute, func(job *api.Job) bool { return job.BytesDone > job.Bytes*3/4 })
		c.Machines().Each((*whole.Machine).Kill)
		c.Machines().Each((*whole.Machine).Start)
		c.Run("job", "wait", "back")
		expectInPlace(c, "back", 1, 480)
		expectNoDifference(c, url)
	})
}
