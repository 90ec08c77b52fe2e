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
			jobs, err := a.jobs(ctx, reachTimeout)
			if err != nil {
				return err
			}
			list := env.list("ID", "KIND", "STATE", "TABLES", "DATA", "TIME", "REASON")
			for _, job := range jobs {
				tables := fmt.Sprintf("%s of %s", units.Count(job.TablesDone), units.Count(job.Tables))
				data := fmt.Sprintf("%s of %s", units.Size(job.BytesDone), units.Size(job.Bytes))
				if err := list.row(objectOf(job), job.Id, job.Kind, job.State, tables, data, span(job.Seconds), job.Reason); err != nil {
					return err
				}
			}
			return list.flush()
		}),
	}
}

// jobs returns every job that the cluster remembers, oldest first. timeout is for each page.
func (a *admin) jobs(ctx context.Context, timeout time.Duration) (jobs []*api.Job, _ error) {
	for from := uint64(0); ; {
		page, err := ask(ctx, timeout, a.ListJobs, &api.ListJobsRequest{From: from})
		if err != nil {
			return nil, err
		}
		if jobs, from = append(jobs, page.Jobs...), page.Next; from == 0 {
			return jobs, nil
		}
	}
}
