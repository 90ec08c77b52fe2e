package health

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
)

// keptMemory is how long a coordinator's word on what it keeps counts. A node's counts for as long as it has that disk.
const keptMemory = 15 * time.Second

// Kept is what one process has no use for, and has not deleted for lack of proof.
type Kept struct {
	Name     string
	SetAside []string // the paths of folders
	Keys     keys.Set

	copies       []*pb.KeptCopy // one for each span of Keys
	nodeDisk     uint64         // zero for a coordinator
	since, heard time.Time
	awake        time.Time // since when no copy has waited for a sleeping shard, which the slow sweep wakes in its turn
}

// NoteKept records what a process says that it keeps.
func (v *View) NoteKept(r *pb.DeletionRequest) {
	if r.Name == "" { // it cannot open its disk
		return
	}
	k := &Kept{Name: r.Name, SetAside: r.SetAside, copies: r.Kept, since: v.Now, heard: v.Now, awake: v.Now}
	if n := v.Node(r.Name); n != nil && n.Disk == r.Disk {
		if k.nodeDisk = n.Disk; r.Complete {
			v.Status(n.Name).toldKept = true
		}
	}
	slices.SortFunc(k.copies, func(a, b *pb.KeptCopy) int { return bytes.Compare(a.Keys.Start, b.Keys.Start) })
	for _, held := range k.copies {
		k.Keys = append(k.Keys, held.Keys.Span())
	}
	if old := v.kept[r.Disk]; old != nil && v.stillKept(old) {
		if k.since = old.since; len(k.SetAside) > 0 || !v.anyAsleep(k.Keys) {
			k.awake = old.awake
		}
	}
	if v.kept == nil {
		v.kept = map[uint64]*Kept{}
	}
	if v.kept[r.Disk] = k; len(r.Kept)+len(r.SetAside) == 0 {
		delete(v.kept, r.Disk)
	}
}

func (v *View) anyAsleep(set keys.Set) bool {
	for _, span := range set {
		for s := range v.ShardsIn(span) {
			if v.Asleep(s) {
				return true
			}
		}
	}
	return false
}

func (v *View) stillKept(k *Kept) bool {
	if k.nodeDisk == 0 {
		return v.Now.Sub(k.heard) < keptMemory
	}
	n := v.Node(k.Name)
	return n.Disk == k.nodeDisk && n.State != pb.NodeRecord_GONE
}

// HasToldKept reports whether a node is live, and has listed the copies that it keeps.
func (v *View) HasToldKept(node string) bool {
	n := v.Status(node)
	return n.Live && n.toldKept
}

// String lists what is kept.
func (k *Kept) String() string { return k.describe(": " + strconv.Itoa(len(k.Keys))) }

func (k *Kept) describe(count string) string {
	what := slices.Clone(k.SetAside)
	if len(k.Keys) > 0 {
		what = append(what, "copies of shards"+count)
	}
	return strings.Join(what, ", ")
}

func (k *Kept) hasLasted() bool { return k.heard.Sub(k.since) > electionTime }

// mayStay is false for the copies that any move leaves for a moment.
func (k *Kept) mayStay() bool { return len(k.SetAside) > 0 || k.hasLasted() }

// Keeps describes what a node's present disk was last known to keep, or returns "".
func (v *View) Keeps(node string) string {
	if k := v.kept[v.Node(node).GetDisk()]; k != nil && (k.mayStay() || !v.Status(node).Live) {
		return k.String()
	}
	return v.KeptEarlier(node)
}

// KeptEarlier is [View.Keeps] if only the catalog's record tells, since the node has not reported to this leader.
func (v *View) KeptEarlier(node string) string {
	if n := v.Node(node); n.GetKeeps() != "" && v.kept[n.Disk] == nil && !v.Status(node).toldKept {
		return n.Keeps
	}
	return ""
}

// ReviewKept returns the commands that bring those records up to date. They leave out what changes often: counts, and copies that soon go.
func (v *View) ReviewKept() (commands []*pb.Command) {
	for _, n := range v.Nodes() {
		keeps := n.Keeps
		if k := v.kept[n.Disk]; k == nil {
			keeps = v.KeptEarlier(n.Name)
		} else if k.mayStay() {
			keeps = k.describe("")
		}
		if keeps != n.Keeps {
			commands = append(commands, &pb.Command{Kind: &pb.Command_NoteKept{NoteKept: &pb.NodeRecord{Name: n.Name, Disk: n.Disk, Keeps: keeps}}})
		}
	}
	return commands
}

// LostShardKeptBy returns a lost shard of which a node keeps some keys, or nil.
func (v *View) LostShardKeptBy(node string) *pb.Shard {
	k := v.kept[v.Node(node).GetDisk()]
	if k == nil || !v.stillKept(k) {
		return nil
	}
	for _, span := range k.Keys {
		for s := range v.ShardsIn(span) {
			if s.Published && v.Lost(s) {
				return s
			}
		}
	}
	return nil
}

