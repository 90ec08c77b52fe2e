package health

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
)

// keptMemory is how long a coordinator's word on what it keeps counts. A node's counts until it restarts.
const keptMemory = 15 * time.Second

// Kept is what one process has no use for, and has not deleted for lack of proof.
type Kept struct {
	Name     string
	SetAside []string // the paths of folders
	Keys     keys.Set

	copies       []*pb.KeptCopy // one for each span of Keys
	incarnation  uint64         // zero for a coordinator
	since, heard time.Time
}

// NoteKept records what a process says that it keeps.
func (v *View) NoteKept(r *pb.DeletionRequest) {
	k := &Kept{Name: r.Name, SetAside: r.SetAside, copies: r.Kept, since: v.Now, heard: v.Now}
	if n := v.Node(r.Name); n != nil && n.Disk == r.Disk {
		k.incarnation = n.Incarnation
	}
	slices.SortFunc(k.copies, func(a, b *pb.KeptCopy) int { return bytes.Compare(a.Keys.Start, b.Keys.Start) })
	for _, held := range k.copies {
		k.Keys = append(k.Keys, held.Keys.Span())
	}
	if old := v.kept[r.Disk]; old != nil && v.stillKept(old) {
		k.since = old.since
	}
	if v.kept == nil {
		v.kept = map[uint64]*Kept{}
	}
	if v.kept[r.Disk] = k; r.Name == "" || len(r.Kept)+len(r.SetAside) == 0 {
		delete(v.kept, r.Disk)
	}
}

func (v *View) stillKept(k *Kept) bool {
	if k.incarnation == 0 {
		return v.Now.Sub(k.heard) < keptMemory
	}
	n := v.Node(k.Name)
	return n.Incarnation == k.incarnation && n.State != pb.NodeRecord_GONE
}

// KeptForLong returns, by name, what processes have kept for longer than an election explains.
func (v *View) KeptForLong() []*Kept {
	all := slices.SortedFunc(maps.Values(v.kept), func(a, b *Kept) int { return cmp.Compare(a.Name, b.Name) })
	return slices.DeleteFunc(all, func(k *Kept) bool { return !v.stillKept(k) || k.heard.Sub(k.since) <= electionTime })
}

// KeptCopy returns the node that keeps the latest whole copy of a shard outside any replica, or "". Live nodes come first.
func (v *View) KeptCopy(s *pb.Shard) (node string) {
	var best []uint64
	for disk, k := range v.kept {
		from, to := k.Keys.Meeting(s.Span())
		if !v.stillKept(k) || k.incarnation == 0 || len(k.Keys.Gaps(s.Span())) > 0 || slices.ContainsFunc(k.copies[from:to], (*pb.KeptCopy).GetBroken) {
			continue
		}
		rank := []uint64{0, k.copies[from].Gen, k.copies[from].LogTerm, k.copies[from].LogIndex, disk}
		if v.Status(k.Name).Live {
			rank[0] = 1
		}
		if slices.Compare(rank, best) > 0 {
			node, best = k.Name, rank
		}
	}
	return node
}

// mayKeepPartOf returns, in order, the nodes that keep some of a shard's keys, or have set damaged contents aside.
func (v *View) mayKeepPartOf(s *pb.Shard) (nodes []string) {
	for _, k := range v.kept {
		if v.stillKept(k) && k.incarnation != 0 && (len(k.SetAside) > 0 || k.Keys.Overlaps(s.Span())) {
			nodes = append(nodes, k.Name)
		}
	}
	slices.Sort(nodes)
	return nodes
}

// onOtherDisks returns the nodes of a shard's members that now run on another disk than the member's.
func (v *View) onOtherDisks(s *pb.Shard) (nodes []string) {
	for _, r := range s.Members() {
		if n := v.Node(r.Node); n.Disk != r.Disk && n.State != pb.NodeRecord_GONE && !slices.Contains(nodes, r.Node) {
			nodes = append(nodes, r.Node)
		}
	}
	return nodes
}
