package catalog

import (
	"fmt"

	"github.com/longshore-db/longshore/internal/pb"
)

// dropTables begins to drop all the tables that a request lists, or none. It returns the first one's id.
func (c *Catalog) dropTables(cmd *pb.ChangeTable) (uint64, error) {
	var tables []*pb.TableRecord
	seen := map[uint64]bool{}
	for _, listed := range cmd.Request.Tables {
		t := c.Table(listed.Id)
		if t == nil || t.State == pb.TableRecord_DROPPING || seen[t.Id] {
			continue
		}
		if t.Name != listed.Name {
			return 0, fmt.Errorf("table %q has been renamed", listed.Name) // the caller may not be allowed to hear the new name
		}
		if err := c.checkChangeable(t, cmd.DropUnreported); err != nil {
			return 0, err
		}
		tables, seen[t.Id] = append(tables, t), true
	}
	for i, t := range tables {
		tables[i] = c.dropping(t)
	}
	c.beginChanges(tables)
	return cmd.Request.Tables[0].Id, nil
}
