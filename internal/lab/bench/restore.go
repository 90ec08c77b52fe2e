package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/lab/emulator"
	"github.com/longshore-db/longshore/internal/lab/links"
	"github.com/longshore-db/longshore/internal/lab/volume"
)

const (
	jobID = "bench"

	pollInterval   = 100 * time.Millisecond
	sampleInterval = 500 * time.Millisecond
)

// counters are the totals whose growth during the restore is reported.
type counters struct {
	store    emulator.Stats
	received int64   // by the nodes, through their links
	sent     []int64 // by each
	volumes  volume.Traffic
}

func (r *run) count() counters {
	c := counters{store: r.Meter.Stats(), volumes: r.volumeTraffic()}
	if r.scenario.NodeRate > 0 || r.scenario.Quotas != (Quotas{}) {
		for _, node := range r.Cluster.Nodes() {
			c.received += r.Host(node.Name).In.Passed()
			c.sent = append(c.sent, r.Host(node.Name).Out.Passed())
		}
	}
	return c
}

// expect returns the seconds that a dry run under the scenario's caps expects.
func (r *run) expect(request *api.RestoreRequest) (float64, error) {
	if err := r.applyCaps(); err != nil {
		return 0, err
	}
	request = proto.CloneOf(request)
	request.DryRun = true
	reply, err := r.Admin.Restore(r.ctx, request)
	if err != nil {
		return 0, fmt.Errorf("dry run: %w", err)
	}
	r.options.Logf("A dry run expects %.1f s: %s.", reply.Plan.ExpectedSeconds, reply.Plan.ExpectedLimit)
	return reply.Plan.ExpectedSeconds, nil
}

// timeJob does the work under the scenario's caps and events. It notes work that does not succeed.
func (r *run) timeJob(work task) error {
	s := r.scenario
	timeout := cmp.Or(r.options.Timeout, timeoutFloors*s.Floor(r.Bytes)+timeoutBase)
	ctx, cancel := context.WithTimeout(r.ctx, timeout)
	defer cancel()
	if err := r.applyCaps(); err != nil {
		return err
	}
	events := s.Events
	for ; len(events) > 0 && events[0].At == 0; events = events[1:] {
		if err := r.strike(ctx, events[0].Kind); err != nil {
			return err
		}
	}
	nodes, err := r.Admin.ListNodes(ctx, &api.ListNodesRequest{})
	if err != nil {
		return err
	}
	usageBefore, before := r.readUsage(), r.count()

	r.options.Logf("Timing the job.")
	start := time.Now()
	beside, besideCtx := errgroup.WithContext(ctx)
	beside.Go(func() error { return r.strikeOnTime(besideCtx, start, events) })
	beside.Go(func() error { r.changeSpeeds(besideCtx, start); return nil })
	var steered map[string]float64
	if r.steer != nil {
		beside.Go(func() (err error) {
			if steered, err = r.steer(besideCtx); besideCtx.Err() != nil {
				return nil // the job ended first, so the figures are missing
			}
			return err
		})
	}
	profiles := r.profile(nodes)
	var polls []Sample
	quotas := r.readQuotas(nil, 0)
	job, err := work(besideCtx, func(job *api.Job) {
		now := r.count()
		polls = append(polls, Sample{
			Seconds: time.Since(start).Seconds(), TablesDone: job.TablesDone, BytesDone: job.BytesDone,
			StoreBytes: now.store.Bytes - before.store.Bytes, ReceivedBytes: now.received - before.received,
			SecondsLeft: job.SecondsLeft, Bottleneck: job.Bottleneck,
		})
		quotas = r.readQuotas(quotas, time.Since(start))
		r.options.Progress(job)
	})
	r.Seconds = time.Since(start).Seconds()
	after, timedOut := r.count(), ctx.Err() != nil
	r.recordUsage(usageBefore, r.readUsage())
	cancel()
	if err := errors.Join(beside.Wait(), profiles()); err != nil {
		return err
	}
	for figure, took := range r.timed {
		r.set(figure, took.Seconds())
	}
	maps.Copy(r.Figures, steered)
	r.recordPolls(polls)
	r.recordQuotas(quotas)
	r.recordTraffic(before, after, job)
	if err != nil && timedOut {
		err = fmt.Errorf("the job did not finish in %v: %s", timeout.Round(time.Second), describe(job))
	}
	if r.note(err); err != nil {
		return nil
	}
	r.options.Logf("The job took %.1f s.", r.Seconds)
	r.set(nodeGBPerSecond, s.copies()*float64(r.Bytes)/gb/float64(r.Nodes)/r.Seconds)
	if job != nil {
		r.recordTimeLeft(polls)
		r.recordOrder(polls)
		r.recordRecovery(polls)
	}
	if r.FloorSeconds != nil {
		r.set(floorRatio, r.Seconds / *r.FloorSeconds)
	}
	return r.recordCatalog(nodes)
}

// follow submits a job and follows it to its end, through any outage. It returns the last that it heard.
func (r *run) follow(ctx context.Context, submit submit, each func(*api.Job)) (*api.Job, error) {
	job, err := submit(ctx)
	if err != nil {
		return nil, fmt.Errorf("submit the job: %w", err)
	}
	for each(job); !job.Ended(); each(job) {
		latest, err := r.Admin.GetJob(ctx, &api.GetJobRequest{Id: job.Id, WaitMs: uint32(pollInterval.Milliseconds())})
		if err == nil {
			job = latest
		} else if status.Code(err) != codes.Unavailable || !parallel.Sleep(ctx, pollInterval) {
			return job, fmt.Errorf("follow the job: %w", err)
		}
	}
	if job.State != api.JobSucceeded {
		return job, errors.New("the job did not succeed: " + describe(job))
	}
	return job, nil
}

