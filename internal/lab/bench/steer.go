package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/base/parallel"
)

const (
	limitPeriod = 15 * time.Second
	limitGrace  = 2 * time.Second // for a new limit to take hold
	sharingJobs = 8
)

// limitShares are the limits that a job gets in turn, as shares of the links. All are under a
// third, so that the links do not become the limit when replicas share their downloads.
var limitShares = []float64{0.2, 0.1, 0.25}

// A steering is what an operator does to the timed job. It may change the request. What it returns
// runs beside the job and gives figures.
type steering func(*run, *api.RestoreRequest) (beside func(context.Context) (map[string]float64, error))

// putFirst asks for the table of a rank in size, with 0 the largest, once a share of the floor has
// passed. It compares the wait with the floor of that table alone.
func putFirst(rank int, at float64) steering {
	return func(r *run, request *api.RestoreRequest) func(context.Context) (map[string]float64, error) {
		d := r.backup.Dataset
		var bySize []int
		var pairs int64
		for t := range d.Tables {
			bySize, pairs = append(bySize, t), pairs+d.Keys(t)
		}
		slices.SortFunc(bySize, func(a, b int) int { return cmp.Compare(d.Keys(b), d.Keys(a)) })
		t := bySize[min(rank, d.Tables-1)]
		names := []string{d.TableName(t)}
		floor := r.scenario.Floor(int64(float64(r.Bytes) * float64(d.Keys(t)) / float64(pairs)))
		if at == 0 {
			request.First = names
		}
		return func(ctx context.Context) (map[string]float64, error) {
			parallel.Sleep(ctx, seconds(at*r.scenario.healthyFloor(r.Bytes)))
			asked := time.Now()
			if at > 0 {
				if _, err := r.Admin.ControlJob(ctx, &api.ControlJobRequest{Id: jobID, Action: api.ControlJobRequest_ACTION_FIRST, First: names}); err != nil {
					return nil, err
				}
			}
			if err := r.awaitTable(ctx, names[0]); err != nil {
				return nil, err
			}
			took := time.Since(asked).Seconds()
			return map[string]float64{"first_seconds": took, firstRatio: took / floor.Seconds()}, nil
		}
	}
}

func (r *run) awaitTable(ctx context.Context, name string) error {
	for parallel.Sleep(ctx, retryPause) {
		for table, err := range r.Client.Tables(ctx, name) {
			if err != nil || table.State == client.StateReady {
				return err
			}
		}
	}
	return ctx.Err()
}

// changeLimits gives the job each of limitShares for a while, and compares what the store sends.
func changeLimits(r *run, request *api.RestoreRequest) func(context.Context) (map[string]float64, error) {
	limit := func(i int) int64 { return int64(limitShares[i] * float64(r.scenario.NodeRate) * float64(r.Nodes)) }
	request.RateLimit = limit(0)
	return func(ctx context.Context) (map[string]float64, error) {
		figures := map[string]float64{}
		for i := range limitShares {
			if i > 0 {
				if _, err := r.Admin.ControlJob(ctx, &api.ControlJobRequest{Id: jobID, Action: api.ControlJobRequest_ACTION_LIMIT, RateLimit: limit(i)}); err != nil {
					return nil, err
				}
			}
			parallel.Sleep(ctx, limitGrace)
			start, before := time.Now(), r.Meter.Stats().Bytes
			if !parallel.Sleep(ctx, limitPeriod-limitGrace) {
				return nil, ctx.Err()
			}
			ratio := float64(r.Meter.Stats().Bytes-before) / time.Since(start).Seconds() / float64(limit(i))
			figures[fmt.Sprintf("limit_%d_ratio", i+1)] = ratio
			figures[limitError] = max(figures[limitError], math.Abs(ratio-1))
		}
		return figures, nil
	}
}

// shareAmongJobs restores the backup again in several jobs at once, and compares their times.
func (r *run) shareAmongJobs() error {
	r.options.Logf("Running %d jobs at once.", sharingJobs)
	ctx, cancel := context.WithTimeout(r.ctx, timeoutBase)
	defer cancel()
	prefix := func(i int) string { return fmt.Sprintf("job%d/", i) }
	half, whole := make([]float64, sharingJobs), make([]float64, sharingJobs)
	start := time.Now()
	var jobs errgroup.Group
	for i := range sharingJobs {
		jobs.Go(func() error {
			request := &api.RestoreRequest{Id: fmt.Sprint("job", i), Url: r.backup.URL, Prefix: prefix(i)}
			_, err := r.follow(ctx, r.submitRestore(request), func(job *api.Job) {
				if whole[i] = time.Since(start).Seconds(); 2*job.BytesDone <= job.Bytes {
					half[i] = whole[i]
				}
			})
			return err
		})
	}
	if err := jobs.Wait(); err != nil {
		r.note(fmt.Errorf("%d jobs: %w", sharingJobs, err))
		return nil
	}
	r.set("jobs_floor_ratio", slices.Max(whole)/r.scenario.Floor(sharingJobs*r.Bytes).Seconds())
	r.set("jobs_halfway_spread", slices.Max(half)/slices.Min(half))
	r.set("jobs_finish_spread", slices.Max(whole)/slices.Min(whole))
	r.SetNodeRate(0)
	for i := range sharingJobs {
		r.note(errors.Join(r.ReadBack(r.ctx, r.backup, prefix(i)), r.VerifyReplicas(r.ctx, r.backup, prefix(i))))
	}
	return nil
}
