package cli

import (
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/base/units"
)

func newPutCommand(env *environment) *cobra.Command {
	var flags dataFlags
	var file string
	var ifAbsent bool
	command := &cobra.Command{
		Use:   "put TABLE KEY [VALUE]",
		Short: "Set a key's value",
		Long: `Set a key's value, given as an argument or with --file.

With --if-value or --if-absent, the test and the write are one step, and the
error says "condition failed" if the test fails.

An error that says "outcome unknown" means that the write may still take effect.
After any other error, nothing was changed.`,
		Example: `  longshore put orders 1001 shipped
  longshore put orders 1001 delivered --if-value shipped
  longshore put images logo --file logo.png
  longshore put balances alice -- -20`,
		Args: cobra.RangeArgs(2, 3),
		RunE: func(command *cobra.Command, args []string) error {
			if (len(args) == 3) == (file != "") {
				return usagef("give the value either as an argument or with --file")
			}
			key, err := flags.decode("KEY", args[1])
			if err != nil {
				return err
			}
			condition, err := flags.ifValue(command)
			if err != nil {
				return err
			}
			if ifAbsent {
				condition = new(client.Absent())
			}
			var value []byte
			if file == "" {
				value, err = flags.decode("VALUE", args[2])
			} else {
				value, err = readValue(env, file)
			}
			if err != nil {
				return err
			}
			return flags.withClient(env, func(c *client.Client) error {
				if condition != nil {
					return c.PutIf(command.Context(), args[0], key, value, *condition)
				}
				return c.Put(command.Context(), args[0], key, value)
			})
		},
	}
	flags.addTo(command)
	command.Flags().StringVar(&file, "file", "", "take the value's exact bytes from this `file`; - is stdin")
	addIfValue(command)
	command.Flags().BoolVar(&ifAbsent, "if-absent", false, "only if the key is not there")
	excludes(command, "if-value", "if-absent")
	return command
}

// readValue reads a file that holds one value, and stops as soon as it is too long.
func readValue(env *environment, name string) ([]byte, error) {
	in := env.stdin
	if name != "-" {
		file, err := os.Open(name)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		in = file
	}
	value, err := io.ReadAll(io.LimitReader(in, backup.MaxValue+1))
	if err == nil && len(value) > backup.MaxValue {
		err = fmt.Errorf("the value is longer than the limit of %s; store it under several keys", units.BinarySize(backup.MaxValue))
	}
	return value, err
}
