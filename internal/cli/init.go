package cli

import (
	"strings"

	"github.com/spf13/cobra"

	"github.com/longshore-db/longshore/internal/transport/trust"
)

func newInitCommand(env *environment) *cobra.Command {
	var (
		dir, replaces string
		coordinators  []string
	)
	command := &cobra.Command{
		Use:   "init --dir DIR --coordinators A,B,C",
		Short: "Make the authority for a cluster on real machines",
		Long: `Make a new cluster's certificate authority, and operator credentials, in DIR.

DIR holds the authority's key. Keep it safe, and off the cluster's machines: they get folders of
their own from "longshore cert issue".

Once the coordinators and nodes are started, found the cluster with "longshore bootstrap".

For a cluster that exists already, --replaces takes the coordinators from one of its folders.`,
		Example: `  longshore init --dir authority --coordinators c1.example:7400,c2.example:7400,c3.example:7400
  longshore cert issue --cluster authority --role node --name node-1 --to node-1
  longshore init --dir new-authority --replaces authority`,
		Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			dir, err := env.dirOrCluster(dir)
			if err != nil {
				return err
			}
			if replaces != "" {
				return initReplacement(env, dir, replaces)
			}
			for i, address := range coordinators {
				coordinators[i] = strings.TrimSpace(address)
			}
			if err := trust.CheckCoordinators(coordinators); err != nil {
				return usagef("--coordinators: %w", err)
			}
			if len(coordinators) != 3 {
				return usagef("--coordinators needs three addresses, and has %d; on one machine, give them different ports", len(coordinators))
			}
			if err := trust.Init(dir, coordinators); err != nil {
				return err
			}
			return reportAuthority(env, dir, coordinators)
		},
	}
	command.Flags().StringVar(&dir, "dir", "", "`folder` for the authority and the operator's credentials")
	command.Flags().StringSliceVar(&coordinators, "coordinators", nil, "the three coordinators' `addresses`, each HOST:PORT (repeatable)")
	command.Flags().StringVar(&replaces, "replaces", "", "a `folder` of the cluster whose authority this one replaces")
	excludes(command, "replaces", "coordinators")
	return command
}

func initReplacement(env *environment, dir, old string) error {
	if err := trust.InitReplacement(dir, old); err != nil {
		return err
	}
	folder, err := trust.Load(dir)
	if err != nil {
		return err
	}
	return reportAuthority(env, dir, folder.Coordinators)
}

func reportAuthority(env *environment, dir string, coordinators []string) error {
	return env.result(map[string]any{"dir": dir, "coordinators": coordinators},
		"Made the authority. Next: longshore cert issue --cluster %s --role coordinator --name NAME --to DIR", shellWord(dir))
}
