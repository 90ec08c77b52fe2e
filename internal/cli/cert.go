package cli

import (
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/longshore-db/longshore/internal/transport/trust"
)

func newCertCommand(env *environment) *cobra.Command {
	issue := newCertIssueCommand(env)
	command := &cobra.Command{Use: "cert", Short: "Issue, renew and revoke credentials", Example: issue.Example}
	command.AddCommand(issue, newCertShowCommand(env), newCertRevokeCommand(env), newCertRevocationsCommand(env))
	return command
}

func newCertIssueCommand(env *environment) *cobra.Command {
	var roleName, to, ttl string
	var holder trust.Holder
	command := &cobra.Command{
		Use:   "issue --role ROLE --to DIR",
		Short: "Write a cluster folder for a client, a monitor, an operator, a node or a coordinator",
		Long: `Write a cluster folder with a new certificate, signed by the authority in --cluster.

A client reads and writes tables. A monitor sees status, jobs and metrics, but no keys or
values. An operator can do both, run jobs and manage the cluster. Repeating the command renews the
folder's certificate, and keeps its cluster.json.

Give each node and coordinator a folder with its own --name, which passes for no other process and
can be revoked alone. After a revocation, add a suffix, as in node-1@2. A node folder without a name
passes for every node and coordinator.`,
		Example: `  longshore cert issue --cluster authority --role node --name node-1 --to node-1
  longshore cert issue --cluster authority --role client --to app-credentials
  longshore cert issue --cluster authority --role client --name reports --tables 'billing/*' --read-only --ttl 30d --to reports`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if holder.Coordinator = roleName == trust.CoordinatorKind; holder.Coordinator {
				roleName = string(trust.Node)
			}
			role, err := trust.ParseRole(roleName)
			if err != nil {
				return usagef("--role: %w", err)
			}
			if to == "" {
				return usagef("no folder is named: pass --to DIR")
			}
			if holder.Role = role; command.Flags().Changed("name") && holder.Name == "" {
				return usagef("--name is empty")
			}
			if err := holder.Check(); err != nil {
				return usagef("%w", err)
			}
			lifetime := trust.DefaultLifetime
			if command.Flags().Changed("ttl") {
				if lifetime, err = parseAge(ttl); err != nil || lifetime < time.Second {
					return usagef("--ttl: %q is not a time of a second or more, such as 12h or 30d", ttl)
				}
			}
			dir, err := env.clusterDir()
			if err != nil {
				return err
			}
			_, unused := os.Stat(filepath.Join(to, trust.CertificateFile))
			if err := trust.IssueTo(dir, holder, lifetime, to); err != nil {
				return err
			}
			folder, err := trust.Load(to)
			if err != nil {
				return err
			}
			if trust.WasRevoked(dir, folder.Holder) {
				env.logf("Warning: %q is revoked, so the cluster refuses these credentials too. Issue others under a new --name, into another folder unless this is the authority's.", folder.Name)
			} else if folder.Name == trust.SharedName {
				env.logf("These credentials pass for every node and coordinator. With --name, each process gets its own, which can be revoked alone.")
			} else if unused == nil {
				env.logf("A renewal keeps the name. If `longshore cert revocations` lists it, issue credentials under a new name, into another folder.")
			} else if folder.IsNew() {
				env.logf("This is the first operator's folder, so run `longshore bootstrap` with it, and not with the authority's.")
			}
			if err := trust.RecordIssued(dir, folder.Holder); err != nil {
				env.logf("The name was not recorded (%v), so `longshore cert revoke` needs --force while the credentials are not in use.", err)
			}
			if authority, err := trust.Load(dir); err == nil && !slices.Equal(authority.Coordinators, folder.Coordinators) {
				env.logf("%s is kept, and lists other coordinators than %s. To take those, delete it and run this again.",
					filepath.Join(to, trust.ConfigFile), filepath.Join(dir, trust.ConfigFile))
			}
			return env.result(describeFolder(to, folder),
				"Wrote %s to %s, valid until %s.", folder.Describe(), shellWord(to), folder.Expires.Format(time.RFC3339))
		},
	}
	command.Flags().StringVar(&roleName, "role", "", "client, monitor, operator, node or coordinator")
	command.Flags().StringVar(&holder.Name, "name", "", "the `name` that logs show and that cert revoke takes; for a node or coordinator, that of the process (default for others: the role and a random number, kept at each renewal)")
	command.Flags().StringArrayVar(&holder.Tables, "tables", nil, "limit a client to the tables that match this `glob` (repeatable)")
	command.Flags().BoolVar(&holder.ReadOnly, "read-only", false, "let a client read, but not write")
	command.Flags().BoolVar(&holder.ManageTables, "manage-tables", false, "let a client also create, drop and rename tables, within its --tables")
	command.Flags().StringVar(&ttl, "ttl", "", "how long the certificate lasts, as a `duration` such as 12h or 30d (default: 5 years)")
	command.Flags().StringVar(&to, "to", "", "`folder` to write")
	return command
}

func newCertShowCommand(env *environment) *cobra.Command {
	return &cobra.Command{
		Use:     "show",
		Short:   "Show the name, role and limits of a cluster folder, without asking the cluster",
		Example: "  longshore cert show --cluster app-credentials",
		Args:    cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			dir, err := env.clusterDir()
			if err != nil {
				return err
			}
			folder, err := trust.Load(dir)
			if err != nil {
				return err
			}
			return env.result(describeFolder(dir, folder),
				"%s holds %s, valid until %s.", shellWord(dir), folder.Describe(), folder.Expires.Format(time.RFC3339))
		},
	}
}

func describeFolder(dir string, f *trust.Folder) map[string]any {
	return map[string]any{"dir": dir, "role": f.Kind(), "name": f.Name, "tables": append([]string{}, f.Tables...), "read_only": f.ReadOnly, "manage_tables": f.ManageTables, "expires": f.Expires}
}
