package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/space"
)

// restoreBesideExpired restores a backup, lets the certificates of the first nodes expire, and submits another.
func restoreBesideExpired(t *testing.T, nodes, zones, expired int) (*world, *pb.JobRecord) {
	w := newWorld(t, 1, nodes, zones)
	tables := slices.Repeat([]int64{64 << 20}, 24)
	w.finish(w.submit("a", tables))
	for _, name := range w.names[:expired] {
		w.nodes[name].expired = true
	}
	return w, w.submit("b", tables)
}

// succeedSoon checks that a job succeeds within ten minutes.
func (w *world) succeedSoon(job *pb.JobRecord) {
	w.t.Helper()
	began := w.now
	if w.finish(job); job.State != pb.JobRecord_SUCCEEDED || w.now.Sub(began) > 10*time.Minute {
		w.t.Fatalf("the job is %v after %v", job.State, w.now.Sub(began))
	}
}

// checkValidNodesLead checks that no shard is planned to be led by an expired node, unless all of its nodes are.
func (w *world) checkValidNodesLead() {
	w.t.Helper()
	valid := func(r *pb.Replica) bool { return !w.nodes[r.Node].expired }
	for s := range w.catalog.ShardsFrom(nil) {
		if !valid(s.Member(s.Leader)) && slices.ContainsFunc(s.Replicas, valid) {
			w.t.Errorf("%s is to lead shard %d", s.Member(s.Leader).Node, s.Id)
		}
	}
}

func TestARestoreSucceedsBesideNodesWhoseCertificatesHaveExpired(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, c := range []struct{ nodes, zones, expired int }{{3, 1, 3}, {6, 3, 1}, {9, 3, 1}, {12, 3, 2}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			t.Parallel()
			w, job := restoreBesideExpired(t, c.nodes, c.zones, c.expired)
			w.succeedSoon(job)
			w.checkValidNodesLead()
		})
	}
}

// With over a fifth of the nodes leading nothing, the others must lead over 1.25 times the mean.
func TestARestoreWaitsForCertificatesIfTheOtherNodesMustLeadTooMany(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, c := range []struct{ nodes, zones, expired int }{{3, 1, 1}, {3, 1, 2}, {4, 1, 1}, {6, 3, 2}, {12, 3, 4}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			t.Parallel()
			w, job := restoreBesideExpired(t, c.nodes, c.zones, c.expired)
			w.until("the tables open", func() bool { return job.TablesDone == job.Tables })
			w.pass(time.Minute, space.Loads)
			p := w.settling(job)
			if p.State != api.JobPaused || p.TablesDone != p.Tables || !strings.Contains(p.Reason, "the bounds are") || !strings.Contains(p.Reason, "certificate") {
				t.Fatalf("before the renewal: %v", p)
			}
			w.checkValidNodesLead()
			for _, name := range w.names[:c.expired] {
				w.stop(w.nodes[name])
				w.nodes[name].expired = false
				w.start(w.nodes[name])
			}
			w.succeedSoon(job)
		})
	}
}
