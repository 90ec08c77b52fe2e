package catalog

import (
	"slices"

	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/version"
)

// Before cluster version 5, the catalog recorded neither the orders that shards had carried out nor their recoveries.
// The migration makes up for that, once. It sets DoneGensFrom to its own revision, and orders every shard's fences again.
// So each member in good standing gets a later gen, and nodes save any copy with an earlier one before it goes.

// migrationShards bounds the shards that one Command.migrate orders.
const migrationShards = 512

// DoneGensFrom returns the revision up to which the records may lack orders and recoveries, or zero if they lack none.
// Until the migration, it depends on the checkpoint that this copy was read from, so no command may depend on it.
func (c *Catalog) DoneGensFrom() uint64 { return c.header.DoneGensFrom }

// AwaitsMigration reports whether the catalog is below [version.Oldest], so that nothing may act on it until it is migrated.
func (c *Catalog) AwaitsMigration() bool { return c.Cluster() != 0 && c.Version() < version.Oldest }

// MigratesInService reports whether a catalog that the fifth release took to version 5 is due for a step of the migration.
func (c *Catalog) MigratesInService() bool {
	return c.Version() >= version.Migrating && c.DoneGensFrom() != 0 && !c.header.Migration.GetDone()
}

// migrate takes the next step of the migration. The last one raises the cluster's version.
func (c *Catalog) migrate() {
	h := c.header
	if h.Migration == nil {
		h.Migration, h.DoneGensFrom, h.RecoveredGen = &pb.Migration{ForgotJobs: c.hasForgottenJobs()}, h.Revision, h.Revision
		h.RequiredVersion = max(h.RequiredVersion, version.Migrating)
	}
	if h.Migration.Done {
		return
	}
	var ids []uint64
	for s := range c.ShardsFrom(h.Migration.Next) {
		if ids, h.Migration.Next = append(ids, s.Id), s.End; len(ids) == migrationShards {
			break
		}
	}
	for _, id := range ids {
		if s := c.shardByID.Get(id); s.Published {
			c.fence(s, c.versionFences(s)...)
		}
	}
	if h.Migration.Done = len(ids) < migrationShards; h.Migration.Done {
		c.useVersion(version.Migrating)
	}
}

// versionFences returns the waived fences of the tables in s. Ids without a table get no tombstone, which
// would delete their pairs. Only a name from before DoneGensFrom can lead to them, and nodes ask again about those.
func (c *Catalog) versionFences(s *pb.Shard) []*pb.Fence {
	return slices.DeleteFunc(c.impliedFences(s.Span()), func(f *pb.Fence) bool { return f.Version == pb.Tombstone })
}