func describe(job *api.Job) string {
	return fmt.Sprintf("it is %s in the phase %q, with %d of %d shards done (%s)",
		job.GetState(), job.GetPhase(), job.GetShardsDone(), job.GetShards(), cmp.Or(job.GetReason(), job.GetBottleneck(), "no reason given"))
}

func (r *run) strikeOnTime(ctx context.Context, start time.Time, events []Event) error {
	for _, event := range events {
		if !parallel.Sleep(ctx, time.Until(start.Add(seconds(event.At*r.scenario.healthyFloor(r.Bytes))))) {
			return nil
		}
		if err := r.strike(ctx, event.Kind); err != nil && ctx.Err() == nil {
			return err
		}
	}
	return nil
}

// strike makes one event happen.
func (r *run) strike(ctx context.Context, kind EventKind) error {
	switch kind {
	case KillLeader:
		took, err := r.killLeader(ctx)
		if err == nil {
			r.timed[takeoverSeconds] = took
		}
		return err
	case SmallJob:
		took, err := r.restoreOneTable(ctx)
		if err == nil {
			r.timed[oneTableSeconds] = took
		}
		return err
	case ThrottleStore:
		r.throttleStore(ctx)
		return nil
	case ThinZone:
		r.thinZone()
		return nil
	case SlowNode, DestroyNode, CutFromStore:
	}
	name := r.victims[r.struck]
	r.struck++
	r.exempt = append(r.exempt, name)
	if kind == DestroyNode {
		if r.Network != nil {
			r.Network.Isolate(r.Host(name))
		}
		return r.kill(name)
	}
	if kind == CutFromStore {
		r.options.Logf("Cutting %s off from the store.", name)
		r.Network.Partition([]links.Host{r.Host(name)}, []links.Host{r.StoreHost()})
		return nil
	}
	r.options.Logf("Slowing %s.", name)
	r.Host(name).SetRate(r.scenario.NodeRate / slowdown)
	return nil
}

func (r *run) kill(name string) error {
	r.options.Logf("Killing %s.", name)
	r.readProcess(name) // its last chance to be counted
	return r.Cluster.Kill(name)
}

func (r *run) recordTraffic(before, after counters, job *api.Job) {
	throttled := after.store.Throttled - before.store.Throttled
	r.set(storeCopies, float64(after.store.Bytes-before.store.Bytes)/float64(r.Bytes))
	r.set("store_requests_per_file", float64(after.store.Requests-before.store.Requests-throttled)/float64(r.Files))
	r.set("store_throttled", float64(throttled))
	if received := float64(after.received - before.received); received > 0 {
		r.set("received_bytes", received)
		r.set(receivedCopies, received/float64(r.Bytes))
	}
	if len(r.Volumes) > 0 {
		r.set("volume_read_copies", float64(after.volumes.ReadBytes-before.volumes.ReadBytes)/float64(r.Bytes))
		r.set("volume_written_copies", float64(after.volumes.WrittenBytes-before.volumes.WrittenBytes)/float64(r.Bytes))
	}
	if r.scenario.Work == Backup {
		r.recordUploads(before, after)
	}
	r.set("moved_replicas", float64(job.GetMoved()))
	var repeated int64
	for _, m := range job.GetMoves() {
		r.set("moved_for_"+m.Cause, float64(m.Reassigned+m.Abandoned+m.Sealed))
		repeated += m.RepeatedBytes
	}
	if r.scenario.Work == Restore {
		r.set(repeatedShare, float64(repeated)/float64(replicas*r.Bytes))
		r.set(peerShare, float64(job.GetTraffic().GetPeerBytes())/float64(replicas*r.Bytes))
	}
	r.set(movedShare, float64(job.GetMoved())/float64(replicas*job.GetShards()))
	r.Named = job.GetExemptNodes()
	r.set(namedNodes, float64(len(r.Named)))
	r.set("retries", float64(job.GetTraffic().GetRetries()))
	r.set("hedged", float64(job.GetTraffic().GetHedged()))
	for _, phase := range job.GetPhases() {
		r.set("phase_"+phase.Name+"_seconds", phase.Seconds)
	}
}

// recordCatalog records how much the catalog wrote, if one coordinator led throughout and so counted it all.
func (r *run) recordCatalog(before *api.ListNodesResponse) error {
	ctx, cancel := context.WithTimeout(r.ctx, callTimeout)
	defer cancel()
	after, err := r.Admin.ListNodes(ctx, &api.ListNodesRequest{})
	if err == nil && leader(before).GetName() == leader(after).GetName() {
		written := float64(after.CatalogBytes - before.CatalogBytes)
		r.set("catalog_bytes", written)
		r.set("catalog_bytes_per_table", written/float64(r.Tables))
	}
	return err
}

func leader(nodes *api.ListNodesResponse) *api.Node {
	if i := slices.IndexFunc(nodes.Nodes, (*api.Node).GetLeader); i >= 0 {
		return nodes.Nodes[i]
	}
	return nil
}
