package node_test

import (
	"context"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
)

func TestATableThatOpensAsAFreezeEndsIsNotCalledFrozen(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	c.serve(1, 1, 2)
	c.put("t1", "k", "v")
	refusal := func(table string) api.Reason {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := c.router.Put(ctx, &api.PutRequest{Table: table, Key: []byte("k")})
		return api.ReasonOf(err)
	}
	c.change(func() { c.freezes++ })
	for deadline := time.Now().Add(time.Minute); refusal("t1") != api.Reason_REASON_FROZEN; {
		if time.Now().After(deadline) {
			t.Fatal("the nodes have not heard of the freeze")
		}
	}
	c.change(func() { c.queued = true })
	c.change(func() { c.freezes, c.tables["t2"].Version = c.freezes+1, c.revision })
	if refusal("t2") == api.Reason_REASON_FROZEN {
		t.Error("a write is refused as frozen, by a node whose orders are from before the table opened")
	}
	c.change(func() { c.queued = false })
	c.put("t2", "k", "v")
}
