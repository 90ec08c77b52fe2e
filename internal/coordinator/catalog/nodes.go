package catalog

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/longshore-db/longshore/internal/pb"
)

// Holding is what the catalog has placed on one node.
type Holding struct {
	Shards   map[uint64]struct{} // every shard that names the node, as leaving too
	Moving   map[uint64]struct{} // those of them whose members are changing
	Replicas int                 // the rest count only replicas that are not leaving
	Leaders  int
	Bytes    int64
}

// Node returns a node's record, or nil.
func (c *Catalog) Node(name string) *pb.NodeRecord { return c.nodes[name] }

// Nodes returns every node's record, by name. The caller must not change the list.
func (c *Catalog) Nodes() []*pb.NodeRecord { return c.nodeList }

// Strangers names some nodes of another catalog that have lately called a leader, or is "".
func (c *Catalog) Strangers() string { return c.header.Strangers }

func (c *Catalog) putNode(n *pb.NodeRecord) {
	c.nodes[n.Name] = n
	i, found := slices.BinarySearchFunc(c.nodeList, n, func(a, b *pb.NodeRecord) int {
		return cmp.Or(cmp.Compare(len(a.Name), len(b.Name)), cmp.Compare(a.Name, b.Name))
	})
	if found {
		c.nodeList[i] = n
	} else {
		c.nodeList = slices.Insert(c.nodeList, i, n)
	}
}

// Holding returns what a node holds. The caller must not change its sets.
func (c *Catalog) Holding(node string) Holding {
	if h := c.holdings[node]; h != nil {
		return *h
	}
	return Holding{}
}

// DiskGone reports whether the disk that a replica is bound to has left the cluster.
func (c *Catalog) DiskGone(r *pb.Replica) bool {
	n := c.nodes[r.Node]
	return n.Disk != r.Disk || n.State == pb.NodeRecord_GONE
}

// RemovedDisk reports whether a disk was removed from the cluster, under any name.
func (c *Catalog) RemovedDisk(disk uint64) bool {
	removed := slices.Contains(c.header.RemovedDisks, disk)
	for _, n := range c.nodeList {
		if n.Disk == disk && n.State != pb.NodeRecord_GONE {
			return false // an earlier release let it join under another name
		}
		removed = removed || n.Disk == disk
	}
	return removed
}

// RemovedError refuses a process whose disk was removed.
func RemovedError(name string) error {
	return fmt.Errorf("%s was removed from the cluster, and may have the last copy of writes to shards that were lost or recovered meanwhile; "+
		"save those with `longshore export --from-disk --allow-partial`, as well as any folder in it named unused or damaged-TIME, "+
		"and then empty its data folder to add it again", name)
}

// drainEndsVersion is the cluster version from which a drained node is active again once it starts on another disk.
const drainEndsVersion = 7

// register records a new run of a node. Its earlier reports can no longer seal a shard.
func (c *Catalog) register(n *pb.NodeRecord) error {
	old := c.nodes[n.Name]
	if len(n.Epochs) > 0 && n.Follows != old.GetIncarnation() {
		return ErrStale
	}
	if err := c.CheckVersions(n.Name, n.Versions); err != nil {
		return err
	}
	n.State, n.MaintenanceUntilMs = old.GetState(), old.GetMaintenanceUntilMs()
	if n.State == pb.NodeRecord_GONE {
		if old.Disk == n.Disk {
			return RemovedError(n.Name)
		}
		c.header.RemovedDisks = append(c.header.RemovedDisks, old.Disk)
		n.State, n.MaintenanceUntilMs = pb.NodeRecord_ACTIVE, 0
	}
	if old.GetDisk() == n.Disk {
		n.Keeps = old.GetKeeps()
	} else if c.header.Version >= drainEndsVersion && len(c.Holding(n.Name).Shards) == 0 { // a drain that is under way goes on
		n.State = pb.NodeRecord_ACTIVE
	}
	c.putNode(n)
	if old != nil && old.Disk != n.Disk {
		c.followDisk(n)
	}
	if old == nil {
		for _, job := range c.unfinished {
			addExempt(job, n.Name)
		}
	}
	c.nodeChanged(n.Name)
	return nil
}

func (c *Catalog) noteKept(cmd *pb.NodeRecord) error {
	n := c.nodes[cmd.Name]
	if n == nil || n.Disk != cmd.Disk {
		return ErrStale
	}
	n.Keeps = cmd.Keeps
	return nil
}

func (c *Catalog) noteMountPoint(cmd *pb.NodeRecord) {
	if n := c.nodes[cmd.Name]; n != nil && n.Disk == cmd.Disk {
		n.MountPoint = cmd.MountPoint
	}
}

func (c *Catalog) setNodeState(cmd *pb.SetNodeState) error {
	n := c.nodes[cmd.Name]
	if n == nil {
		return fmt.Errorf("there is no node %q; `longshore nodes` lists them", cmd.Name)
	}
	if n.State >= cmd.State {
		return nil
	}
	if cmd.State == pb.NodeRecord_DRAINING && c.Holding(n.Name).Replicas > 0 && c.activeNodes() <= Copies {
		return fmt.Errorf("draining %s would leave fewer than %d nodes; add a node first", n.Name, Copies)
	}
	n.State = cmd.State
	c.nodeChanged(n.Name)
	return nil
}

func (c *Catalog) activeNodes() (count int) {
	for _, n := range c.nodes {
		if n.State == pb.NodeRecord_ACTIVE {
			count++
		}
	}
	return count
}

func (c *Catalog) nodeChanged(name string) {
	if c.watcher != nil {
		c.watcher.NodeChanged(name)
	}
}

// checkNodes refuses anything but a different, known node for each replica of a shard of job, which may be nil.
func (c *Catalog) checkNodes(job *pb.JobRecord, nodes []string) error {
	if len(nodes) != CopiesOf(job) {
		return fmt.Errorf("a shard needs %d live nodes; %w", CopiesOf(job), ErrTooFewNodes)
	}
	for i, name := range nodes {
		if c.nodes[name] == nil || slices.Contains(nodes[:i], name) {
			return fmt.Errorf("nodes %v: %w", nodes, ErrStale)
		}
	}
	return nil
}

func (c *Catalog) newReplica(node string) *pb.Replica { return c.place(&pb.Replica{}, node) }

// place gives a blank replica the next id and a node's disk, and returns it.
func (c *Catalog) place(r *pb.Replica, node string) *pb.Replica {
	c.header.LastReplica++
	n := c.nodes[node]
	r.Id, r.Node, r.Disk = c.header.LastReplica, n.Name, n.Disk
	return r
}

// list adds a shard to the sets in its nodes' holdings, or with sign -1 takes it away.
func (c *Catalog) list(s *pb.Shard, sign int) {
	for _, r := range s.Members() {
		h := c.holdings[r.Node]
		if h == nil {
			h = &Holding{Shards: map[uint64]struct{}{}, Moving: map[uint64]struct{}{}}
			c.holdings[r.Node] = h
		}
		if sign > 0 {
			h.Shards[s.Id] = struct{}{}
			if len(s.Leaving) > 0 {
				h.Moving[s.Id] = struct{}{}
			}
		} else {
			delete(h.Shards, s.Id)
			delete(h.Moving, s.Id)
		}
	}
}

// hold does the same for the sums in the holdings, which list has made.
func (c *Catalog) hold(s *pb.Shard, sign int) {
	for _, r := range s.GetReplicas() {
		h := c.holdings[r.Node]
		h.Replicas += sign
		h.Bytes += int64(sign) * s.StoredBytes
		if r.Id == s.Leader {
			h.Leaders += sign
		}
	}
}
