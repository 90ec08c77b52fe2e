package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/lab/chaos/history"
	"github.com/longshore-db/longshore/internal/lab/rig"
	"github.com/longshore-db/longshore/internal/transport/rpc"
)

const (
	// serveTime is how soon after the healing every reported table must serve.
	serveTime = 60 * time.Second
	// jobTime is how long after that jobs may take, and then the cluster to become compact and balanced.
	jobTime = 60 * time.Second
	// trialTime is more than the limits of any trial's own steps add up to.
	trialTime = 10 * time.Minute
)

// Finish is called once every fault has ended. It sees the jobs through, runs the trial if it is not nil,
// stops the clients, and records all that the cluster then holds. What does not happen in time is recorded as a failure.
// It reports whether every step was done.
func (w *Workload) Finish(ctx context.Context, trial func(context.Context) error) bool {
	w.record.Add(history.Event{Op: history.Heal})
	w.healed.Store(true)
	w.stopChurn()
	for _, j := range slices.DeleteFunc([]*job{w.main, w.tiny}, func(j *job) bool { return j == nil }) {
		w.Go(ctx, "lifting the rate limit", func(ctx context.Context, _ *rand.Rand) error {
			select {
			case <-j.submitted:
			case <-ctx.Done():
			}
			return w.control(ctx, j, api.ControlJobRequest_ACTION_LIMIT)
		})
	}
	if !w.step(ctx, serveTime, "serving every reported table", w.useAll) {
		return false
	}
	w.actorsDone.Wait()
	if trial != nil && !w.step(ctx, trialTime, "the trial", trial) {
		w.noteLayout(ctx)
		return false
	}
	w.StopClients()
	return w.step(ctx, jobTime, "listing the tables and jobs", w.listAll) &&
		w.step(ctx, jobTime, "becoming compact and balanced", w.layOut) &&
		w.step(ctx, jobTime, "verifying the replicas", w.verify) &&
		w.step(ctx, jobTime, "reading every table", w.useAll)
}

func (w *Workload) step(ctx context.Context, limit time.Duration, what string, do func(context.Context) error) bool {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	err := do(ctx)
	if err == nil {
		w.record.Addf(history.Note, "done %s", what)
	} else if !errors.Is(ctx.Err(), context.Canceled) {
		w.record.Addf(history.Failed, "%s, within %v: %v", what, limit, err)
	}
	return err == nil
}

// useAll reads each reported table whole, and writes to it.
func (w *Workload) useAll(ctx context.Context) error {
	var group errgroup.Group
	group.SetLimit(8)
	for _, t := range w.where(true) {
		group.Go(func() error {
			return Retry(ctx, func() error {
				got := w.scan(ctx, w.clients[2], t, "", "")
				if got == history.OK && !t.readOnly {
					got = w.put(ctx, w.clients[2], t, t.key(t.size()/2), 0)
				}
				if got == history.Unavailable || got == history.Unknown {
					return fmt.Errorf("%s is unavailable", t.name)
				}
				return nil // The checker judges any other answer.
			})
		})
	}
	return group.Wait()
}

func (w *Workload) listAll(ctx context.Context) error {
	defer w.clientsDone.Wait() // for those that greet new tables
	return Retry(ctx, func() error {
		states := w.list(ctx)
		if states == nil {
			return errors.New("the tables cannot be listed")
		}
		for name, state := range states {
			if state != client.StateReady && state != history.WrongTotals {
				return fmt.Errorf("%s is %s", name, state)
			}
		}
		reply, err := w.Admin.ListJobs(ctx, &api.ListJobsRequest{})
		if err != nil {
			return err
		}
		e := history.Event{Op: history.Jobs}
		for _, job := range reply.Jobs {
			if strings.HasPrefix(job.Id, w.prefix) {
				e.Tables = append(e.Tables, job.Id)
				w.countPaths(job)
			}
		}
		w.record.Add(e)
		return nil
	})
}

func (w *Workload) countPaths(job *api.Job) {
	if job.Id == w.live.request.Id {
		return // it met no fault
	}
	paths := w.config.Paths
	paths.PeerBytes += job.Traffic.GetPeerBytes()
	paths.Hedged += job.Traffic.GetHedged()
	paths.Moved += job.Moved
	if w.tiny != nil && job.Id == w.tiny.request.Id {
		paths.TinyFiles = job.Files
	}
}

// layOut waits for P4 and P5 to hold, zones included, and records the last layout that it saw.
func (w *Workload) layOut(ctx context.Context) error {
	var last history.Event
	err := Retry(ctx, func() error {
		e, err := w.Layout(ctx)
		if err != nil {
			return err
		}
		last = e
		return cmp.Or(e.Shape.CheckCompact(e.Count), e.Shape.CheckBalanced(), e.Shape.CheckZones())
	})
	if last.Shape != nil {
		w.record.Add(last)
	}
	return err
}

// noteLayout records where the shards are, for whoever reads a failed run's history.
func (w *Workload) noteLayout(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, longTimeout)
	defer cancel()
	if e, err := w.Layout(ctx); err == nil {
		e.Op = history.Note
		w.record.Add(e)
	}
}

// Layout asks where the shards are. Every node that has not been retired counts as live.
func (w *Workload) Layout(ctx context.Context) (history.Event, error) {
	e := history.Event{Op: history.Layout, Shape: new(rig.Shape)}
	for _, err := range w.clients[1].Tables(ctx) {
		if err != nil {
			return e, err
		}
		e.Count++
	}
	shape, err := rig.ShapeOf(ctx, w.Admin)
	*e.Shape = shape
	return e, err
}

// verify has every replica sum its data. It is asked again only if the call breaks.
func (w *Workload) verify(ctx context.Context) error {
	return Retry(ctx, func() error { return w.eachVerified(ctx, func(e history.Event) { w.record.Add(e) }) })
}

func (w *Workload) eachVerified(ctx context.Context, visit func(history.Event)) error {
	call := w.record.Now()
	stream, err := w.Admin.Verify(ctx, &api.VerifyRequest{Tables: []string{w.prefix + "*"}})
	if err != nil {
		return err
	}
	return rpc.Receive(stream, func(page *api.VerifyResponse) {
		for _, t := range page.Tables {
			e := history.Event{Op: history.Verify, Call: call, Table: t.Name, Detail: t.Problem}
			if t.MatchesBackup {
				e.Value = history.Original
			}
			visit(e)
		}
	})
}

// DropAll drops every table of the run. It follows Finish, and records nothing.
func (w *Workload) DropAll(ctx context.Context) error {
	for _, t := range slices.Concat(w.tables, w.churned) {
		request := &api.ChangeTableRequest{Name: t.name, Action: api.ChangeTableRequest_ACTION_DROP, Token: rand.Uint64()}
		err := RetryCommand(ctx, &request.Token, func() error {
			if _, err := w.Admin.ChangeTable(ctx, request); api.ReasonOf(err) != api.Reason_REASON_NO_SUCH_TABLE {
				return err
			}
			return nil
		})
		if err != nil {
			return fmt.Errorf("drop %s: %w", t.name, err)
		}
	}
	return nil
}

// CheckReplicas fails unless all the replicas of every table agree.
func CheckReplicas(ctx context.Context, admin api.AdminClient) (problem error) {
	stream, err := admin.Verify(ctx, &api.VerifyRequest{})
	if err != nil {
		return err
	}
	err = rpc.Receive(stream, func(page *api.VerifyResponse) {
		for _, t := range page.Tables {
			if t.Problem != "" {
				problem = fmt.Errorf("verify %s: %s", t.Name, t.Problem)
			}
		}
	})
	return errors.Join(err, problem)
}
