package cli

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"net"
	"net/http"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/cli/ui"
)

func newUICommand(env *environment) *cobra.Command {
	var listen string
	command := &cobra.Command{
		Use:   "ui",
		Short: "Serve a read-only web page of problems, jobs, nodes, shards and tables",
		Long: `Serve a read-only web page on this machine, print its address, and run until Ctrl-C.

The address holds a secret that is new for each run. The page listens only on loopback: to see it
from another machine, forward its port with SSH. Its chart begins when this command does.`,
		Example: `  longshore ui
  ssh -L 7480:127.0.0.1:7480 bastion longshore ui --listen 127.0.0.1:7480 --cluster operator-credentials`,
		Args: cobra.NoArgs,
		PreRunE: func(*cobra.Command, []string) error {
			if _, _, err := net.SplitHostPort(listen); err != nil || !ui.IsLoopback(listen) {
				return usagef("--listen takes a loopback address and a port, such as 127.0.0.1:7480; from another machine, use `ssh -L`")
			}
			return nil
		},
		RunE: env.withAdmin(func(ctx context.Context, a *admin, _ []string) error {
			return (&dataFlags{timeout: client.DefaultTimeout}).withClient(env, func(c *client.Client) error {
				return env.servePage(ctx, listen, watched{env, a, c})
			})
		}),
	}
	command.Flags().StringVar(&listen, "listen", "127.0.0.1:0", "loopback `address` to serve on; port 0 takes a free one")
	return command
}

func (env *environment) servePage(ctx context.Context, listen string, cluster ui.Cluster) error {
	listener, err := net.Listen("tcp", listen)
	if err != nil {
		return fmt.Errorf("%w; choose another --listen", err)
	}
	defer listener.Close()
	page := ui.New(ctx, cluster)
	url := "http://" + listener.Addr().String() + page.Path()
	env.logf("Open this address, and keep it to yourself. Ctrl-C stops the page.")
	if err := env.result(object{{"url", url}}, "%s", url); err != nil {
		return err
	}
	server := &http.Server{Handler: page, ReadHeaderTimeout: reachTimeout}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// watched implements ui.Cluster.
type watched struct {
	env    *environment
	admin  *admin
	client *client.Client
}

func (w watched) Jobs(ctx context.Context) ([]*api.Job, error) {
	return w.admin.jobs(ctx, pollTimeout, &api.ListJobsRequest{})
}

func (w watched) Status(ctx context.Context) (*api.StatusResponse, error) {
	reply, err := ask(ctx, statusTimeout, w.admin.Status, &api.StatusRequest{})
	if unavailable(err) || status.Code(err) == codes.DeadlineExceeded {
		problem := noLeader(w.admin, err)
		return nil, fmt.Errorf("%s. %s", problem.Summary, problem.NextStep)
	}
	return reply, err
}

func (w watched) Shards(ctx context.Context) (shards []*api.Shard, _ error) {
	pages, err := collect(ctx, w.admin, w.admin.ListShards, &api.ListShardsRequest{})
	for _, page := range pages {
		shards = append(shards, page.Shards...)
	}
	return shards, err
}

func (w watched) Tables(ctx context.Context) iter.Seq2[client.Table, error] {
	return func(yield func(client.Table, error) bool) {
		listed := false
		for table, err := range w.client.Tables(ctx) {
			if err != nil && !listed {
				var tables []client.Table
				err = listUnconfirmed(ctx, err, func(ctx context.Context) (err error) {
					tables, _, err = w.env.unconfirmedTables(ctx, nil)
					return err
				})
				for _, table := range tables {
					if !yield(table, nil) {
						return
					}
				}
			}
			listed = true
			if !yield(table, err) {
				return
			}
		}
	}
}
