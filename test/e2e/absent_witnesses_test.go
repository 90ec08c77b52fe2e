package e2e

import (
	"strings"
	"testing"
)

func TestStatusNamesTheWitnessesThatTheCatalogWaitsFor(t *testing.T) {
	o := newOperator(t)
	o.up(6)
	cluster := o.processes()
	for _, p := range cluster.Processes() {
		o.eventually(func() error { return o.witnessed(cluster, p) })
	}
	follower := "coordinator-1"
	if o.leadingCoordinator() == follower {
		follower = "coordinator-2"
	}
	o.kill(follower, "node-1", "node-2", "node-3", "node-4")
	var said string
	for range 3 { // silence takes some seconds to be noticed
		status := o.start("status")
		status.status()
		if said = status.String(); strings.Contains(said, "witnesses") && strings.Contains(said, follower) && strings.Contains(said, "cannot reach node-") {
			return
		}
	}
	t.Error(said)
}
