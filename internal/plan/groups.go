package plan

import (
	"cmp"
	"slices"
	"strings"
)

// GroupName returns the group of a table: its name up to the first separator, or all of it. With no
// separator, every table is alone in its group.
func GroupName(table, separator string) string {
	if separator == "" {
		return table
	}
	group, _, _ := strings.Cut(table, separator)
	return group
}

// A group is tables that open together. It lies in one shard, or else spans shards and shares none
// of them, so a shard never waits for more than one group.
type group struct {
	tables []int // input tables, smallest first
	total  amount
	rank   uint32 // the highest of its tables'
}

// gather returns the groups in order of their first tables, and each table's position among them.
func gather(tables []Table) (groups []group, groupOf []int) {
	groups, groupOf = make([]group, 0, len(tables)), make([]int, len(tables))
	named := map[string]int{}
	for i, t := range tables {
		position, known := named[t.Group]
		if !known {
			position, groups = len(groups), append(groups, group{})
			if t.Grouped {
				named[t.Group] = position
			}
		}
		g := &groups[position]
		g.tables, g.total, g.rank = append(g.tables, i), g.total.plus(t.amount()), max(g.rank, t.Rank)
		groupOf[i] = position
	}
	for _, g := range groups {
		slices.SortStableFunc(g.tables, func(a, b int) int { return cmp.Compare(tables[a].Stored, tables[b].Stored) })
	}
	return groups, groupOf
}

// compareGroups puts higher ranks first, and within a rank the smaller groups.
func compareGroups(a, b group) int {
	return cmp.Or(cmp.Compare(b.rank, a.rank), cmp.Compare(a.total.stored, b.total.stored))
}

func sum(groups []group) (total amount) {
	for _, g := range groups {
		total = total.plus(g.total)
	}
	return total
}

// shardsPerStep is how many shards of each size a node's share of the small groups gets.
const shardsPerStep = 4

// appendGrowing packs whole groups into shards that begin small and double in size, step by step, up
// to the usual one. A group opens only with its whole shard, and most groups lie in the first few. So
// a shard is kept to a fixed share of all that loads before it. Tables that are in no group get
// shards of the usual size throughout.
func (s *Splitter) appendGrowing(split *Split, groups []group) {
	grouped := slices.ContainsFunc(s.tables, func(t Table) bool { return t.Grouped })
	rest := sum(groups)
	var packed int64
	for l := s.withSize(SmallBytes); grouped && s.nodes > 0 && l.size < s.size; l.size *= 2 {
		var step amount
		count := 0
		for ; count < len(groups) && packed+step.stored < 2*shardsPerStep*int64(s.nodes)*l.size; count++ {
			step = step.plus(groups[count].total)
		}
		if count < len(groups) && (!s.enough(step) || !s.enough(rest.minus(step))) {
			continue
		}
		split.appendWhole(groups[:count], l)
		groups, rest, packed = groups[count:], rest.minus(step), packed+step.stored
	}
	split.appendWhole(groups, s.limits)
}
