package cli

import (
	"strings"

	"github.com/spf13/cobra"

	"github.com/longshore-db/longshore/internal/version"
)

func newRootCommand(env *environment) *cobra.Command {
	root := &cobra.Command{
		Use:   "longshore",
		Short: "A sharded, replicated key-value cluster that restores large backups quickly",
		Example: `  longshore demo
  longshore up --dir cluster --nodes 6
  longshore restore s3://backups/monday --cluster cluster`,
		Version:       version.Release(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.SetUsageTemplate(examplesLast(root.UsageTemplate()))
	root.PersistentFlags().BoolVar(&env.json, "json", false, "print results, and any error, as one JSON object per line")
	root.PersistentFlags().StringVar(&env.cluster, "cluster", "", "`folder` with the cluster's addresses and credentials (default $"+clusterVariable+")")

	group := func(title string, commands []*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
		for _, command := range commands {
			command.GroupID = title
			root.AddCommand(command)
		}
	}
	group("On one machine", []*cobra.Command{
		newDemoCommand(env),
		newUpCommand(env),
		newDownCommand(env),
	})
	group("Backups", []*cobra.Command{
		newImportCommand(env),
		newInspectCommand(env),
		newBackupCommand(env),
		newBackupsCommand(env),
		newKeyCommand(env),
	})
	group("Restores", []*cobra.Command{
		newPlanCommand(env),
		newRestoreCommand(env),
		newDiffCommand(env),
		newJobsCommand(env),
		newJobCommand(env),
	})
	group("Data", []*cobra.Command{
		newTablesCommand(env),
		newGetCommand(env),
		newPutCommand(env),
		newDeleteCommand(env),
		newBatchCommand(env),
		newLoadCommand(env),
		newScanCommand(env),
		newExportCommand(env),
	})
	group("Operations", []*cobra.Command{
		newStatusCommand(env),
		newNodesCommand(env),
		newShardsCommand(env),
		newUICommand(env),
		newTableCommand(env),
		newVerifyCommand(env),
		newNodeCommand(env),
		newRepairCommand(env),
		newFreezeCommand(env),
		newUnfreezeCommand(env),
		newRecoverCommand(env),
		newUpgradeCommand(env),
		newInitCommand(env),
		newCertCommand(env),
		newServeCommand(env),
		newBootstrapCommand(env),
	})
	root.AddCommand(newLabCommand(env), newVersionCommand(env))
	root.AddCommand(helpTopics()...)
	return root
}

// examplesLast moves the examples in cobra's help to the end, where they stay on the screen.
func examplesLast(template string) string {
	const examples = "{{if .HasExample}}\n\nExamples:\n{{.Example}}{{end}}"
	return strings.TrimSuffix(strings.Replace(template, examples, "", 1), "\n") + examples + "\n"
}
