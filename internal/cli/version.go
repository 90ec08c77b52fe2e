package cli

import (
	"runtime"

	"github.com/spf13/cobra"

	"github.com/longshore-db/longshore/internal/version"
)

func newVersionCommand(env *environment) *cobra.Command {
	return &cobra.Command{
		Use:     "version",
		Short:   "Print the version",
		Example: "  longshore version --json",
		Args:    cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			release, platform, supported := version.Release(), runtime.GOOS+"/"+runtime.GOARCH, version.Format(version.Supported())
			return env.result(map[string]string{"version": release, "go": runtime.Version(), "platform": platform, "cluster_versions": supported},
				"longshore %s (%s, %s), for cluster version %s", release, runtime.Version(), platform, supported)
		},
	}
}
