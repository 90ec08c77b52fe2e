package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/spf13/cobra"

	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/base/limits"
	"github.com/longshore-db/longshore/internal/cli/importer"
	"github.com/longshore-db/longshore/internal/storage/jsonl"
)

func newLoadCommand(env *environment) *cobra.Command {
	var flags dataFlags
	l := &loader{env: env}
	command := &cobra.Command{
		Use:   "load FILE",
		Short: "Put or delete many keys in tables that exist",
		Long: `Put the pairs of a file, in the form that export or diff prints, into tables that exist. A line with
"delete": true and no value deletes its key. "-" is standard input, and .gz and .zst files are decompressed.
Of several lines with one key, the last counts.

A load is not atomic. If it fails, it says how far it read, and prints the pairs
up to there whose writes failed, in the same form. All the others were written.
To make new tables, import and restore are faster.`,
		Example: `  longshore load prices.jsonl > failed.jsonl
  longshore export --cluster old --tables orders | longshore load -
  longshore diff s3://backups/main --as-of 2027-01-08T09:30Z --tables orders | longshore load -`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			inputs, err := importInputs(env, args)
			if err != nil {
				return err
			}
			return flags.withClient(env, func(c *client.Client) error { return l.load(command.Context(), c, inputs[0]) })
		},
	}
	flags.addTimeout(command, client.DefaultTimeout)
	command.Flags().BoolVar(&l.repeatUnknown, "repeat-unknown", false,
		"send a write of unknown outcome again; safe if no key is repeated in the file or written by others meanwhile")
	return command
}

// A loader is one run of the load command.
type loader struct {
	env           *environment
	repeatUnknown bool

	writer         *client.Writer
	line           int64 // of the last pair that the writer has taken
	pairs, deletes int
	failed         []client.FailedWrite
}

func (l *loader) load(ctx context.Context, c *client.Client, in importer.Input) error {
	l.writer = c.NewWriter(ctx)
	err := in.Read(func(text io.Reader) error {
		return jsonl.ReadAhead(ctx, text, func(line int64, record jsonl.Record) error {
			if len(record.Key) == 0 {
				return checkTableExists(ctx, c, record.Table)
			}
			return l.put(ctx, line, record)
		})
	})
	if l.flush(ctx); err == nil && len(l.failed) == 0 {
		deleted := ""
		if l.deletes > 0 {
			deleted = ", and deleted " + counted(l.deletes, "key")
		}
		l.env.logf("Loaded %s%s.", counted(l.pairs, "pair"), deleted)
		return nil
	}
	if len(l.failed) == 0 {
		return fmt.Errorf("%w\nThe pairs up to line %d were written, and no others", err, l.line)
	}
	if errors.Is(err, errWritesFailed) {
		err = nil
	}
	return errors.Join(err, l.printFailed(), fmt.Errorf("%w\nThose are on standard output. The other pairs up to line %d were written, and no later ones",
		&client.WriteError{Failed: l.failed}, l.line))
}

var errWritesFailed = errors.New("some writes have failed")

// checkTableExists is all that a line which only declares a table asks for.
func checkTableExists(ctx context.Context, c *client.Client, table string) error {
	if _, err := c.Get(ctx, table, []byte{0}); !errors.Is(err, client.ErrNoSuchKey) {
		return err
	}
	return nil
}

func (l *loader) put(ctx context.Context, line int64, record jsonl.Record) error {
	limits.ExpectGarbage()
	for {
		err := l.writer.Add(client.Write{Table: record.Table, Key: record.Key, Value: record.Value, Delete: record.Delete})
		if err == nil {
			if l.line = line; record.Delete {
				l.deletes++
			} else {
				l.pairs++
			}
			return nil
		}
		if errors.Is(err, client.ErrInvalid) {
			return err
		}
		if l.flush(ctx); len(l.failed) > 0 {
			return errWritesFailed
		}
	}
}

// maxIdleRepeats is how many repeats in a row may write nothing before a load gives up.
const maxIdleRepeats = 5

// flush waits for the writes so far, and keeps those that fail. An unknown outcome stays so until a repeat succeeds.
func (l *loader) flush(ctx context.Context) {
	unknown := map[[2]string]error{} // by table and key
	for fewest, idle := math.MaxInt, 0; ; {
		failure, failed := errors.AsType[*client.WriteError](l.writer.Flush())
		if !failed {
			return
		}
		l.failed = slices.Concat(failure.Failed, l.failed)
		for i, f := range l.failed {
			if pair := [2]string{f.Table, string(f.Key)}; errors.Is(f.Err, client.ErrOutcomeUnknown) {
				unknown[pair] = f.Err
			} else if earlier := unknown[pair]; earlier != nil {
				l.failed[i].Err = fmt.Errorf("%w; its repeat failed too", earlier)
			}
		}
		if idle++; len(l.failed) < fewest {
			fewest, idle = len(l.failed), 0
		}
		if !l.repeatUnknown || ctx.Err() != nil || !errors.Is(failure, client.ErrOutcomeUnknown) || idle == maxIdleRepeats {
			return
		}
		l.env.logf("Repeating %s.", counted(len(l.failed), "write"))
		// The writer stops taking them if one fails again, and then the next Flush fails too.
		for len(l.failed) > 0 && l.writer.Add(l.failed[0].Write) == nil {
			l.failed = l.failed[1:]
		}
	}
}

func (l *loader) printFailed() (err error) {
	var lines []byte
	for _, f := range l.failed {
		if lines, err = jsonl.Append(lines, jsonl.Record{Table: f.Table, Key: f.Key, Value: f.Value, Delete: f.Delete}); err != nil {
			return err
		}
	}
	_, err = l.env.stdout.Write(lines)
	return err
}
