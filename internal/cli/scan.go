package cli

import (
	"cmp"
	"context"
	"io"
	"iter"

	"github.com/spf13/cobra"

	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/base/limits"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/storage/jsonl"
)

func newScanCommand(env *environment) *cobra.Command {
	var flags dataFlags
	var start, end, prefix string
	var limit int
	command := &cobra.Command{
		Use:   "scan TABLE",
		Short: "Print a table's pairs in key order",
		Long: `Print a table's pairs in key order: a key, a tab and a value on each line, with
control characters shown as escapes. For the exact bytes use --json, which prints
pairs as export does.`,
		Example: `  longshore scan orders --limit 10
  longshore scan orders --prefix 2026- --json`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			from, startErr := flags.decode("--start", start)
			to, endErr := flags.decode("--end", end)
			common, prefixErr := flags.decode("--prefix", prefix)
			if err := cmp.Or(startErr, endErr, prefixErr); err != nil {
				return err
			}
			if command.Flags().Changed("limit") && limit < 1 {
				return usagef("--limit must be at least 1; leave it out to print all")
			}
			keys := client.Range{Start: from, End: to}
			if len(common) > 0 {
				keys = client.Prefix(common)
			}
			keys.Limit, keys.ReadAhead = limit, true
			scan := func(out io.Writer) error {
				return flags.withClient(env, func(c *client.Client) error { return env.printScan(command.Context(), c, out, args[0], keys) })
			}
			if !env.json {
				return scan(env.stdout)
			}
			out := jsonl.NewGuard(env.stdout)
			err := scan(out)
			if !out.Begun() && err == nil {
				return nil
			}
			return out.Finish(err)
		},
	}
	flags.addTo(command)
	command.Flags().StringVar(&start, "start", "", "begin at this `key`, which may be empty")
	command.Flags().StringVar(&end, "end", "", "stop before this `key`")
	command.Flags().StringVar(&prefix, "prefix", "", "only keys that begin with this `text`, which may be empty")
	command.Flags().IntVar(&limit, "limit", 0, "print at most this many pairs (default all)")
	excludes(command, "prefix", "start", "end")
	return command
}

func (env *environment) printScan(ctx context.Context, c *client.Client, out io.Writer, table string, keys client.Range) error {
	const mostPages, largestLines = 4, 128 << 20 // of a page that is one value of control characters
	window := int(limits.Buffer(mostPages*largestLines) / largestLines)
	return parallel.Pipeline(ctx, window,
		func(ctx context.Context) iter.Seq2[[]client.Pair, error] { return c.ScanPages(ctx, table, keys) },
		func(page []client.Pair) ([]byte, error) { return env.formatPage(table, page) },
		func(lines []byte) error {
			_, err := out.Write(lines)
			return err
		})
}

func (env *environment) formatPage(table string, page []client.Pair) ([]byte, error) {
	limits.ExpectGarbage()
	const lineFrame = 40
	size := 0
	for _, pair := range page {
		size += len(pair.Key) + len(pair.Value) + lineFrame
	}
	return appendPage(env, make([]byte, 0, size+size/8), table, page) // with room for some escapes
}

func appendPage(env *environment, lines []byte, table string, page []client.Pair) (_ []byte, err error) {
	for _, pair := range page {
		if !env.json {
			lines = append(appendPrintable(lines, pair.Key), '\t')
			lines = append(appendPrintable(lines, pair.Value), '\n')
		} else if lines, err = jsonl.Append(lines, jsonl.Record{Table: table, Key: pair.Key, Value: pair.Value}); err != nil {
			return nil, err
		}
	}
	return lines, nil
}
