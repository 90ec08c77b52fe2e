package e2e

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// The other two coordinators were only thought lost. They return while the rebuilt one is down, and their witnesses prove their disks.
func TestTheCatalogFromBeforeARebuildGivesNoOrders(t *testing.T) {
	t.Run("never rebuilt", func(t *testing.T) { startOldCatalog(newOperator(t), false) })
	t.Run("rebuilt once", func(t *testing.T) { startOldCatalog(newOperator(t), true) })
}

func startOldCatalog(o *operator, rebuiltBefore bool) {
	want := contents{"t": {"k": "v"}}
	s := o.importData("b", want)
	o.up(6)
	if rebuiltBefore {
		o.rebuildFrom(o.leadingCoordinator())
		o.up(6)
		o.awaitWhole()
	}
	for _, p := range o.processes().Processes() {
		o.eventually(func() error { return o.witnessed(o.processes(), p) })
	}
	o.run("table", "create", "known") // a commit, which the witnesses vouch for
	want["known"] = map[string]string{}
	o.run("down", "--dir", o.dir)
	o.run("recover", "--yes", "--catalog", filepath.Join(o.dir, "coordinator-1"))
	start := func(coordinators ...string) { o.startOnly(append(coordinators, nodeNames(6)...)...) }
	start("coordinator-1")
	o.run("nodes", "--wait", "6")
	o.restore(s.url)
	o.must(o.write(o.client(), want["t"], "t", "later", "after the rebuild"))
	o.kill()
	start("coordinator-2", "coordinator-3")
	o.eventually(func() error {
		listing := o.start("tables", "--timeout", "1s")
		return unless(listing.status() != 0 && strings.Contains(listing.stderr.String(), "from before"), "the old catalog says %q", listing.stderr.String())
	})
	o.up(6)
	o.awaitWhole()
	o.checkData(want)
}

// The other two coordinators hang, are given up, and wake while the rebuilt one and every node are down.
func TestTheCatalogFromBeforeARebuildAnswersNobodyWithoutItsNodes(t *testing.T) {
	o := newOperator(t)
	givenUp, others := []string{"coordinator-2", "coordinator-3"}, append(nodeNames(3), "coordinator-1")
	o.up(3)
	o.run("table", "create", "known")
	o.awaitWhole()
	o.kill(others...)
	awaitOldLeader := func() {
		o.eventually(func() error {
			live := slices.DeleteFunc(o.members(), func(m member) bool { return !m.Live })
			return unless(len(live) == len(givenUp), "the live ones are %+v", live)
		})
	}
	awaitOldLeader()
	for _, name := range givenUp {
		o.must(o.processes().Pause(name))
	}
	o.run("recover", "--yes", "--catalog", filepath.Join(o.dir, "coordinator-1"))
	o.startOnly(others...)
	o.eventually(func() error {
		return unless(o.start("nodes", "--wait", "3").status() == 0, "the nodes have not joined")
	})
	o.run("table", "create", "t")
	o.run("put", "t", "k", "v")
	o.kill(others...)
	for _, name := range givenUp {
		o.must(o.processes().Resume(name))
	}

	awaitOldLeader()
	for _, args := range [][]string{{"tables"}, {"get", "t", "k"}} {
		o.eventually(func() error {
			said := o.fail(append(args, "--timeout", "2s")...).stderr.String()
			if strings.Contains(said, "no such table") {
				t.Fatalf("the old catalog says %q", said)
			}
			return unless(strings.Contains(said, "too few nodes follow"), "the old catalog says %q", said)
		})
	}
	o.up(3)
	o.awaitWhole()
	o.checkData(contents{"known": {}, "t": {"k": "v"}})
}

// The first coordinator is rebuilt before the third, so by their times its catalog would lose.
func TestTheRebuildThatNodesFollowedLastWins(t *testing.T) {
	for name, followed := range map[string][]string{
		"the other was never followed":  {"coordinator-1"},
		"the other was followed before": {"coordinator-3", "coordinator-1"},
	} {
		t.Run(name, func(t *testing.T) {
			o := newOperator(t)
			o.up(3)
			o.run("down", "--dir", o.dir)
			for _, coordinator := range []string{"coordinator-1", "coordinator-3"} {
				o.run("recover", "--yes", "--catalog", filepath.Join(o.dir, coordinator))
			}
			for _, coordinator := range followed {
				o.kill()
				o.startOnly(append(nodeNames(3), coordinator)...)
				o.eventually(func() error {
					return unless(o.start("nodes", "--wait", "3").status() == 0, "the nodes have not joined")
				})
			}
			o.run("table", "create", "t")
			o.run("put", "t", "k", "v")
			o.up(3)
			o.awaitWhole()
			o.checkData(contents{"t": {"k": "v"}})
		})
	}
}

// startOnly starts the named processes, and waits for nothing.
func (o *operator) startOnly(names ...string) {
	o.Helper()
	for _, name := range names {
		o.must(o.processes().Start(name))
	}
}
