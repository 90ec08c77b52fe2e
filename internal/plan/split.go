package plan

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/longshore-db/longshore/internal/base/keys"
)

const (
	// replicasPerNode is what the automatic size aims at: from here on, one
	// replica more or less is about 3% of a node's work.
	replicasPerNode = 32
	// evenLeaders is the number of shards per node from which any count meets
	// the balance bound of 1.25 for leaders. An explicit size shrinks only that far.
	evenLeaders = 4
	// Tables that are wanted first get firstPerNode shards for each node, of leastFirstSize or more.
	// They are ready when the node with the most of them is, and whole shards do not divide evenly.
	firstPerNode   = 3
	leastFirstSize = 3 * SmallBytes / 2
	// modestSize is how large a table may be kept whole, past an explicit size,
	// to avoid a small shard.
	modestSize = 64 << 20
	// LargestShardSize keeps sums of weights, and multiples of a shard's size, far from overflow.
	LargestShardSize = 1 << 42
)

// Splitter chooses a job's shards. Its memory grows with tables and shards,
// never with files.
type Splitter struct {
	edges, edgeBytes int // within tables
	limits
	first   limits // for the tables that are wanted first
	bound   int64  // the operator's limit; limits.size may be lower
	nodes   int
	tables  []Table
	groups  []group
	groupOf []int           // by input table
	pieces  map[int][]Shard // by input table, for those heavier than a shard

	// The table whose files are arriving.
	table   int
	divider divider
	current []Shard
	lastKey []byte
}

// NewSplitter starts a split of tables. Pass each of their files to Add, then
// call Finish.
func NewSplitter(tables []Table, o Options) *Splitter {
	var total, first int64
	groups, groupOf := gather(tables)
	for _, g := range groups {
		total += g.total.stored
		first += g.total.stored * int64(oneIf(g.rank > 0))
	}
	bound := min(cmp.Or(o.ShardSize, DefaultShardSize), LargestShardSize)
	size := bound
	if o.Nodes > 0 {
		shards := o.Nodes * evenLeaders
		if o.ShardSize == 0 {
			shards = ceilDiv(o.Nodes*replicasPerNode, Copies)
		}
		size = min(size, total/int64(shards))
	}
	if !o.AllowSmall {
		size = max(size, SmallBytes)
	}
	firstSize := size
	if o.Nodes > 0 {
		firstSize = min(size, max(first/int64(o.Nodes*firstPerNode), leastFirstSize))
	}
	rules := limits{allowSmall: o.AllowSmall, version: Version}
	if o.Version == FifthReleasesVersion {
		rules.version = o.Version
	}
	return &Splitter{
		first:   rules.withSize(firstSize),
		limits:  rules.withSize(size),
		bound:   bound,
		nodes:   o.Nodes,
		tables:  tables,
		groups:  groups,
		groupOf: groupOf,
		pieces:  map[int][]Shard{},
		table:   -1,
	}
}

// Add takes the next file of tables[table]. A table's files must arrive
// together and in key order, and add up to its totals. Add keeps f.LastKey until
// the next call.
func (s *Splitter) Add(table int, f File) {
	t := s.tables[table]
	total := amount{stored: t.Stored, logical: t.Logical, files: t.Files}
	l := s.limitsFor(s.groups[s.groupOf[table]])
	if l.weight(total) <= l.size {
		return
	}
	if table != s.table {
		s.endTable()
		s.table, s.divider = table, newDivider(l, total)
		s.current = []Shard{{Tables: 1, Piece: true, FirstFile: t.FirstFile}}
	}
	piece := &s.current[len(s.current)-1]
	if item := (amount{stored: f.Stored, logical: f.Logical, files: 1}); keys.Group(f.FirstKey) != nil && keys.Together(f.FirstKey, s.lastKey) {
		s.divider.extend(item) // no shard's edge may divide a key group
	} else if s.divider.add(item) {
		piece.EndKey = separator(s.lastKey, f.FirstKey)
		s.edges, s.edgeBytes = s.edges+1, s.edgeBytes+len(piece.EndKey)
		s.current = append(s.current, Shard{
			Tables: 1, Piece: true, FirstFile: piece.FirstFile + piece.Files, StartKey: piece.EndKey,
		})
		piece = &s.current[len(s.current)-1]
	}
	piece.Files++
	piece.Stored += f.Stored
	piece.Logical += f.Logical
	s.lastKey = f.LastKey
}

// The leader holds a whole plan in memory, and a small manifest can claim any number of large files with long keys.
const maxEdges, maxEdgeBytes = 1 << 21, 128 << 20

// ErrTooLarge refuses a plan past those limits.
var ErrTooLarge = fmt.Errorf("the plan would split tables over %d times, or at over %d MiB of keys; "+
	"pass a larger --shard-size, or restore fewer tables at once", maxEdges, maxEdgeBytes>>20)

// Check returns ErrTooLarge once the files that have been added make the plan so.
func (s *Splitter) Check() error {
	if s.edges > maxEdges || s.edgeBytes > maxEdgeBytes {
		return ErrTooLarge
	}
	return nil
}

func (s *Splitter) limitsFor(g group) limits {
	if g.rank > 0 {
		return s.first
	}
	return s.limits
}

func (s *Splitter) endTable() {
	if len(s.current) > 1 {
		s.pieces[s.table] = s.current
	}
	s.table, s.current = -1, nil
}

// separator returns the shortest prefix of next that sorts after last. Keys may
// be 64 KiB long, and every shard's bounds live in the catalog.
func separator(last, next []byte) []byte {
	n := 0
	for n < len(last) && n < len(next)-1 && last[n] == next[n] {
		n++
	}
	return slices.Clone(next[:min(n+1, len(next))])
}

