package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/space"
)

func TestAJobThatMaintenanceKeepsUnevenSaysSo(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 4, 1)
	w.maintain("node-1", 10*time.Minute)
	w.maintain("node-2", 10*time.Minute)
	job := w.submit("a", []int64{200 << 20})
	w.must(&pb.Command{Kind: &pb.Command_AllowEmergency{AllowEmergency: job.Number}}) // which excuses only a lack of room
	w.pass(2*time.Minute, space.Loads)
	if p := w.settling(job); p.State != api.JobPaused || !strings.Contains(p.Reason, "maintenance") || strings.Contains(p.Reason, "room") {
		t.Fatalf("with two of four nodes under maintenance: %v", p)
	}
	w.pass(8*time.Minute, space.Loads)
	if w.finish(job); w.progress(job).PastBounds != "" {
		t.Errorf("the summary is %v", w.progress(job))
	}
}

func TestMaintenanceDoesNotCountOnADiskThatHasStoppedAnswering(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 3, 1)
	w.finish(w.submit("a", []int64{1 << 20}))
	for _, unresponsive := range []bool{true, false} {
		w.view.Take("node-2", &pb.Report{Disk: &pb.DiskReport{Total: 1 << 40, Unresponsive: unresponsive}})
		if shards, others := w.view.AtRiskWithout("node-1", nil); (shards > 0) != unresponsive || slices.Contains(others, "node-2") != unresponsive {
			t.Errorf("with unresponsive %v, %d shards are at risk, for lack of %v", unresponsive, shards, others)
		}
	}
}

func TestMaintenanceWaitsWhileOnlyItsNodeCanDoSomething(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		tolerated int // how many of the other two may be so
		harm      func(w *world, node string)
	}{
		"damaged": {1, func(w *world, node string) {
			w.damage(node)
			w.pass(5*time.Second, space.Loads)
		}},
		"expired": {1, func(w *world, node string) {
			w.view.Take(node, &pb.Report{Connectivity: &pb.Connectivity{CertificateExpiresUnix: w.now.Unix() - 1}})
		}},
		"full": {0, func(w *world, node string) {
			w.view.Take(node, &pb.Report{Disk: &pb.DiskReport{Total: 100, Used: 98, State: pb.DiskReport_FULL}})
		}},
	} {
		w := newWorld(t, 1, 3, 1)
		w.finish(w.submit("a", []int64{1 << 20}))
		for i, node := range []string{"node-2", "node-3"}[:c.tolerated+1] {
			c.harm(w, node)
			if shards, others := w.view.AtRiskWithout("node-1", nil); (shards > 0) != (i == c.tolerated) || shards > 0 && !slices.Contains(others, node) {
				t.Errorf("with %d %s, %d shards are at risk, for lack of %v", i+1, name, shards, others)
			}
		}
		// Mending them takes stopping them.
		c.harm(w, "node-1")
		if shards, others := w.view.AtRiskWithout("node-2", nil); shards > 0 {
			t.Errorf("a node that is %s itself waits for %v", name, others)
		}
	}
}
