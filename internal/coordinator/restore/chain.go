package restore

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/longshore-db/longshore/backup"
)

const (
	// A chain ends after so many points or slices, which the coordinator holds in memory.
	chainPoints = 64
	chainSlices = 1 << 20
	// A node stages the slices of a task in memory. A range with heavier ones is compared instead.
	taskWeight = 64 << 20
	taskSlices = 1 << 14
	// leastTask is the weight below which a task is not worth two more files.
	leastTask = 1 << 20
)

// A Chain is a run of recovery points, each the parent of the next, and what each but the first lists as its changes.
type Chain struct {
	// Last is the id of its last point.
	Last      string
	positions map[string]int
	changes   map[string][]change // by table
	slices    int
}

type change struct {
	backup.Slice
	position int // of its point
}

// NewChain returns a chain of one point.
func NewChain(first string) *Chain {
	return &Chain{Last: first, positions: map[string]int{first: 0}, changes: map[string][]change{}}
}

// Add takes the child of the last point.
func (c *Chain) Add(point string, diff *backup.Diff) {
	position := len(c.positions)
	c.Last, c.positions[point] = point, position
	diff.Each(func(table string, s backup.Slice) {
		c.changes[table], c.slices = append(c.changes[table], change{s, position}), c.slices+1
	})
}

// Full reports whether the chain is as long as one patch should cover.
func (c *Chain) Full() bool { return len(c.positions) > chainPoints || c.slices >= chainSlices }

// A Changed range has a table's keys from Start up to End. An empty bound is the table's edge.
type Changed struct {
	Table      uint64
	Start, End []byte
	// Slices has all its changes, from the oldest. If it is nil, they are not known, and the range must be compared.
	Slices []backup.Slice
	Weight int64
}

// Changes returns, in key order, the ranges in which the last point's table of some name differs from a held one that
// had the name in its own point. It reports whether the chain has that point.
func (c *Chain) Changes(h Held, name string) (ranges []Changed, known bool) {
	position, known := c.positions[h.Point]
	if !known {
		return nil, false
	}
	later := slices.DeleteFunc(slices.Clone(c.changes[name]), func(ch change) bool { return ch.position <= position })
	slices.SortFunc(later, func(a, b change) int { return bytes.Compare(a.Start, b.Start) })
	for len(later) > 0 {
		r, n := Changed{Table: h.Id, Start: later[0].Start, End: later[0].End}, 1
		for ; n < len(later) && (len(r.End) == 0 || bytes.Compare(later[n].Start, r.End) < 0); n++ {
			if end := later[n].End; len(r.End) > 0 && (len(end) == 0 || bytes.Compare(end, r.End) > 0) {
				r.End = end
			}
		}
		slices.SortFunc(later[:n], func(a, b change) int { return cmp.Compare(a.position, b.position) })
		for _, ch := range later[:n] {
			r.Slices, r.Weight = append(r.Slices, ch.Slice), r.Weight+ch.Weight
		}
		if r.Weight > taskWeight || n > taskSlices || slices.ContainsFunc(r.Slices, func(s backup.Slice) bool { return s.Name == "" }) {
			r.Slices = nil
		}
		ranges, later = append(ranges, r), later[n:]
	}
	return ranges, true
}

// Tasks divides ranges with slices into about as many tasks as there are nodes. Each gets slices that lie side by side in the store.
// So every segment is downloaded once, in a few requests, whichever nodes have its keys. It reorders its argument.
func Tasks(ranges []Changed, nodes int) (tasks [][]Changed) {
	slices.SortFunc(ranges, func(a, b Changed) int {
		return cmp.Or(cmp.Compare(a.Slices[0].Name, b.Slices[0].Name), cmp.Compare(a.Slices[0].Offset, b.Slices[0].Offset))
	})
	var total int64
	for _, r := range ranges {
		total += r.Weight
	}
	// Each range costs its node a write to a shard, however light it is.
	share, shareOfRanges := max(total/int64(nodes), leastTask), max(len(ranges)/nodes, 256)
	for len(ranges) > 0 {
		n, weight, count := 1, ranges[0].Weight, len(ranges[0].Slices)
		for ; n < len(ranges) && weight < share && n <= shareOfRanges; n++ {
			if weight, count = weight+ranges[n].Weight, count+len(ranges[n].Slices); weight > taskWeight || count > taskSlices {
				break
			}
		}
		tasks, ranges = append(tasks, ranges[:n]), ranges[n:]
	}
	return tasks
}
