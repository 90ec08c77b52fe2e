package cli

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/base/units"
)

func newNodesCommand(env *environment) *cobra.Command {
	var (
		want    uint
		timeout time.Duration
	)
	command := &cobra.Command{
		Use:     "nodes",
		Short:   "List nodes and coordinators",
		Example: "  longshore nodes\n  longshore nodes --wait 150 && longshore restore s3://backups/monday",
		Args:    cobra.NoArgs,
	}
	command.Flags().UintVar(&want, "wait", 0, "first wait until `N` nodes are live, not counting coordinators")
	command.Flags().DurationVar(&timeout, "timeout", 10*time.Minute, "how long --wait waits")
	command.RunE = env.withAdmin(func(ctx context.Context, a *admin, _ []string) error {
		if want == 0 && !command.Flags().Changed("timeout") {
			timeout = reachTimeout
		}
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		nodes, err := env.awaitNodes(ctx, a, want)
		if err != nil {
			return err
		}
		list := env.list("NAME", "ROLE", "ZONE", "ADDRESS", "STATE", "REPLICAS", "LEADERS", "STORED", "FREE", "VERSION", "NOTE")
		for _, node := range nodes {
			cells := []any{node.Name, node.Role, cmp.Or(node.Zone, "-"), node.Address, describeNode(node)}
			if node.Role == api.RoleNode {
				cells = append(cells, node.Replicas, node.Leaders, units.Size(node.StoredBytes), units.Size(node.FreeBytes))
			} else {
				cells = append(cells, "-", "-", "-", "-")
			}
			if err := list.row(objectOf(node), append(cells, newestVersion(node.Versions), node.Note)...); err != nil {
				return err
			}
		}
		return list.flush()
	})
	return command
}

// awaitNodes returns the cluster's members once at least want nodes are live.
func (env *environment) awaitNodes(ctx context.Context, a *admin, want uint) ([]*api.Node, error) {
	for said := time.Now(); ; {
		reply, err := a.ListNodes(ctx, &api.ListNodesRequest{})
		if err != nil {
			return nil, err
		}
		var live uint
		for _, node := range reply.Nodes {
			if node.Live && node.Role == api.RoleNode {
				live++
			}
		}
		if live >= want {
			return reply.Nodes, nil
		}
		if time.Since(said) > pollTimeout {
			env.logf("%d of %d nodes are live.", live, want)
			said = time.Now()
		}
		if !parallel.Sleep(ctx, retryPause) {
			return nil, fmt.Errorf("only %d of %d nodes are live; `longshore nodes` lists them, and the others' logs say why they are not", live, want)
		}
	}
}

func describeNode(node *api.Node) string {
	state := "down"
	switch {
	case node.Leader:
		state = "leading"
	case node.Live:
		state = "live"
	}
	if node.State != "" && node.State != api.NodeActive {
		state += ", " + node.State
	}
	return state
}
