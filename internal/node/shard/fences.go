package shard

import (
	"slices"
	"sort"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
)

// A run gives the tables from first up to, but not including, end one version.
type run struct{ first, end, version uint64 }

func runFor(f *pb.Fence) run { return run{f.Table, f.Table + f.More + 1, f.Version} }

// fences holds each table's lowest admitted version. Runs are sorted, disjoint
// and not empty, and two that touch differ in version, so a range of dropped
// tables costs as much as one. A run of version zero only says that its tables exist.
type fences []run

func (f fences) at(table uint64) uint64 { return f.runOf(table).version }

// runOf returns the run that has table, or the zero run.
func (f fences) runOf(table uint64) run {
	i := sort.Search(len(f), func(i int) bool { return f[i].end > table })
	if i < len(f) && f[i].first <= table {
		return f[i]
	}
	return run{}
}

// allTombstoned reports whether every table of r has a tombstone.
func (f fences) allTombstoned(r run) bool {
	found := f.runOf(r.first)
	return found.version == pb.Tombstone && r.end <= found.end
}

// raise returns the higher of f and more, table by table. The runs in more may
// overlap and come in any order.
func (f fences) raise(more []run) fences {
	switch len(more) {
	case 0:
		return f
	case 1:
		return higher(f, more)
	}
	half := len(more) / 2
	return higher(f, fences{}.raise(more[:half]).raise(more[half:]))
}

// raiseOne is raise for one table. It looks only at the runs beside that, since a shard may have thousands.
func (f fences) raiseOne(table, version uint64) fences {
	i := sort.Search(len(f), func(i int) bool { return f[i].end > table })
	from, to := max(i-1, 0), min(i+2, len(f))
	return slices.Concat(f[:from], higher(f[from:to], fences{{table, table + 1, version}}), f[to:])
}

func higher(a, b fences) fences {
	var edges []uint64
	for _, r := range slices.Concat(a, b) {
		edges = append(edges, r.first, r.end)
	}
	slices.Sort(edges)
	edges = slices.Compact(edges)
	var out fences
	for i := 1; i < len(edges); i++ {
		inA, inB := a.runOf(edges[i-1]), b.runOf(edges[i-1])
		if inA == (run{}) && inB == (run{}) {
			continue
		}
		r := run{edges[i-1], edges[i], max(inA.version, inB.version)}
		if last := len(out) - 1; last >= 0 && out[last].end == r.first && out[last].version == r.version {
			out[last].end = r.end
		} else {
			out = append(out, r)
		}
	}
	return out
}

// unpassed returns the runs of f of which any table has no higher fence in all.
func (f fences) unpassed(all fences) (left fences) {
	for _, r := range f {
		for table := r.first; table < r.end; table++ {
			if all.at(table) == r.version {
				left = append(left, r)
				break
			}
		}
	}
	return left
}

// within returns the fences of the tables that span touches.
func (f fences) within(span keys.Span) fences {
	first, last := span.Tables()
	var out fences
	for _, r := range f {
		if r.first, r.end = max(r.first, first), min(r.end, last+1); r.first < r.end {
			out = append(out, r)
		}
	}
	return out
}

func (f fences) pack() []uint64 {
	var out []uint64
	var end uint64
	for _, r := range f {
		out = append(out, r.first-end, r.end-r.first, r.version+1)
		end = r.end
	}
	return out
}

func unpack(packed []uint64) fences {
	var out fences
	var end uint64
	for triple := range slices.Chunk(packed, 3) {
		first := end + triple[0]
		end = first + triple[1]
		out = append(out, run{first, end, triple[2] - 1})
	}
	return out
}