// keptIn returns the copies of span's keys that a disk keeps.
func (v *View) keptIn(disk uint64, span keys.Span) []*pb.KeptCopy {
	k := v.kept[disk]
	if k == nil {
		return nil
	}
	from, to := k.Keys.Meeting(span)
	return k.copies[from:to]
}

// KeptForLong returns, by name, what processes have kept for longer than an election or a sleeping shard explains.
func (v *View) KeptForLong() []*Kept {
	all := slices.SortedFunc(maps.Values(v.kept), func(a, b *Kept) int { return cmp.Compare(a.Name, b.Name) })
	return slices.DeleteFunc(all, func(k *Kept) bool { return !v.stillKept(k) || k.heard.Sub(k.awake) <= electionTime })
}

// KeptCopy returns the node from whose kept copy a lost shard is to be recovered, because no member is known to have
// so late a one; or "". That node may be away.
func (v *View) KeptCopy(s *pb.Shard) string {
	node, kept := v.latestKept(s.Span())
	if kept == nil {
		return ""
	}
	if last := v.LastCopy(s); last != nil && !supersedes(kept, v.Report(s, last)) {
		return ""
	}
	return node
}

// AwaitsComparison reports whether a node has kept the first keys of a lost shard, and its LastCopy has yet to say how late it is.
// It says so once the shard has its waiver.
func (v *View) AwaitsComparison(s *pb.Shard) bool {
	_, kept := v.latestKeptAt(s.Start)
	last := v.LastCopy(s)
	return kept != nil && last != nil && v.Report(s, last).GetCopy() == nil && v.cannotServe(s)
}

// supersedes reports whether a kept copy is later than that of the member which has made the report. Log positions
// compare only within one shard, and a copy from before a split, merge or recovery has a lower gen.
func supersedes(kept *pb.KeptCopy, report *pb.ReplicaReport) bool {
	own := report.GetCopy()
	if own == nil || kept.Gen < own.Gen {
		return false
	}
	inherited := report.Parent != 0 || report.Remnant
	return inherited && kept.Gen > own.Gen || cmp.Or(cmp.Compare(kept.LogTerm, own.LogTerm), cmp.Compare(kept.LogIndex, own.LogIndex)) > 0
}

// latestKept returns the node with the latest whole copy of span outside any replica, and that copy's first part; or nil.
// A copy from before a merge has several parts, which count in the order of their keys. Of equals, a live node's comes first.
func (v *View) latestKept(span keys.Span) (node string, latest *pb.KeptCopy) {
	var best []*pb.KeptCopy
	for _, k := range v.kept {
		from, to := k.Keys.Meeting(span)
		parts := k.copies[from:to]
		if !v.stillKept(k) || k.nodeDisk == 0 || len(k.Keys.Gaps(span)) > 0 || slices.ContainsFunc(parts, (*pb.KeptCopy).GetBroken) {
			continue
		}
		if best == nil || cmp.Or(compareParts(parts, best), v.compareLive(k.Name, node), cmp.Compare(node, k.Name)) > 0 {
			node, latest, best = k.Name, parts[0], parts
		}
	}
	return node, latest
}

// compareParts compares the ages of two copies of the same keys, at the first key where they differ.
func compareParts(a, b []*pb.KeptCopy) int {
	for len(a) > 0 && len(b) > 0 {
		if order := cmp.Or(cmp.Compare(a[0].Gen, b[0].Gen), cmp.Compare(a[0].LogTerm, b[0].LogTerm), cmp.Compare(a[0].LogIndex, b[0].LogIndex)); order != 0 {
			return order
		}
		ends := bytes.Compare(a[0].Keys.End, b[0].Keys.End)
		if ends <= 0 {
			a = a[1:]
		}
		if ends >= 0 {
			b = b[1:]
		}
	}
	return 0
}

func (v *View) compareLive(a, b string) int {
	one := map[bool]int{true: 1}
	return one[v.Status(a).Live] - one[v.Status(b).Live]
}

// mayKeepPartOf returns, in order, the nodes that keep some of a shard's keys, or have set damaged contents aside.
func (v *View) mayKeepPartOf(s *pb.Shard) (nodes []string) {
	for _, k := range v.kept {
		if v.stillKept(k) && k.nodeDisk != 0 && (len(k.SetAside) > 0 || k.Keys.Overlaps(s.Span())) {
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

// givenUp returns the nodes of a shard's members that were removed. They delete nothing afterwards.
func (v *View) givenUp(s *pb.Shard) (nodes []string) {
	for _, r := range s.Members() {
		if v.Node(r.Node).State == pb.NodeRecord_GONE && !slices.Contains(nodes, r.Node) {
			nodes = append(nodes, r.Node)
		}
	}
	return nodes
}
