package whole_test

import (
	"testing"
	"time"

	"github.com/longshore-db/longshore/test/whole"
)

// With three nodes, a catalog whose coordinators have all lost power needs every node, though one may have an empty disk.
// That must also hold once the empty disk has been admitted, and until it has become a keeper.
func TestTheCatalogOutlivesAPowerCutJustAfterAnEmptyDiskHasJoined(t *testing.T) {
	whole.RunSeeds(t, 8, func(w *whole.World) {
		c := w.NewCluster("main", 3)
		c.Run("table", "create", "t")
		c.Run("put", "t", "k", "v")
		time.Sleep(3 * time.Second)
		emptied := c.Machine("node-3")
		emptied.ReplaceDisk("")
		time.Sleep(2 * time.Second)
		emptied.Start()
		time.Sleep(4 * time.Millisecond << (w.Seed % 8))
		c.Machines().Each((*whole.Machine).CutPower)
		c.Machines().Each((*whole.Machine).Start)
		c.Run("table", "create", "after")
		if value := c.Run("get", "t", "k"); value != "v" && value != "v\n" {
			w.Errorf("the key has %q", value)
		}
	})
}
