package coordinator

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/longshore-db/longshore/internal/coordinator/keptlog"
	"github.com/longshore-db/longshore/internal/keeper/keeperpb"
	"github.com/longshore-db/longshore/internal/pb"
)

func TestAKeepersDiskIsLostOnlyOnceAnotherHasTakenItsPlace(t *testing.T) {
	k, keeper := newContacts(), &keeperpb.Keeper{Name: "n", Address: "home", Disk: 1}
	hello := func(name, address string, disk uint64) func() {
		return func() { k.note(&pb.Hello{Name: name, Address: address, Disk: disk}) }
	}
	used := func(disk uint64) func() {
		return func() { k.note(&pb.Hello{Name: "n", Address: "home", Disk: disk, Cluster: 9}) }
	}
	for _, step := range []struct {
		what string
		take func()
		want keptlog.Excuse
	}{
		{"a namesake calls from elsewhere", hello("n", "elsewhere", 2), keptlog.NoExcuse},
		{"another node has its address", hello("other", "home", 3), keptlog.NoExcuse},
		{"it starts on a used folder", used(7), keptlog.NoExcuse},
		{"an empty disk has its name and address", hello("n", "home", 4), keptlog.DiskLost},
		{"that has joined, and calls again", used(4), keptlog.DiskLost},
		{"the namesake calls again", hello("n", "elsewhere", 2), keptlog.DiskLost},
		{"it answers after all", func() { k.noteAnswer(1, "home") }, keptlog.NoExcuse},
		{"it moves", hello("n", "new", 1), keptlog.NoExcuse},
		{"its former machine starts empty", hello("n", "home", 5), keptlog.NoExcuse},
		{"its new machine starts empty", hello("n", "new", 6), keptlog.DiskLost},
	} {
		if step.take(); k.excuse(keeper) != step.want {
			t.Errorf("once %s, the excuse is %v", step.what, k.excuse(keeper))
		}
	}
	if keptlog.Same([]*keeperpb.Keeper{keeper}, []*keeperpb.Keeper{{Name: "n", Address: "new", Disk: 1}}) {
		t.Error("the list of keepers would not follow the move")
	}
}

func TestAKeeperThatReturnsIsNoLongerGivenUp(t *testing.T) {
	l, keeper := newTestLeader(t), &keeperpb.Keeper{Name: "node-0", Address: "home", Disk: 1}
	for what, event := range map[string]func(){
		"it has answered": func() { l.contacts.noteAnswer(keeper.Disk, keeper.Address) },
		"its removal was refused": func() {
			if _, err := l.risksWithout(keeper.Name); err == nil {
				t.Error("a live node may be given up")
			}
		},
	} {
		l.contacts.giveUp(keeper.Disk)
		if event(); l.contacts.excuse(keeper) != keptlog.NoExcuse {
			t.Errorf("it is excused after %s", what)
		}
	}
}

func TestAnEmptyNamesakeHidesNoNodeThatHasFollowedACatalog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := newContacts()
		k.note(&pb.Hello{Name: "n", Address: "old", Disk: 1, Cluster: 7})
		k.note(&pb.Hello{Name: "n", Address: "new", Disk: 2})
		if names := k.foreignCallers(0); len(names) != 1 {
			t.Errorf("the nodes that bar a founding are %v", names)
		}
		for _, want := range []bool{true, false} {
			if got := k.hasNamesake(&keeperpb.Keeper{Name: "n", Address: "old", Disk: 1}); got != want {
				t.Errorf("does its namesake still run? Got %v", got)
			}
			time.Sleep(silence)
		}
	})
}
