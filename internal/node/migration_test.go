package node_test

import (
	"errors"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/grpc/metadata"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/engine"
	"github.com/longshore-db/longshore/internal/transport/route"
)

// upgradeCatalog counts all changes so far as from before the migration, and returns its revision. It orders no fences.
func (c *cluster) upgradeCatalog() (revision uint64) {
	c.change(func() { c.upgradedAt, revision = c.revision, c.revision })
	return revision
}

// withTwoShards returns a cluster in which d is empty, and the pairs of its two shards, which are of table t1.
func withTwoShards(t *testing.T) (c *cluster, pairs []string) {
	c = newCluster(t, "a", "b", "c", "d")
	c.serve(1, 1, 1)
	pairs = c.fill("t1", 4, "v")
	c.split(1, keys.Encode(1, []byte("k02")), 2)
	c.awaitState(2, pb.ReplicaReport_RUNNING, "a", "b", "c")
	c.agree(2, 2)
	return c, pairs
}

// mergeWithoutC has d replace c, which is stopped, and then merges the shards. A recovery would have left the same records.
func (c *cluster) mergeWithoutC() {
	c.cut("c")
	c.move(1, "c", "d")
	c.move(2, "c", "d")
	c.freeze(1, 2)
	c.absorb(1, 2)
}

// returnAndFree starts c, and returns what it has saved once its two copies are gone.
func (c *cluster) returnAndFree() []string {
	c.change(func() { c.doubts = true })
	c.start("c")
	c.awaitKept(2, "c")
	c.change(func() { c.doubts = false })
	c.awaitKept(0, "c")
	return c.unusedPairs("c")
}

// awaitNothingToAsk waits until nodes have stored that they have no copy from before a revision left to ask about.
func (c *cluster) awaitNothingToAsk(revision uint64, names ...string) {
	c.Helper()
	for _, name := range names {
		c.await(name+" has no copy to ask about", func() bool {
			id, _ := engine.ReadIdentity(c.machines[name].disk, "/data")
			if id.RecoveredGen == revision {
				id, _ = engine.ReadIdentity(c.image(name), "/data")
			}
			return id.RecoveredGen == revision
		})
	}
}

func TestACopyFromBeforeTheMigrationIsSavedBeforeItGoes(t *testing.T) {
	for what, remove := range map[string]func(*cluster) []string{
		"a spare replica": func(c *cluster) []string {
			c.start("c")
			c.awaitNothingToAsk(c.upgradedAt, "c")
			return c.unusedPairs("c")
		},
		"a spare remnant": (*cluster).returnAndFree,
		"a remnant that a snapshot replaces": func(c *cluster) []string {
			c.change(func() { c.doubts = true })
			c.start("c")
			c.awaitKept(2, "c")
			c.move(1, "d", "c")
			return c.unusedPairs("c")
		},
	} {
		t.Run(what, func(t *testing.T) {
			c, want := withTwoShards(t)
			c.mergeWithoutC()
			c.upgradeCatalog()
			if got := remove(c); !slices.Equal(got, want) {
				t.Errorf("it has saved %q, and should have saved %q", got, want)
			}
		})
	}
}

func TestACopyThatWasFencedOrMadeAfterTheMigrationIsNotSaved(t *testing.T) {
	c := newCluster(t, "a", "b", "c", "d")
	c.serve(1, 1, 1)
	c.fill("t1", 2, "v")
	c.awaitNothingToAsk(c.upgradeCatalog(), "c")
	c.order(1, func(s *pb.Shard) { s.Fences = []*pb.Fence{{Table: 1, Waived: true}} })
	c.settle(1)
	c.serve(2, 2, 1) // which has had no order, so that its gen is zero
	c.fill("t2", 2, "v")
	c.agree(1, 2)
	c.agree(2, 2)
	c.cut("c")
	c.move(1, "c", "d")
	c.move(2, "c", "d")
	if got := c.returnAndFree(); len(got) > 0 {
		t.Errorf("it has saved %q", got)
	}
}

