package simulation

import (
	"bytes"
	"math"
	"slices"
	"time"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/coordinator/balance"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/plan"
)

// checkCatalog checks the catalog's invariants, and that its indexes and counters match a recount.
func (w *world) checkCatalog() {
	w.t.Helper()
	c := w.catalog
	var end []byte
	replicas := map[string]int{}
	left, queued := map[uint64]int64{}, map[string]int{}
	for s := range c.ShardsFrom(nil) {
		if bytes.Compare(s.Start, end) < 0 {
			w.t.Fatalf("shard %d overlaps the one before it", s.Id)
		}
		end = s.End
		nodes := map[string]bool{}
		for _, r := range s.Replicas {
			nodes[r.Node] = true
			replicas[r.Node]++
			if s.Loads(r) {
				left[s.Job] += w.view.Left(s, r)
				if w.view.Left(s, r) > 0 {
					queued[r.Node]++
				}
			}
		}
		for _, r := range s.Leaving {
			if r.Late && r.Urgency == pb.Urgency_URGENCY_NOW {
				left[s.Job] += w.view.Left(s, r)
			}
		}
		if len(nodes) != catalog.CopiesOf(c.Job(s.Job)) || s.Member(s.Leader) == nil || s.Member(s.Leader).Late || s.HasLate() && s.Reshaping() {
			w.t.Fatalf("bad members: %v", s)
		}
	}
	for _, name := range w.names {
		if got := c.Holding(name).Replicas; got != replicas[name] {
			w.t.Fatalf("%s counts %d replicas and has %d", name, got, replicas[name])
		}
	}
	for _, name := range w.names {
		got := 0
		for _, job := range append(c.Jobs(), &pb.JobRecord{}) {
			got += len(slices.Collect(w.view.Status(name).Queue(job.Number)))
		}
		if got != queued[name] {
			w.t.Fatalf("%s has %d replicas in its queues, and %d to load", name, got, queued[name])
		}
	}
	for _, job := range c.Jobs() {
		if got := w.view.Flow(job.Number).Left; got != left[job.Number] {
			w.t.Fatalf("job %s counts %d bytes left and has %d", job.Id, got, left[job.Number])
		}
	}
	for name, id := range c.NamesFrom("") {
		t := c.Table(id)
		if t == nil || t.Name != name && t.NewName != name {
			w.t.Fatalf("name %q points at %v", name, t)
		}
		if t.State == pb.TableRecord_READY {
			w.checkCovered(t)
		}
	}
}

// checkCovered checks that a ready table lies wholly in published shards.
func (w *world) checkCovered(t *pb.TableRecord) {
	w.t.Helper()
	span := keys.TableSpan(t.Id)
	at := span.Start
	for s := range w.catalog.ShardsIn(span) {
		if !s.Published || bytes.Compare(s.Start, at) > 0 {
			break
		}
		at = s.End
	}
	if bytes.Compare(at, span.End) < 0 {
		w.t.Fatalf("table %s is ready, but its shards end at %x", t.Name, at)
	}
}

// checkFinished checks what a job's success promises, against the modelled nodes.
func (w *world) checkFinished(job *pb.JobRecord) {
	w.t.Helper()
	if job.State != pb.JobRecord_SUCCEEDED {
		return
	}
	if tables, shards := w.catalog.Unpublished(job); len(tables)+len(shards) > 0 || job.TablesDone != job.Tables || job.BytesSealed != job.Bytes {
		w.t.Fatalf("job succeeded with %d tables and %d shards unpublished: %v", len(tables), len(shards), job)
	}
	for s := range w.catalog.ShardsFrom(nil) {
		if balance.Owns(job, s) && len(w.withData(s, w.running(s))) != catalog.Copies {
			w.t.Fatalf("job %s succeeded, but shard %d has %d live replicas", job.Id, s.Id, len(w.running(s)))
		}
	}
	if len(w.catalog.Running()) > 0 || job.Outcome.PastBounds != "" || catalog.Verifies(job) {
		return
	}
	if w.checkBounds(); w.healed || len(w.view.FailingNotes()) > 0 || len(w.view.Absent()) > 0 {
		return
	}
	// A job that an absent node has held up for 15 s no longer waits for others' merges that the bounds do not need.
	heldUp := w.lastReturn[job.Number].Sub(time.UnixMilli(max(job.LoadedMs, job.FilledMs))) >= 15*time.Second
	w.checkEvenBut(func(s *pb.Shard) bool { return heldUp && !balance.Owns(job, s) }, job.ExemptNodes)
}

// checkEven checks P5 over the whole cluster, and that no shard is small.
func (w *world) checkEven(exempt ...string) {
	w.t.Helper()
	w.checkEvenBut(func(*pb.Shard) bool { return false }, exempt)
}

// checkEvenBut is checkEven, but lets some shards be small.
func (w *world) checkEvenBut(mayBeSmall func(*pb.Shard) bool, exempt []string) {
	w.t.Helper()
	replicas, leaders := map[string]int{}, map[string]int{}
	for s := range w.catalog.ShardsFrom(nil) {
		if !s.Published {
			return // a failed job is unfinished
		}
		if plan.Small(w.view.Sizes(s)) && w.catalog.ShardCount() > 1 && !s.KeepSmall && !mayBeSmall(s) {
			w.t.Fatalf("shard %d is small: %v", s.Id, s)
		}
		leader, _ := w.view.Leader(s)
		leaders[leader.GetNode()]++
		for _, r := range s.Replicas {
			replicas[r.Node]++
		}
	}
	for copies, counts := range map[int]map[string]int{catalog.Copies: replicas, 1: leaders} {
		usable := w.view.Usable()
		mean := float64(copies*w.catalog.ShardCount()) / float64(len(usable))
	nodes:
		for _, n := range usable {
			if float64(counts[n.Name]) > max(1.25*mean+1e-9, math.Ceil(mean)) {
				w.t.Fatalf("%s is over P5's maximum: %v", n.Name, counts)
			}
			for _, name := range exempt {
				if name == n.Name {
					continue nodes
				}
			}
			if healthy := copies > 1 || !w.nodes[n.Name].expired; healthy && counts[n.Name] < int(mean/2) {
				w.t.Fatalf("%s is under P5's minimum: %v", n.Name, counts)
			}
		}
	}
}

// checkCheckpoint checks that a checkpoint reads back as the same catalog.
func (w *world) checkCheckpoint() {
	w.t.Helper()
	var first, second bytes.Buffer
	if err := w.catalog.Capture()(&first); err != nil {
		w.t.Fatal(err)
	}
	read, err := catalog.Read(bytes.NewReader(first.Bytes()))
	if err != nil {
		w.t.Fatal(err)
	}
	if err := read.Capture()(&second); err != nil || !bytes.Equal(first.Bytes(), second.Bytes()) {
		w.t.Fatalf("the checkpoint changed on the way (%v)", err)
	}
	for _, job := range read.Jobs() {
		if read.OpenShards(job.Number) != w.catalog.OpenShards(job.Number) {
			w.t.Fatalf("job %s has other open shards after a checkpoint", job.Id)
		}
	}
	if _, err := catalog.Read(bytes.NewReader(first.Bytes()[:first.Len()-3])); err == nil {
		w.t.Fatal("a cut checkpoint was read")
	}
}
