package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/longshore-db/longshore/api"
)

var preferenceNames = map[api.Preference]string{api.Preference_PREFERENCE_CLIENTS: "clients", api.Preference_PREFERENCE_RESTORE: "restore"}

// preferenceFlag is an api.Preference on the command line.
type preferenceFlag api.Preference

func (f *preferenceFlag) String() string { return preferenceNames[api.Preference(*f)] }
func (*preferenceFlag) Type() string     { return "who" }

func (f *preferenceFlag) Set(text string) error {
	for preference, name := range preferenceNames {
		if name == text {
			*f = preferenceFlag(preference)
			return nil
		}
	}
	return fmt.Errorf("%q is neither clients nor restore", text)
}

func newJobPreferCommand(env *environment) *cobra.Command {
	request := &api.ControlJobRequest{Action: api.ControlJobRequest_ACTION_PREFER}
	return env.controlsJob(request, &cobra.Command{
		Use:   "prefer ID clients|restore",
		Short: "Choose who gets the disks and links when both clients and a restore want them",
		Long: `With "clients", a restore runs just under the rate at which their requests begin to wait.
With "restore", it runs at the full rate: requests may take longer, but do not fail.`,
		Example: "  longshore job prefer monday restore",
		Args:    cobra.ExactArgs(2),
		PreRunE: func(_ *cobra.Command, args []string) error { return (*preferenceFlag)(&request.Prefer).Set(args[1]) },
	})
}
