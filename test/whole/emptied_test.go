package whole_test

import (
	"testing"
	"time"

	"github.com/longshore-db/longshore/test/whole"
)

func TestANodeThatIsEmptiedDuringItsRemovalIsNotCalledRemoved(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c := w.NewCluster("main", 7)
		time.Sleep(30 * time.Second)
		away, node := c.Nodes()[4:6], c.Nodes()[6]
		away.Each((*whole.Machine).Kill)
		removal := c.Start("node", "remove", node.Name)
		time.Sleep(30 * time.Second)
		node.Kill()
		node.ReplaceDisk("")
		node.Start()
		refused(removal, w, "is active again")
		away.Each((*whole.Machine).Start)
		time.Sleep(30 * time.Second)
		mentions(w, c.Run("node", "remove", node.Name), "is removed")
	})
}
