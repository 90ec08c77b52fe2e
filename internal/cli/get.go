package cli

import (
	"strings"

	"github.com/spf13/cobra"

	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/storage/jsonl"
)

func newGetCommand(env *environment) *cobra.Command {
	var flags dataFlags
	var raw bool
	command := &cobra.Command{
		Use:   "get TABLE KEY",
		Short: "Print a key's value",
		Long: `Print a key's value and a newline. On a terminal, control characters are shown
as escapes. With --json, print the pair as export does.`,
		Example: `  longshore get orders 1001
  longshore get images logo --raw > logo.png
  longshore get orders AAEC --base64 --json`,
		Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, args []string) error {
			key, err := flags.decode("KEY", args[1])
			if err != nil {
				return err
			}
			return flags.withClient(env, func(c *client.Client) error {
				out, err := c.Get(command.Context(), args[0], key)
				switch {
				case err != nil || raw:
				case env.json:
					out, err = jsonl.Append(nil, jsonl.Record{Table: args[0], Key: key, Value: out})
				case isTerminal(env.stdout):
					out = []byte(printableLines(string(out)) + "\n")
				default:
					out = append(out, '\n')
				}
				if err == nil {
					_, err = env.stdout.Write(out)
				}
				return err
			})
		},
	}
	flags.addTo(command)
	command.Flags().BoolVar(&raw, "raw", false, "print exactly the value's bytes, with no newline")
	return command
}

// printableLines is like printable, but keeps line breaks and tabs.
func printableLines(text string) string {
	var out strings.Builder
	for {
		i := strings.IndexAny(text, "\n\t")
		if i < 0 {
			return out.String() + printable(text)
		}
		out.WriteString(printable(text[:i]) + text[i:i+1])
		text = text[i+1:]
	}
}
