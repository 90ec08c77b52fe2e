package cli

import (
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
)

func newVersionCommand(env *environment) *cobra.Command {
	return &cobra.Command{
		Use:     "version",
		Short:   "Print the version",
		Example: "  longshore version --json",
		Args:    cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			version, platform := buildVersion(), runtime.GOOS+"/"+runtime.GOARCH
			return env.result(map[string]string{"version": version, "go": runtime.Version(), "platform": platform},
				"longshore %s (%s, %s)", version, runtime.Version(), platform)
		},
	}
}

// release is set by the linker in release archives.
var release string

// buildVersion returns the release, or what the Go toolchain took from the tag or commit.
func buildVersion() string {
	if info, ok := debug.ReadBuildInfo(); ok && release == "" {
		return info.Main.Version
	}
	return release
}
