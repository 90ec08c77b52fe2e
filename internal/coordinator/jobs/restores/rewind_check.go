package restores

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/jobs"
	"github.com/longshore-db/longshore/internal/coordinator/restore"
	"github.com/longshore-db/longshore/internal/pb"
)

// A table that is changed in place keeps its files. So its job succeeds only once every replica has read them from its disk, as for
// `verify`, and all agree. The table serves meanwhile. A replica that finds damage reports it, is repaired as usual, and is read again.
// What has been read is only in memory, so a new leader begins again.

// recheckBackoff is the least rest before the parts that have failed are read again.
var recheckBackoff = parallel.Backoff{First: 100 * time.Millisecond, Most: 5 * time.Second}

// checkRewound returns once a job that has stopped changing tables in place is no longer [catalog.Unchecked], or has ended.
func (rn *Runner) checkRewound(r *run) error {
	over := func() bool {
		return r.job.State != pb.JobRecord_RUNNING || catalog.Rewinding(r.job) || !catalog.Unchecked(r.job)
	}
	if jobs.Get(rn, func(*health.View) bool { return over() }) {
		return nil
	}
	w := &rewinder{Runner: rn, run: r}
	w.refresh()
	ctx, end := w.until(rn.Context(), over)
	defer end()
	job, request := w.job, w.job.Request
	selects, err := backup.Selection{Include: request.Tables, Exclude: request.Exclude}.Matcher()
	if err != nil {
		return err
	}
	changed := func(t *pb.TableRecord) bool { // a later job may have changed it again
		name, prefixed := strings.CutPrefix(t.RestoredName, request.Prefix)
		return t.State != pb.TableRecord_DROPPING && (t.Job == job.Number || t.Job > job.Number && prefixed && selects(name))
	}
	older := keys.TablesSpan(job.Rewind.FirstTable, job.FirstTable-job.Rewind.FirstTable) // than the tables that it loads
	left := []keys.Span{older}
	if restore.Ranged(request) {
		left = nil
		for t := range w.Layout().TablesIn(older) {
			if changed(t) {
				left = append(left, keys.RangeSpan(t.Id, request.Start, request.End))
			}
		}
	}
	w.moved("", 0)
	for tries := 0; len(left) > 0; tries++ {
		var wasted time.Duration
		if left, wasted = w.checkSpans(ctx, left, changed); ctx.Err() != nil || len(left) > 0 && !parallel.Sleep(ctx, max(recheckBackoff.After(tries), wasted)) {
			return nil
		}
	}
	return w.step(&pb.StepRewind{Step: &pb.StepRewind_Checked{Checked: true}})
}

// checkSpans has the chosen tables' replicas read some spans. It returns the parts that have failed, and the longest that one of those took.
func (w *rewinder) checkSpans(ctx context.Context, spans []keys.Span, chosen func(*pb.TableRecord) bool) (failed []keys.Span, wasted time.Duration) {
	var readings []*restore.Reading
	layout := w.Layout()
	for _, span := range spans {
		readings = slices.AppendSeq(readings, restore.Readings(layout, span, chosen))
	}
	w.note(func(n *restore.RewindNotes) { n.Unread = int64(len(readings)) })
	w.measure()
	var mu sync.Mutex
	var group parallel.Group
	group.SetLimit(w.nodes)
	for i, reading := range readings {
		if readings[i] = nil; w.Await(ctx, func(*health.View) bool { return !w.run.job.Held }) != nil || ctx.Err() != nil {
			break
		}
		group.Go(func() error {
			began := time.Now()
			if err := w.checkReading(ctx, reading); err != nil {
				w.hindered(fmt.Sprintf("table %q has been changed, but not all its replicas are known to be whole: %v", reading.Tables[0].Name, err))
				mu.Lock()
				defer mu.Unlock()
				failed, wasted = append(failed, reading.Span), max(wasted, time.Since(began))
				return nil
			}
			w.moved("", 0)
			w.note(func(n *restore.RewindNotes) { n.Unread-- })
			return nil
		})
	}
	_ = group.Wait() // none fails
	return failed, wasted
}

func (w *rewinder) checkReading(ctx context.Context, r *restore.Reading) error {
	anew := fmt.Sprintf("to load it anew and keep this table with its later writes, run `longshore job cancel %s`, "+
		"and restore the whole table with --keep-old damaged/ and another --id", w.job.Id)
	if jobs.Get(w, func(v *health.View) bool { s := v.Shard(r.Shard.Id); return s != nil && v.AllUnreadable(s) }) {
		return fmt.Errorf("shard %d has no whole copy; %s", r.Shard.Id, anew)
	} else if err := w.readReplicas(ctx, r); err != nil {
		return err
	} else if i := slices.IndexFunc(r.Tables, r.Differs); i >= 0 {
		return fmt.Errorf("those of shard %d differ in table %q; %s", r.Shard.Id, r.Tables[i].Name, anew)
	}
	return nil
}

// readReplicas has each replica of a shard sum a part of it from its disk, at one place in the log. It fails unless three have.
func (rn *Runner) readReplicas(ctx context.Context, r *restore.Reading) error {
	var err error
	rn.Read(func(v *health.View) {
		s := cmp.Or(v.Shard(r.Shard.Id), r.Shard)
		for _, member := range s.Members() {
			if v.Away(member.Node) > 0 {
				err = fmt.Errorf("shard %d: %s is away", s.Id, member.Node)
			} else if v.Unreadable(s, member) {
				err = fmt.Errorf("shard %d: the replica on %s is damaged, and awaits repair", s.Id, member.Node)
			}
		}
	})
	if err != nil {
		return err
	}
	response, err := rn.checksum(ctx, r.Shard, &pb.ChecksumRequest{Shard: r.Shard.Id, Start: r.Span.Start, End: r.Span.End, Uncached: true})
	r.Replicas = response.GetReplicas()
	for _, sums := range r.Replicas {
		if sums.Error != "" {
			err = fmt.Errorf("shard %d on %s: %s", r.Shard.Id, sums.Node, sums.Error)
		}
	}
	if err == nil && len(r.Replicas) < catalog.Copies {
		err = fmt.Errorf("shard %d has only %d replicas with its data", r.Shard.Id, len(r.Replicas))
	}
	return err
}

// checksum sends a request to the likeliest leader of a shard.
func (rn *Runner) checksum(ctx context.Context, s *pb.Shard, request *pb.ChecksumRequest) (*pb.ChecksumResponse, error) {
	return rn.checksumAt(ctx, jobs.Get(rn, func(v *health.View) string { return likelyLeader(v, cmp.Or(v.Shard(s.Id), s)).GetNode() }), request)
}

func likelyLeader(v *health.View, s *pb.Shard) *pb.Replica {
	leader, _ := v.Leader(s)
	return cmp.Or(leader, s.Member(s.Leader))
}

func (rn *Runner) checksumAt(ctx context.Context, node string, request *pb.ChecksumRequest) (*pb.ChecksumResponse, error) {
	ctx, conn, end := rn.Reach(ctx, node)
	defer end()
	return pb.NewReplicasClient(conn).Checksum(ctx, request)
}
