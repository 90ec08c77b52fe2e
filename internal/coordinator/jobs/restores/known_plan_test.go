package restores

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/knownbug"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/jobs/jobstest"
	"github.com/longshore-db/longshore/internal/pb"
)

// A stillLeader runs no job, so a plan stays unfinished.
type stillLeader struct{ *jobstest.Leader }

func (stillLeader) Go(uint64, func()) {}

func (l stillLeader) Await(ctx context.Context, done func(*health.View) bool) error {
	if !done(l.View) {
		<-ctx.Done()
	}
	return ctx.Err()
}

func TestTablesCanBeAskedForFirstWhileALongPlanIsWritten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := jobstest.NewLeader(t)
		job := &pb.JobRecord{Id: "job", Request: &api.RestoreRequest{}, Tables: 1_000_000, Shards: 1}
		l.Apply(&pb.Command{Kind: &pb.Command_OpenJob{OpenJob: &pb.OpenJob{Job: job, NamesRevision: l.View.NamesRevision()}}})
		host := l.Host()
		host.Leader = stillLeader{l}
		_, err := NewRunner(host, nil).Control(t.Context(), job, &api.ControlJobRequest{Id: job.Id, Action: api.ControlJobRequest_ACTION_FIRST, First: []string{"*"}})
		knownbug.Expect(t, "While a very large plan is written, other jobs wait and `job first` is refused", "has not finished its plan", err)
	})
}
