package node

import (
	"github.com/longshore-db/longshore/internal/replication"
	"github.com/longshore-db/longshore/internal/storage/engine"
)

// takeName stores the node's name and binding in the data folder's identity, or refuses the folder of another node.
func (n *node) takeName(bound binding) error {
	if n.engine.Identity().Disk != n.engine.DiskID() {
		// The folder is from an earlier release, or has lost its identity. Its replicas' logs name their node.
		if owner, err := replication.StoredName(n.engine.LogDB()); err != nil {
			return err
		} else if owner != "" && owner != n.cfg.Name {
			return engine.OtherName(owner, n.cfg.Name)
		} else if owner == "" && bound.cluster != 0 {
			return nil // only its catalog knows the name, so bind stores it once that has admitted the node
		}
	}
	if err := n.engine.TakeName(bound.cluster != 0); err != nil {
		return err
	}
	return n.storeIdentity(bound)
}

func (n *node) storeIdentity(b binding) error {
	return n.engine.UpdateIdentity(func(id *engine.Identity) {
		id.Name, id.Disk = n.cfg.Name, n.engine.DiskID()
		id.Follow(engine.History{Cluster: b.cluster, Lineage: b.lineage.ID})
	})
}
