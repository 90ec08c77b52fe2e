package node_test

import (
	"strings"
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/keys"
)

// The third release split tables at any key.
func TestABatchAcrossAnOldSplitOfItsGroupChangesNothing(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	c.serve(1, 1, 1)
	c.split(1, keys.Encode(1, []byte("{{g}}m")), 2)
	c.put("t1", "{{g}}a", "old")
	c.put("t1", "{{g}}z", "old")
	_, err := c.router.Commit(c.Context(), &api.CommitRequest{Table: "t1", Writes: []*api.Write{{Key: []byte("{{g}}a")}, {Key: []byte("{{g}}z")}}})
	if api.ReasonOf(err) != api.Reason_REASON_INVALID || !strings.Contains(err.Error(), "--replace") {
		t.Errorf("the batch gave %v", err)
	}
	c.expect("t1", []string{"{{g}}a=old", "{{g}}z=old"})
}
