package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/units"
)

func newJobsCommand(env *environment) *cobra.Command {
	return &cobra.Command{
		Use:     "jobs",
		Short:   "List restores and backups",
		Example: "  longshore jobs\n  longshore jobs --json | jq 'select(.state == \"paused\").reason'",
		Args:    cobra.NoArgs,
		RunE: env.withAdmin(func(ctx context.Context, a *admin, _ []string) error {
			jobs, err := a.jobs(ctx, reachTimeout, &api.ListJobsRequest{})
			if err != nil {
				return listUnconfirmed(ctx, err, func(ctx context.Context) error {
					jobs, err := a.jobs(ctx, reachTimeout, &api.ListJobsRequest{AcceptUnconfirmed: true})
					if err != nil {
						return err
					}
					return env.printJobs(jobs)
				})
			}
			return env.printJobs(jobs)
		}),
	}
}

// jobs returns every job that the cluster remembers, oldest first. timeout is for each page. It changes request.
func (a *admin) jobs(ctx context.Context, timeout time.Duration, request *api.ListJobsRequest) (jobs []*api.Job, _ error) {
	for {
		page, err := ask(ctx, timeout, a.ListJobs, request)
		if err != nil {
			return nil, err
		}
		if jobs, request.From = append(jobs, page.Jobs...), page.Next; page.Next == 0 {
			return jobs, nil
		}
	}
}

func (env *environment) printJobs(jobs []*api.Job) error {
	list := env.list("ID", "KIND", "STATE", "TABLES", "DATA", "TIME", "REASON")
	for _, job := range jobs {
		tables := fmt.Sprintf("%s of %s", units.Count(job.TablesDone), units.Count(job.Tables))
		data := fmt.Sprintf("%s of %s", units.Size(job.BytesDone), units.Size(job.Bytes))
		if err := list.row(objectOf(job), job.Id, job.Kind, job.State, tables, data, span(job.Seconds), job.Reason); err != nil {
			return err
		}
	}
	return list.flush()
}
