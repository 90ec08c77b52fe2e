package cli

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/cli/importer"
	"github.com/longshore-db/longshore/internal/cli/importer/records"
	"github.com/longshore-db/longshore/internal/storage/jsonl"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

func newImportCommand(env *environment) *cobra.Command {
	var to, onDuplicate string
	var keys keyFlags
	options := importer.Options{FileSize: importer.DefaultFileSize, Warn: func(err error) { env.logf("Warning: %v", err) }}
	command := &cobra.Command{
		Use:   "import FILE... --to URL [--table TABLE --key COLUMN]",
		Short: "Build a backup from CSV, TSV or JSON",
		Long: `Build a backup from CSV, TSV or JSON, sorted or not, and larger than memory if need be.

With --table and --key, each record becomes a pair: a row of CSV or TSV under a header that names the
columns, or a JSON object, alone or in an array. The value is the column that --value names, or else
the whole record as JSON. Cells stay text, and numbers keep their digits.

Without them, each line is {"table": "t", "key": "k", "value": "v"}, as export prints. Bytes that are
not UTF-8 go in key_base64 or value_base64 instead. {"table": "t"} alone declares a table, which may be empty.

Keys have 1 byte to 64 KiB, values up to 16 MiB and table names up to 512 bytes.
FILE is decompressed if its name ends in .gz or .zst, and "-" is standard input.
An existing backup is never overwritten. Once it has succeeded, it deletes what killed imports left at URL.`,
		Example: `  longshore import customers.csv --table customers --key id --to backups/customers
  longshore import prices-*.json --table prices --key sku --value price --on-duplicate last --to backups/prices
  longshore import pairs.jsonl --to backups/monday
  longshore export | longshore import - --to s3://backups/monday`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			if options.FileSize < 1 || options.FileSize > importer.MaxFileSize {
				return usagef("--file-size must be from 1B to %s", units.BinarySize(importer.MaxFileSize))
			}
			if err := checkRecordFlags(command, options); err != nil {
				return err
			}
			var known bool
			if options.OnDuplicate, known = duplicateRules[onDuplicate]; !known {
				return usagef("--on-duplicate must be fail, first or last")
			}
			inputs, err := importInputs(env, args)
			if err != nil {
				return err
			}
			if options.Key, err = keys.load(); err != nil {
				return err
			}
			return withDestination(command.Context(), to, func(store objstore.RetryingStore, url string) error {
				b, err := importer.Import(command.Context(), inputs, store, options)
				if bad, ok := errors.AsType[*jsonl.LineError](err); ok {
					if bad.Line == 1 && options.Table == "" {
						return fmt.Errorf("%w; CSV, TSV and other JSON records need --table and --key", err)
					}
					return err
				} else if err != nil {
					return fmt.Errorf("import to %s: %w", url, err)
				}
				return env.printWritten(url, b)
			})
		},
	}
	flags := command.Flags()
	flags.StringVar(&to, "to", "", "`URL` of the new backup: s3://, gs:// or azblob://bucket/prefix, or a folder")
	flags.StringVar(&options.Table, "table", "", "`table` that receives CSV, TSV or JSON records")
	flags.StringVar(&options.Columns.Key, "key", "", "`column` or JSON field that holds each record's key")
	flags.StringVar(&options.Columns.Value, "value", "", "`column` or JSON field that holds its value (default: the whole record as JSON)")
	flags.StringVar((*string)(&options.Columns.Quoting), "quoting", "", "`form` of the cells: csv, none or backslash (default: csv, or between tabs and bars what the file shows)")
	flags.StringVar(&onDuplicate, "on-duplicate", "fail", "`rule` for a repeated key: fail, or keep the first or last")
	flags.Var((*units.SizeFlag)(&options.FileSize), "file-size", "most key and value bytes in a data file")
	flags.StringVar(&options.TempDir, "temp-dir", "", "`folder` for sorting, with room for the compressed input (default $TMPDIR)")
	cobra.CheckErr(command.MarkFlagRequired("to"))
	keys.add(command)
	return command
}

var duplicateRules = map[string]importer.OnDuplicate{"fail": importer.Fail, "first": importer.KeepFirst, "last": importer.KeepLast}

// checkRecordFlags refuses --table, --key, --value and --quoting unless together they describe a pair.
func checkRecordFlags(command *cobra.Command, o importer.Options) error {
	switch given := command.Flags().Changed; {
	case !given("table") && !given("key") && !given("value") && !given("quoting"):
		return nil
	case o.Table == "" || o.Columns.Key == "":
		return usagef("records need both --table and --key")
	case given("quoting") && !slices.Contains([]records.Quoting{records.CSV, records.None, records.Backslash}, o.Columns.Quoting):
		return usagef("--quoting must be csv, none or backslash")
	case given("value") && o.Columns.Value == "":
		return usagef("--value needs a column's name; leave it out to store whole records")
	}
	if err := backup.CheckTableName(o.Table); err != nil {
		return usagef("--table: %w", err)
	}
	return nil
}

// importInputs returns the inputs that paths name. It finds a missing file before any is read.
func importInputs(env *environment, paths []string) ([]importer.Input, error) {
	inputs := make([]importer.Input, len(paths))
	for i, path := range paths {
		inputs[i].Name = path
		if path == "-" {
			inputs[i] = importer.Input{Name: "standard input", Reader: env.stdin}
		} else if _, err := os.Stat(path); err != nil {
			return nil, err
		}
	}
	return inputs, nil
}
