package cli

import (
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/longshore-db/longshore/internal/transport/trust"
)

func newCertCommand(env *environment) *cobra.Command {
	issue := newCertIssueCommand(env)
	command := &cobra.Command{Use: "cert", Short: "Issue and renew credentials", Example: issue.Example}
	command.AddCommand(issue)
	return command
}

func newCertIssueCommand(env *environment) *cobra.Command {
	var roleName, to string
	command := &cobra.Command{
		Use:   "issue --role ROLE --to DIR",
		Short: "Write a cluster folder for a client, an operator or a node",
		Long: `Write a cluster folder with a new certificate, signed by the authority in --cluster.

A client can only read and write tables. An operator can also run jobs and manage the cluster.
Nodes and coordinators both use the node role. Issuing into an existing folder of the same
cluster renews its certificate, and keeps the folder's role and its cluster.json.`,
		Example: `  longshore cert issue --cluster authority --role node --to node-credentials
  longshore cert issue --cluster authority --role client --to app-credentials`,
		Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			role, err := trust.ParseRole(roleName)
			if err != nil {
				return usagef("--role: %w", err)
			}
			if to == "" {
				return usagef("no folder is named: pass --to DIR")
			}
			dir, err := env.clusterDir()
			if err != nil {
				return err
			}
			if err := trust.Issue(dir, role, to); err != nil {
				return err
			}
			folder, err := trust.Load(to)
			if err != nil {
				return err
			}
			if authority, err := trust.Load(dir); err == nil && !slices.Equal(authority.Coordinators, folder.Coordinators) {
				env.logf("%s is kept, and lists other coordinators than %s. To take those, delete it and run this again.",
					filepath.Join(to, trust.ConfigFile), filepath.Join(dir, trust.ConfigFile))
			}
			return env.result(map[string]any{"dir": to, "role": role, "expires": folder.Expires},
				"Wrote %s credentials to %s, valid until %s.", role, shellWord(to), folder.Expires.Format(time.DateOnly))
		},
	}
	command.Flags().StringVar(&roleName, "role", "", "client, operator or node")
	command.Flags().StringVar(&to, "to", "", "`folder` to write")
	return command
}
