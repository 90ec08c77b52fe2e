package plan

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestAGroupLiesInOneShardOrSharesNone(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m, o := drawModel(t), drawOptions(t)
		for i := range m.tables {
			m.tables[i].Grouped, m.tables[i].Group = true, fmt.Sprint(rapid.IntRange(0, 4).Draw(t, "group"))
		}
		split := m.split(o)
		spans, ranks := map[string]Range{}, map[string]uint32{}
		for position, i := range split.Order {
			table := m.tables[i]
			span, seen := spans[table.Group]
			if !seen {
				span.First = position
			}
			if span.Count++; span.First+span.Count != position+1 {
				t.Fatalf("group %s is not in a row", table.Group)
			}
			spans[table.Group], ranks[table.Group] = span, max(ranks[table.Group], table.Rank)
		}
		for i, shard := range split.Shards {
			for _, table := range split.Order[shard.FirstTable:][:shard.Tables] {
				span := spans[m.tables[table].Group]
				inside := shard.FirstTable <= span.First && span.First+span.Count <= shard.FirstTable+shard.Tables && !shard.Piece
				if shard.Group != span && (shard.Group != Range{} || !inside && span.Count > 1) {
					t.Fatalf("shard %+v holds a table of the group at %+v", shard, span)
				}
			}
			split.Shards[i].Group = Range{}
		}
		for i := range m.tables {
			m.tables[i].Rank = ranks[m.tables[i].Group]
		}
		if checkTiling(t, m, split); split.Groups != len(spans) {
			t.Fatalf("%d groups are counted, of %d", split.Groups, len(spans))
		}
	})
}

func TestGroupsAreOrderedByRankAndThenBySize(t *testing.T) {
	m := new(model)
	for _, table := range []struct {
		group string
		size  int64
		rank  uint32
	}{{"large", 1, 0}, {"large", 900, 0}, {"small", 100, 0}, {"small", 200, 0}, {"second", 1, 1}, {"first", 500, 2}, {"first", 1, 0}} {
		m.add(false, 2, table.size)
		last := &m.tables[len(m.tables)-1]
		last.Grouped, last.Group, last.Rank = true, table.group, table.rank
	}
	if got := fmt.Sprint(m.split(Options{}).Order); got != "[6 5 4 2 3 0 1]" {
		t.Errorf("the order is %s", got)
	}
}

// Most tenants are small, and each opens only with its whole shard.
func TestTheShardsOfTheSmallestGroupsAreSmall(t *testing.T) {
	const nodes = 30
	m := new(model)
	for i := range 2000 {
		m.add(false, 2, slices.Repeat([]int64{50e6 / int64(i+1)}, 50)...)
		m.tables[i].Grouped, m.tables[i].Group = true, fmt.Sprint(i)
	}
	split := m.split(Options{Nodes: nodes})
	var before int64
	for _, shard := range split.Shards {
		if most := 2 * max(leastFirstSize, before/nodes); shard.Stored > most && shard.Tables > 1 || shard.Small() {
			t.Fatalf("a shard of %d bytes follows %d", shard.Stored, before)
		}
		before += shard.Stored
	}
}