// The classes of groups, in plan order. A divided group spans shards. The two classes of whole
// groups are neighbours, so that either can lend bytes to a shard of the other.
const (
	firstDivided = iota
	firstWhole
	laterWhole
	laterDivided
	classes
)

// Finish returns the split.
func (s *Splitter) Finish() Split {
	s.endTable()
	s.keepOneWhole()

	class := s.groupsByClass()
	var tables [classes]int
	for c, groups := range class {
		slices.SortStableFunc(groups, compareGroups)
		tables[c] = int(sum(groups).tables)
	}

	split := Split{
		Version:   s.version,
		ShardSize: s.size,
		Sections:  []int{tables[firstDivided] + tables[firstWhole], tables[laterWhole], tables[laterDivided]},
		Groups:    len(s.groups),
		Order:     make([]int, 0, len(s.tables)),
		Shards:    make([]Shard, 0, s.expectedShards()),
	}
	s.appendDivided(&split, class[firstDivided])
	if s.enough(sum(class[firstWhole])) && s.enough(sum(class[laterWhole])) {
		split.appendWhole(class[firstWhole], s.first)
		s.appendGrowing(&split, class[laterWhole])
	} else {
		s.appendGrowing(&split, slices.Concat(class[firstWhole], class[laterWhole]))
	}
	s.appendDivided(&split, class[laterDivided])
	split.Shards = mergeToEvenCount(split.Shards, s.nodes, s.bound)
	if s.allowSmall {
		return split
	}
	if joined, ok := joinSmall(split.Shards); ok {
		split.Shards = mergeToEvenCount(joined, s.nodes, s.bound)
	}
	return split
}

// groupsByClass divides the groups among the classes, in order.
func (s *Splitter) groupsByClass() (class [classes][]group) {
	var counts [classes]int
	for _, g := range s.groups {
		counts[s.classOf(g)]++
	}
	for c, count := range counts {
		class[c] = make([]group, 0, count)
	}
	for _, g := range s.groups {
		c := s.classOf(g)
		class[c] = append(class[c], g)
	}
	return class
}

// expectedShards is a generous estimate of the number of shards. The splitter's long lists are allocated once, because Go
// cannot interrupt the copying of one that grows. A garbage collection then stops the whole process until the copy ends.
func (s *Splitter) expectedShards() int {
	count := int(min(int64(len(s.tables)), 2*(s.weight(sum(s.groups))/s.size)+1))
	for _, pieces := range s.pieces {
		count += len(pieces)
	}
	return count
}

func (s *Splitter) classOf(g group) int {
	l := s.limitsFor(g)
	divided := len(g.tables) > 1 && l.weight(g.total) > l.size && s.enough(g.total) ||
		slices.ContainsFunc(g.tables, func(table int) bool { return s.pieces[table] != nil })
	switch first := g.rank > 0; {
	case first && divided:
		return firstDivided
	case first:
		return firstWhole
	case divided:
		return laterDivided
	default:
		return laterWhole
	}
}

// keepOneWhole takes back the splits of the smallest table that has any, when the
// whole tables alone would make a small shard. It leaves a table that is too
// large, or whose pieces are needed to give the nodes leaders.
func (s *Splitter) keepOneWhole() {
	var whole amount
	smallest, pieces := -1, 0
	for i, t := range s.tables {
		parts, ok := s.pieces[i]
		if !ok {
			whole = whole.plus(t.amount())
			continue
		}
		pieces += len(parts)
		if smallest < 0 || t.Stored < s.tables[smallest].Stored {
			smallest = i
		}
	}
	if s.allowSmall || smallest < 0 || whole.tables == 0 || s.enough(whole) || s.tables[smallest].Stored > max(s.bound, modestSize) {
		return
	}
	before, after := pieces+1, pieces+1-len(s.pieces[smallest])
	if evenCountWithin(after, s.nodes) > 0 || evenCountWithin(before, s.nodes) == 0 {
		delete(s.pieces, smallest)
	}
}

// appendDivided adds groups that span shards: first a group's whole tables, and then the pieces of its others.
func (s *Splitter) appendDivided(split *Split, groups []group) {
	for _, g := range groups {
		firstShard, span := len(split.Shards), Range{len(split.Order), len(g.tables)}
		var whole []group
		for _, table := range g.tables {
			if s.pieces[table] == nil {
				whole = append(whole, group{tables: []int{table}, total: s.tables[table].amount()})
			}
		}
		split.appendWhole(whole, s.limitsFor(g))
		for _, table := range g.tables {
			for _, piece := range s.pieces[table] {
				piece.FirstTable = len(split.Order)
				split.Shards = append(split.Shards, piece)
			}
			if s.pieces[table] != nil {
				split.Order = append(split.Order, table)
			}
		}
		for i := firstShard; i < len(split.Shards); i++ {
			if split.Shards[i].Rank = g.rank; len(g.tables) > 1 {
				split.Shards[i].Group = span
			}
		}
	}
}

// appendWhole packs groups into shared shards, and divides none.
func (s *Split) appendWhole(groups []group, l limits) {
	c := newDivider(l, sum(groups))
	for i, g := range groups {
		if starts := c.add(g.total); starts || i == 0 {
			s.Shards = append(s.Shards, Shard{FirstTable: len(s.Order)})
		}
		shard := &s.Shards[len(s.Shards)-1]
		shard.Tables += len(g.tables)
		shard.Files += g.total.files
		shard.Stored += g.total.stored
		shard.Logical += g.total.logical
		shard.Rank = max(shard.Rank, g.rank)
		s.Order = append(s.Order, g.tables...)
	}
}
