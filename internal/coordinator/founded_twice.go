package coordinator

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/pb"
)

// A cluster folder that cannot be written may permit a second founding. A node of the other catalog then shows that the permit
// was wrong, and a catalog that relied on it stops. A data folder from an unrelated cluster must not have that effect,
// so a cluster's id tells under which permit it was made, and on what grounds.

// grounds say why a catalog was founded. The value is a bit of the cluster's id.
type grounds uint64

const (
	onPermit grounds = 0
	onOrder  grounds = 1 << 16 // an operator has given up any earlier catalog
)

// newClusterID returns 46 random bits, one that is set, the grounds and the permit.
func newClusterID(permit uint16, why grounds) uint64 {
	return (rand.Uint64()|1)<<17 | uint64(why) | uint64(permit)
}

// chooseClusterID returns the id of a catalog that is founded now. One that is ordered after the permit's end came later than any
// that relied on the permit, and so does not dispute those. Its id names another permit.
func (c *coordinator) chooseClusterID(why grounds) uint64 {
	permit := c.Folder.PermitID()
	if why == onOrder && time.Now().After(c.Folder.FoundingEnds()) {
		permit = ^permit
	}
	return newClusterID(permit, why)
}

// foundedTwice reports whether the cluster own relies on a permit under which another was founded.
func foundedTwice(permit uint16, own, other uint64) bool {
	return own != 0 && other != 0 && own != other && uint16(own) == permit && uint16(other) == permit && grounds(own)&onOrder == 0
}

// disputedBy reports whether a node's hello shows that this catalog may have been founded by mistake.
func (c *coordinator) disputedBy(h *pb.Hello) bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return foundedTwice(c.Folder.PermitID(), c.catalog.Cluster(), h.Cluster)
}

// checkFoundedOnce fails if the last hello under any name disputes the catalog.
func (c *coordinator) checkFoundedOnce() error {
	var names []string
	for name, h := range c.contacts.all() {
		if c.disputedBy(h) {
			names = append(names, name)
		}
	}
	if slices.Sort(names); len(names) == 0 {
		return nil
	}
	return wait{errors.New(otherCatalog(names, "stop those nodes and restart the coordinators"))}
}

// otherCatalog gives the steps that keep this catalog, and then those that go back to the named nodes'. Only an operator knows which is wanted.
func otherCatalog(names []string, toKeep string) string {
	return fmt.Sprintf("the coordinators hold another catalog than the one that these nodes belong to: %s. To keep the coordinators' catalog, or to export from it, %s. "+
		"Only if its tables can be deleted, go back to the other: keep that one's nodes and leave their data as it is, "+
		"start the coordinators and their present nodes with empty data folders, and %s",
		units.Some(names), toKeep, recoverAdvice)
}
