package whole_test

import (
	"testing"

	"github.com/longshore-db/longshore/test/whole"
)

// A list or slice is compressed as a whole, and a table block by block.
func TestThePlanCountsChangesAtTheirSizeAsTables(t *testing.T) {
	for name, flags := range map[string][]string{"slices": {"--every", "1h"}, "change lists": nil} {
		t.Run(name, func(t *testing.T) {
			whole.Run(t, func(w *whole.World) {
				// The files have 6.2 MB, and the changes 0.1 MB. As tables, those have a value of 15 kB in each of 200 blocks.
				const asTables, diskSize = 9_300_000, 200 << 20
				c, url, g, same := w.NewCluster("main", 3), w.Store.URL("repo"), grid{4, 100}, noisyValues(20<<10)()
				c.Run("import", g.file(w, noisyValues(20<<10)), "--to", w.Store.URL("b"))
				c.Run("restore", w.Store.URL("b"))
				c.Run(append([]string{"backup", "--repo", url}, flags...)...)
				c.Run("load", g.file(w, func() string { return same }))
				c.Run("delete", g.table(0), "k050") // which the restore reads back
				c.Run("backup", "--repo", url)
				c.Machines().Each((*whole.Machine).Kill)

				c = w.NewCluster("small", 3)
				shrinkDisks(c, diskSize, 80) // which leaves 8.4 MB
				fails(c, 1, "disks are too small", "restore", url)
				fails(c, 1, "disks are too small", "plan", url, "--nodes", "3", "--disk", "10MB")
				shrinkDisks(c, diskSize, 79)
				defer expectDisksBelow(c, watchDisks(c), 85)
				c.Run("restore", url, "--id", "job")
				if planned := jobNamed(c, "job").Bytes; planned < asTables*98/100 || planned > asTables*102/100 {
					w.Errorf("the plan counts %d bytes", planned)
				}
			})
		})
	}
}