// forgetThisRelease makes a stopped node's disk like one that only the fifth release has run on.
func (c *cluster) forgetThisRelease(name string) {
	e := must(engine.Open(engine.Config{FS: c.machines[name].disk, Dir: "/data", Log: slog.New(slog.DiscardHandler)}))
	if err := errors.Join(e.LogDB().Delete([]byte("ninherited"), pebble.Sync), e.Close()); err != nil {
		c.Fatal(err)
	}
}

func TestABrokenReplicaFromAnEarlierReleaseIsSavedWithoutAMigration(t *testing.T) {
	c := newCluster(t, "a", "b", "c", "d")
	c.serve(1, 1, 1)
	c.serve(2, 2, 1)
	want := c.fill("t1", 5, "v")
	c.agree(1, 5)
	unfrozen := c.image("c")
	c.freeze(1, 2)
	c.cut("c")
	c.absorb(1, 2)
	c.machines["c"].disk = unfrozen
	c.start("c")
	c.awaitState(1, pb.ReplicaReport_BROKEN, "c")
	c.cut("c")
	c.forgetThisRelease("c")
	c.move(1, "c", "d")
	c.start("c")
	c.move(1, "d", "c")
	if got := c.unusedPairs("c"); !slices.Equal(got, want) {
		t.Errorf("it has saved %q, and should have saved %q", got, want)
	}
}

func TestOnlyARemnantFromAnEarlierReleaseIsSavedWithoutAMigration(t *testing.T) {
	for release, inherited := range map[string]bool{"the fifth release": true, "this release": false} {
		t.Run(release, func(t *testing.T) {
			c, want := withTwoShards(t)
			c.mergeWithoutC()
			c.change(func() { c.doubts = true })
			c.start("c")
			c.awaitKept(2, "c")
			c.cut("c")
			if !inherited {
				want = nil
			} else {
				c.forgetThisRelease("c")
			}
			if got := c.returnAndFree(); !slices.Equal(got, want) {
				t.Errorf("it has saved %q, and should have saved %q", got, want)
			}
		})
	}
}

// restartWithoutTheCatalog restarts nodes in turn, so that each has only borrowed records.
func (c *cluster) restartWithoutTheCatalog(names ...string) {
	c.Helper()
	c.change(func() { c.down = true })
	for _, name := range names {
		c.cut(name)
		if c.start(name); !c.lendsWithin(testTimeout, name, 1) {
			c.Fatalf("%s does not recover", name)
		}
	}
}

func TestNodesWithBorrowedRecordsNoticeASplitThatTheirDisksMissed(t *testing.T) {
	all := []string{"a", "b", "c"}
	c := newCluster(t, all...)
	c.serve(1, 1, 1)
	c.put("t1", "k", "v")
	c.order(1, func(s *pb.Shard) { s.End, s.Settled = keys.Encode(1, []byte("a")), true })
	c.awaitNothingToAsk(c.upgradeCatalog(), all...)
	c.restartWithoutTheCatalog(all...)
	c.awaitAnswer("t1", func(err error) bool {
		if err == nil {
			t.Fatal("the shard takes a write to keys that it has split off")
		}
		return strings.Contains(err.Error(), "older than the catalog")
	}, all)
}

func TestANodeWithBorrowedRecordsDoubtsANameFromBeforeTheUpgrade(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	c.serve(1, 1, 1)
	c.put("t1", "k", "v")
	signed := must(c.Locate(t.Context(), &api.LocateRequest{Table: "t1"})).SignedTable
	c.awaitNothingToAsk(c.upgradeCatalog(), "a", "b", "c")
	c.change(func() { c.mute = true })
	c.restartWithoutTheCatalog("b")
	ctx := metadata.AppendToOutgoingContext(t.Context(), route.SignedTableHeader, string(signed))
	_, err := c.kv("b").Get(ctx, &api.GetRequest{Table: "t1", Key: []byte("k"), Direct: true})
	if err == nil || !strings.Contains(err.Error(), "cannot confirm") {
		t.Errorf("a read with that name gives %v", err)
	}
}

func TestAReplicaThatTheFifthReleaseNeverJudgedIsSaved(t *testing.T) {
	c, want := withTwoShards(t)
	c.mergeWithoutC()
	c.forgetThisRelease("c")
	if got := c.returnAndFree(); !slices.Equal(got, want) {
		t.Errorf("it has saved %q, and should have saved %q", got, want)
	}
}
