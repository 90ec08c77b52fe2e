package catalog

import (
	"fmt"

	"github.com/longshore-db/longshore/internal/pb"
)

// maintain records until when a node may be away without losing its replicas.
func (c *Catalog) maintain(cmd *pb.Maintain) error {
	n := c.nodes[cmd.Name]
	if n == nil {
		return fmt.Errorf("there is no node %q; `longshore nodes` lists them, and a coordinator needs no announcement", cmd.Name)
	}
	if n.State != pb.NodeRecord_ACTIVE && cmd.UntilMs != 0 {
		return fmt.Errorf("%s is being drained or has been removed, so it keeps no replicas", cmd.Name)
	}
	n.MaintenanceUntilMs = cmd.UntilMs
	c.nodeChanged(n.Name)
	return nil
}

// RepairLimit returns the bytes a second that each node may receive in snapshots, or zero if there is no limit.
func (c *Catalog) RepairLimit() int64 { return c.header.RepairLimit }
