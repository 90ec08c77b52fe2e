package fromdisk

import (
	"testing"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/node"
	"github.com/longshore-db/longshore/internal/node/shard"
)

// logOf returns the log of one of shard 1's three voters, after the edits.
func logOf(replica, index uint64, edits ...func(*node.Log)) *node.Log {
	state := &shard.State{Span: keys.TablesSpan(1, 2), Gen: 5}
	log := &node.Log{Shard: 1, Replica: replica, Term: 1, Index: index, Voters: [][]uint64{{1, 2, 3}}, Stored: state, Last: state}
	for _, edit := range edits {
		edit(log)
	}
	return log
}

// copyAmong returns the first log's copy of table 2.
func copyAmong(all ...*node.Log) (node.Copy, shardLogs) {
	logs := shardLogs{}
	for _, log := range all {
		logs[log.Shard] = append(logs[log.Shard], log)
	}
	return node.Copy{State: all[0].Last.Part(keys.TableSpan(2)), Log: all[0]}, logs
}

func TestACopyIsCurrentOnlyIfNoWriteCanBeElsewhere(t *testing.T) {
	moving := func(l *node.Log) { l.Voters = append(l.Voters, []uint64{1, 3, 4}) }
	splitting := func(l *node.Log) { l.Last = &shard.State{Span: keys.TableSpan(1), Gen: 6} }
	split := func(l *node.Log) { splitting(l); l.Stored = l.Last }
	frozen := func(l *node.Log) { l.Last = &shard.State{Span: l.Stored.Span, Gen: 6, FrozenFor: 9} }
	left := func(l *node.Log) { l.Shard = 9 }
	merged := func(l *node.Log) { l.Last = &shard.State{Gen: 7} }
	recovered := func(l *node.Log) { split(l); l.Term, l.Voters = 9, [][]uint64{{3}} }
	for what, test := range map[string]struct {
		want bool
		logs []*node.Log
	}{
		"one of three":             {false, []*node.Log{logOf(1, 9)}},
		"one replica twice":        {false, []*node.Log{logOf(1, 9), logOf(1, 9)}},
		"a voter and a learner":    {false, []*node.Log{logOf(1, 9), logOf(4, 9)}},
		"the later of two":         {true, []*node.Log{logOf(1, 9), logOf(2, 5)}},
		"the earlier of two":       {false, []*node.Log{logOf(2, 5), logOf(1, 9)}},
		"only the old majority":    {false, []*node.Log{logOf(1, 9, moving), logOf(2, 9, moving)}},
		"both majorities":          {true, []*node.Log{logOf(1, 9, moving), logOf(3, 5)}},
		"a half that never began":  {true, []*node.Log{logOf(1, 9, splitting), logOf(2, 9, splitting)}},
		"a half that moved away":   {false, []*node.Log{logOf(1, 9, splitting), logOf(2, 9, split)}},
		"left behind":              {false, []*node.Log{logOf(1, 9), logOf(2, 9), logOf(3, 5, recovered)}},
		"frozen, and not absorbed": {true, []*node.Log{logOf(1, 9, frozen), logOf(2, 9), logOf(1, 3, left), logOf(2, 3, left)}},
		"frozen, and absorbed":     {false, []*node.Log{logOf(1, 9, frozen), logOf(2, 9), logOf(1, 3, left), logOf(2, 4, left, merged)}},
		"frozen, and no neighbour": {false, []*node.Log{logOf(1, 9, frozen), logOf(2, 9)}},
	} {
		if c, logs := copyAmong(test.logs...); logs.current(c) != test.want {
			t.Errorf("%s: current is %v", what, !test.want)
		}
	}
}

func TestOneStaleMarkDoesNotMakeAShardUnpublished(t *testing.T) {
	marked := func(l *node.Log) { l.Unpublished = true }
	if c, logs := copyAmong(logOf(1, 1, marked), logOf(2, 1)); logs.unpublished(c) {
		t.Error("one mark counts")
	}
	if c, logs := copyAmong(logOf(1, 1), logOf(2, 1, marked), logOf(3, 1, marked)); !logs.unpublished(c) {
		t.Error("two marks do not count")
	}
}

func TestASpanThatCoversATableDoesNotMakeItWhole(t *testing.T) {
	f := &Folders{
		held: keys.Set{keys.TablesSpan(1, 5)}, ids: map[uint64]bool{1: true, 2: true, 3: true},
		unsure: keys.Set{keys.TableSpan(2)}, unpublished: keys.Set{keys.TableSpan(3)},
	}
	want := map[uint64]string{1: "", 2: NoMajority, 3: Unfinished, 4: NotStored, 5: ""}
	f.sources = map[string]offer{string(f.held[0].Start): {Copy: node.Copy{State: &shard.State{Span: f.held[0]}}}}
	tables := f.Tables(map[uint64]Record{4: {Name: "failed"}, 5: {Name: "empty", Opened: true}})
	if len(tables) != len(want) {
		t.Fatalf("got %+v", tables)
	}
	for _, table := range tables {
		if table.Reason != want[table.ID] || (table.Held == Whole) != (table.Reason == "") {
			t.Errorf("got %+v, want the reason %q", table, want[table.ID])
		}
	}
}
