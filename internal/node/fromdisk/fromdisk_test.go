package fromdisk

import (
	"fmt"
	"testing"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/node"
	"github.com/longshore-db/longshore/internal/node/shard"
)

func TestTheCopyWithTheAcknowledgedWritesWins(t *testing.T) {
	of := func(id, gen, term, index uint64) node.Copy {
		return node.Copy{Shard: id, State: &shard.State{Gen: gen}, Term: term, Index: index}
	}
	broken := of(1, 9, 9, 99)
	broken.Broken = true
	for what, test := range map[string]struct{ better, worse node.Copy }{
		"a longer log":                          {of(1, 5, 2, 20), of(1, 5, 2, 10)},
		"a deposed leader's uncommitted order":  {of(1, 5, 3, 20), of(1, 9, 2, 30)},
		"a half, and a parent before its split": {of(2, 7, 1, 3), of(1, 5, 8, 90)},
		"a half, and one that has not begun":    {of(2, 7, 1, 3), of(1, 7, 0, 0)},
		"a remnant, and an older shard":         {of(0, 7, 0, 0), of(1, 5, 8, 90)},
		"a broken replica":                      {of(1, 5, 2, 10), broken},
	} {
		offers := []offer{{Copy: test.worse}, {Copy: test.better}}
		if rank(offers); offers[0].Copy != test.better {
			t.Errorf("%s: %+v comes first", what, offers[0].Copy)
		}
	}
}

func TestARecoveredCopyComesBeforeOneThatWasLeftBehindInAHigherTerm(t *testing.T) {
	recovered := node.Copy{Shard: 1, State: &shard.State{Gen: 9}, Term: 2, Index: 5}
	offers := []offer{{Copy: node.Copy{Shard: 1, State: &shard.State{Gen: 5}, Term: 8, Index: 90}, outdated: true}, {Copy: recovered}}
	if rank(offers); offers[0].Copy != recovered {
		t.Errorf("%+v comes first", offers[0].Copy)
	}
}

func TestNoTwoTablesGetOneName(t *testing.T) {
	f := &Folders{held: keys.Set{keys.TablesSpan(1, 4)}, dropped: keys.Set{keys.TableSpan(4)}, ids: map[uint64]bool{1: true, 2: true, 3: true}}
	kept := map[uint64]Record{1: {Name: "a"}, 4: {Name: "table-2"}}
	given := map[uint64]Record{1: {Name: "z"}, 2: {Name: "a"}, 3: {Name: "table-2"}, 9: {Name: "b"}}
	var got string
	for _, table := range f.Tables(kept, given) {
		got += fmt.Sprintln(table.Name, table.ID, table.Held)
	}
	if want := "a 1 whole\nb 9 absent\ntable-2 3 whole\ntable-2_ 2 whole\n"; got != want {
		t.Errorf("got\n%swant\n%s", got, want)
	}
}
