package node_test

import (
	"context"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/knownbug"
	"github.com/longshore-db/longshore/internal/pb"
)

func TestNodesThatAreToldOfTheirRemovalStopServing(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	c.serve(1, 1, 1)
	c.put("t1", "k", "v")
	c.cut("c")
	runs := map[string]uint64{}
	c.change(func() {
		c.removed = map[string]bool{"a": true, "b": true}
		for name := range c.removed {
			runs[name] = c.hellos[name].Incarnation
		}
	})
	c.await("both have ended the runs that served", func() bool {
		return c.hellos["a"].Incarnation != runs["a"] && c.hellos["b"].Incarnation != runs["b"]
	})
	for name := range runs {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		if response, err := c.kv(name).Get(ctx, &api.GetRequest{Table: "t1", Key: []byte("k")}); err == nil {
			t.Errorf("%s answers %v", name, response)
		}
		cancel()
	}
}

func TestANodeThatRestartsWhileTheCatalogIsDownTakesPart(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	c.serve(1, 1, 1)
	c.put("t1", "k", "v")
	c.change(func() { c.down = true })
	c.cut("b")
	c.start("b")
	time.Sleep(3 * time.Second) // for b to hear from both others
	c.cut("c")
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	_, err := c.router.Put(ctx, &api.PutRequest{Table: "t1", Key: []byte("k"), Value: []byte("w")})
	knownbug.Expect(t, "A node that restarts while the catalog is down takes no part in its shards until the catalog is back", "unavailable", err)
}

func TestANodeWhoseCertificateHasExpiredHandsItsShardsOver(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	c.serve(1, 1, 1)
	// Only the date that a goes by changes, so its connections work, as those that are open do.
	valid, expired := c.folders.Node, *c.folders.Node
	expired.Expires = time.Now()
	c.cut("a")
	c.folders.Node = &expired
	c.start("a")
	c.folders.Node = valid
	c.awaitState(1, pb.ReplicaReport_RUNNING, "a")
	for range 20 { // a is the planned leader, and would be handed the lead at once
		c.await("b or c leads", func() bool { return c.reports["b"][1].GetLeading() || c.reports["c"][1].GetLeading() })
		time.Sleep(100 * time.Millisecond)
	}
}
