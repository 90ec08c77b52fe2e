package fromdisk

import (
	"fmt"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/node"
	"github.com/longshore-db/longshore/internal/node/shard"
	"github.com/longshore-db/longshore/internal/storage/engine"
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
	dir, span := t.TempDir(), keys.TableSpan(1)
	e, err := engine.Open(engine.Config{FS: vfs.Default, Dir: dir, Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	if err := e.Close(); err != nil {
		t.Fatal(err)
	}
	empty, err := engine.OpenStopped(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer empty.Close()
	holding := func(replica, gen, term, index uint64) *disk {
		state := &shard.State{Span: span, Gen: gen}
		log := &node.Log{Shard: 1, Replica: replica, Term: term, Index: index, Stored: state, Last: state}
		copies := []node.Copy{{Shard: 1, State: state, Term: term, Index: index, Log: log}}
		return &disk{Stopped: empty, Contents: &node.Contents{Copies: copies, Logs: []*node.Log{log}}}
	}
	leftBehind, recovered := holding(1, 5, 8, 90), holding(2, 9, 2, 5)
	f := &Folders{disks: []*disk{leftBehind, recovered}, sources: map[string]offer{}, ids: map[uint64]bool{}}
	f.chooseCopies()
	if chosen := f.sources[string(span.Start)]; chosen.disk != recovered {
		t.Errorf("%+v comes first", chosen.Copy)
	}
}

func TestNoTwoTablesGetOneName(t *testing.T) {
	f := &Folders{held: keys.Set{keys.TablesSpan(1, 4)}, dropped: keys.Set{keys.TableSpan(4)}, ids: map[uint64]bool{1: true, 2: true, 3: true}}
	f.sources = map[string]offer{string(f.held[0].Start): {Copy: node.Copy{State: &shard.State{Span: f.held[0]}}}}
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
