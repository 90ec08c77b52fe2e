package node_test

import (
	"net/http"
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/transport/route"
)

// The stand-in for the catalog gives no new order, as if it were down.
func TestADamagedLeaderGivesWayWithoutTheCatalog(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	c.serve(1, 1, 1)
	c.put("t1", "k", "v")
	c.agree(1, 1)
	c.call("a", http.MethodPost, "/debug/compact")
	c.rot("a")
	if _, err := c.router.Get(t.Context(), &api.GetRequest{Table: "t1", Key: []byte("k")}); err != nil {
		t.Errorf("after %v: %v", route.Timeout, err)
	}
}
