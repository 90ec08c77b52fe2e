package cli

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/storage/jsonl"
)

func newGetCommand(env *environment) *cobra.Command {
	var flags dataFlags
	var raw bool
	command := &cobra.Command{
		Use:   "get TABLE KEY...",
		Short: "Print a key's value",
		Long: `Print a key's value and a newline. On a terminal, control characters are shown
as escapes. With --json, print the pair as export does.

With several keys, print the pairs that are there as scan does, in the order
given, and fail if any key is absent or could not be read.`,
		Example: `  longshore get orders 1001
  longshore get images logo --raw > logo.png
  longshore get orders AAEC --base64 --json`,
		Args: cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, args []string) error {
			keys := make([][]byte, len(args)-1)
			for i, arg := range args[1:] {
				var err error
				if keys[i], err = flags.decode("KEY", arg); err != nil {
					return err
				}
			}
			if raw && (len(keys) > 1 || env.json) {
				return usagef("--raw takes only one key, and no --json")
			}
			return flags.withClient(env, func(c *client.Client) error {
				if len(keys) > 1 {
					return env.printMany(command.Context(), c, args[0], keys)
				}
				out, err := c.Get(command.Context(), args[0], keys[0])
				switch {
				case err != nil || raw:
				case env.json:
					out, err = jsonl.Append(nil, jsonl.Record{Table: args[0], Key: keys[0], Value: out})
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

// printMany prints the pairs of the keys that can be read, and names each of the others on stderr.
func (env *environment) printMany(ctx context.Context, c *client.Client, table string, keys [][]byte) error {
	results, failure := c.GetMany(ctx, table, keys)
	var found []client.Pair
	for i, result := range results {
		if result.Err != nil {
			env.logf("%s: %s", printable(string(keys[i])), describe(result.Err))
		} else {
			found = append(found, client.Pair{Key: keys[i], Value: result.Value})
		}
	}
	lines, err := appendPage(env, nil, table, found)
	if err == nil {
		_, err = env.stdout.Write(lines)
	}
	if err != nil || len(found) == len(keys) {
		return err
	}
	return fmt.Errorf("%d of %d keys gave no value: %w", len(keys)-len(found), len(keys), cmp.Or(failure, client.ErrNoSuchKey))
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
