package cli

import (
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
)

func TestAClusterThatIsNotFoundedShowsNoUpgrade(t *testing.T) {
	status := &api.StatusResponse{ClusterVersion: 5, Nodes: []*api.Node{{Versions: &api.Versions{Newest: 6}}}}
	if shown := describeStatus(status, time.Now()); !strings.Contains(shown, "Upgrade") {
		t.Errorf("a founded cluster shows:\n%s", shown)
	}
	status.Problems = []*api.Problem{{Kind: "catalog_missing"}}
	if shown := describeStatus(status, time.Now()); strings.Contains(shown, "Upgrade") {
		t.Errorf("a cluster with no catalog shows:\n%s", shown)
	}
}
