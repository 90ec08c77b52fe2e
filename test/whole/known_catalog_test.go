package whole_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/base/knownbug"
	"github.com/longshore-db/longshore/test/whole"
)

// emptyCoordinators starts every coordinator again on an empty disk.
func emptyCoordinators(c *whole.Cluster) {
	c.Coordinators().Each(func(m *whole.Machine) { m.ReplaceDisk("") })
	c.Coordinators().Each((*whole.Machine).Start)
}

// One zone misses a new table, and is the only one that runs during the recovery.
func TestAForcedRecoveryKeepsATableThatOnlyAbsentNodesKnow(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c := w.NewCluster("main", 6)
		createWith(c, "early", "value")
		time.Sleep(30 * time.Second) // until the six nodes are the keepers
		behind := c.Nodes().Where(func(m *whole.Machine) bool { return m.Zone == "zone-1" })
		behind.Each((*whole.Machine).Kill)
		w.Within(time.Minute, func() error { return c.Start("table", "create", "late").Err() })
		c.Machines().Each((*whole.Machine).Kill)

		behind.Each((*whole.Machine).Start)
		emptyCoordinators(c)
		time.Sleep(10 * time.Second)
		refused(c.Start("recover", "--catalog"), w.T, "--force")
		c.Run("recover", "--catalog", "--force", "--yes")
		c.Nodes().Each((*whole.Machine).Start)
		time.Sleep(15 * time.Second)

		tables := c.Run("tables")
		mentions(w, tables, "early")
		var err error
		if !strings.Contains(tables, "late") {
			mentions(w, statusOf(c), "hold changes that a recovery of the catalog has lost")
			err = errors.New("the later table is gone")
		}
		knownbug.Expect(w, "`recover --catalog --force` undoes what only absent processes know", "is gone", err)
	})
}

func TestAStandingBackupGoesOnByItselfAfterTheCatalogIsRecovered(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c := w.NewCluster("main", 6)
		c.Run("table", "create", "t")
		c.Run("backup", "--repo", w.Store.URL("repo"), "--every", "5s", "--id", "standing")
		time.Sleep(15 * time.Second)
		emptyCoordinators(c)
		time.Sleep(10 * time.Second)
		c.Run("recover", "--catalog")
		before := jobNamed(c, "standing").Points
		c.Run("put", "t", "key", "later")
		time.Sleep(time.Minute)
		var err error
		if job := jobNamed(c, "standing"); job.Points == before {
			err = describeJob(job)
		}
		knownbug.Expect(w, "After `recover --catalog`, a standing backup does not go on by itself", "is paused.*--take-over", err)
	})
}

func TestAShardWhoseNodesHaveAllRestartedServesWithoutTheCatalog(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c := w.NewCluster("main", 6)
		leader, followers := oneShard(c)
		users := c.Client(client.WithTimeout(40 * time.Second))
		put := func() error { return users.Put(w.Context(), "t", []byte("key"), []byte("value")) }
		w.Must(put())
		c.Coordinators().Each((*whole.Machine).Kill)
		w.Must(put())

		holders := append(followers, leader)
		holders.Each((*whole.Machine).Stop)
		holders.Each((*whole.Machine).Start)
		knownbug.Expect(w, "While the catalog is down, a shard whose three nodes have all stopped waits for it", "unavailable", put())

		c.Coordinators().Each((*whole.Machine).Start)
		w.Must(put())
	})
}
