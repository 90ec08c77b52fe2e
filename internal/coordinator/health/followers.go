package health

import "github.com/longshore-db/longshore/internal/pb"

// MustFollow reports whether a node counts for MostFollow. One that has been drained or given up does not.
func (v *View) MustFollow(n *pb.NodeRecord) bool {
	return n.State != pb.NodeRecord_GONE && !v.Retired(n.Name)
}

// MostFollow reports whether so many nodes follow this leader that they cannot also follow a catalog from before or
// after a rebuild.
//
// A node follows a rebuilt catalog once it has sent its inventory, since it has then stored the rebuild. A catalog that
// was never rebuilt needs only half, as any other needs more.
func (v *View) MostFollow() bool {
	lead, counted := 0, false
	for _, n := range v.Nodes() {
		status := v.nodes[n.Name]
		switch {
		case !v.MustFollow(n):
			continue
		case status.Live && (!v.Rebuilt() || status.inventory != nil):
			lead++
		default:
			lead--
		}
		counted = true
	}
	return lead > 0 || lead == 0 && (!v.Rebuilt() || !counted)
}
