package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/cli/importer"
	"github.com/longshore-db/longshore/internal/cli/importer/records"
	"github.com/longshore-db/longshore/internal/storage/jsonl"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

// An importCommand is one run of import.
type importCommand struct {
	env                            *environment
	options                        importer.Options
	to, onDuplicate, part          string
	ownInput, join, assumeFinished bool
	keys                           keyFlags
}

func newImportCommand(env *environment) *cobra.Command {
	c := &importCommand{env: env}
	options := &c.options
	options.FileSize, options.Warn = importer.DefaultFileSize, func(err error) { env.logf("Warning: %v", err) }
	command := &cobra.Command{
		Use:   "import INPUT... --to URL [--table TABLE --key COLUMN]",
		Short: "Build a backup from Parquet, CSV, TSV or JSON",
		Long: `Build a backup from Parquet, CSV, TSV or JSON, sorted or not, and larger than memory if need be.

An INPUT is a file or folder, here or at an s3://, gs:// or azblob:// URL. "-" is standard input.
A file is decompressed if its name ends in .gz or .zst.

With --table and --key, each record becomes a pair: a row of Parquet, a row of CSV or TSV under a header
that names the columns, or a JSON object, alone or in an array. The value is the column that --value
names, or else the whole record as JSON. Cells stay text, and numbers keep their digits.

Several --key columns are joined with tabs, and user.id names a nested field. In a key, Parquet's numbers
and times are padded so that they sort: 42 becomes 00000000000000000042. --key id:text keeps it as 42,
and --key id:number pads a number in CSV or JSON.

Without --table and --key, each line is {"table": "t", "key": "k", "value": "v"}, as export prints. Bytes that
are not UTF-8 go in key_base64 or value_base64 instead. {"table": "t"} alone declares a table, which may be empty.

To use several machines, write the input sorted, or as files that each hold a range of the keys.
Run the same command on each machine, with its own --part, and then once with --join.

Keys have 1 byte to 64 KiB, values up to 16 MiB and table names up to 512 bytes.
An existing backup is never overwritten. Once it has succeeded, it deletes what killed imports left at URL.`,
		Example: `  longshore import customers.csv --table customers --key id --to backups/customers
  longshore import prices-*.json --table prices --key sku --value price --on-duplicate last --to backups/prices
  longshore import s3://lake/orders --table orders --key tenant --key id --part 3/8 --to s3://backups/orders
  longshore import --join --to s3://backups/orders
  longshore export | longshore import - --to s3://backups/monday`,
		Args: func(command *cobra.Command, args []string) error {
			if c.join && len(args) > 0 {
				return usagef("--join takes no input, since it joins the parts that are at --to")
			} else if c.join {
				return nil
			}
			return cobra.MinimumNArgs(1)(command, args)
		},
		RunE: c.run,
	}
	flags := command.Flags()
	flags.StringVar(&c.to, "to", "", "`URL` of the new backup: s3://, gs:// or azblob://bucket/prefix, or a folder")
	flags.StringVar(&options.Table, "table", "", "`table` that receives the records")
	flags.StringArrayVar(&options.Columns.Key, "key", nil, "`column` or field of each record's key, perhaps with :number or :text (repeatable)")
	flags.StringVar(&options.Columns.Value, "value", "", "`column` or field that holds its value (default: the whole record as JSON)")
	flags.StringVar((*string)(&options.Columns.Quoting), "quoting", "", "`form` of the cells: csv, csv-null, padded, spark, mysql-csv, backslash or none (default: refuse a row that reads in two ways)")
	flags.StringVar(&c.onDuplicate, "on-duplicate", "fail", "`rule` for a repeated key: fail, or keep the first or last")
	flags.StringVar(&options.BadRows, "bad-rows", "", "new `file` or URL in which to set bad rows aside, instead of failing")
	flags.IntVar(&options.MaxBadRows, "max-bad-rows", importer.DefaultBadRows, "with --bad-rows, fail if there are more than this `number`")
	flags.BoolVar(&c.assumeFinished, "assume-finished", false, "read a folder although no _SUCCESS file shows that it is whole")
	flags.StringVar(&c.part, "part", "", "store only share `I/N` of the input, such as 3/8, for --join")
	flags.BoolVar(&c.ownInput, "own-input", false, "with --part, store all of the input, since each part is given its own")
	flags.BoolVar(&c.join, "join", false, "make the backup from the parts that are at --to")
	flags.Var((*units.SizeFlag)(&options.FileSize), "file-size", "most key and value bytes in a data file")
	flags.StringVar(&options.TempDir, "temp-dir", "", "`folder` for sorting, with room for the compressed input unless that is sorted (default $TMPDIR)")
	cobra.CheckErr(command.MarkFlagRequired("to"))
	excludes(command, "join", "table", "key", "value", "quoting", "on-duplicate", "bad-rows", "assume-finished", "part", "file-size", "temp-dir")
	c.keys.add(command)
	return command
}

func (c *importCommand) run(command *cobra.Command, args []string) (err error) {
	ctx := command.Context()
	if err := c.checkFlags(command); err != nil {
		return err
	}
	part, err := c.parsePart()
	if err != nil {
		return err
	}
	listing, err := importer.List(ctx, args, c.env.stdin)
	if err != nil {
		return err
	}
	defer listing.Close()
	if err := listing.CheckFinished(); err != nil && !c.assumeFinished {
		return err
	}
	c.options.Recheck = listing.CheckUnchanged
	if c.options.Key, err = c.keys.load(); err != nil {
		return err
	}
	return c.env.withDestination(ctx, c.to, func(store objstore.RetryingStore, url string) error {
		if c.part != "" {
			return c.importPart(ctx, listing.Inputs, store, url, part)
		}
		var result importer.Result
		if c.join {
			result, err = importer.Join(ctx, store, c.options)
		} else {
			result, err = importer.Import(ctx, listing.Inputs, store, c.options)
		}
		if err != nil {
			return c.explain(url, err)
		}
		c.warnOfBadRows(result.BadRows)
		if c.env.json {
			return c.env.printJSON(importReport{reportBackup(url, result.Backup, result.Summary), result.BadRows})
		}
		return c.env.printWritten(url, result.Backup)
	})
}

type importReport struct {
	backupReport
	BadRows int `json:"bad_rows"`
}

type partReport struct {
	URL    string `json:"url"`
	Part   int    `json:"part"`
	Parts  int    `json:"parts"`
	Inputs int    `json:"inputs"`
	Tables int64  `json:"tables"`
	totalsReport
	BadRows  int  `json:"bad_rows"`
	Repeated bool `json:"repeated"`
}

func (c *importCommand) importPart(ctx context.Context, inputs []importer.Input, store importer.Store, url string, part importer.Part) error {
	s, err := importer.ImportPart(ctx, inputs, store, part, c.options)
	if err != nil {
		return c.explain(url, err)
	}
	c.warnOfBadRows(s.BadRows)
	state := "is stored"
	if s.Repeated {
		state = "was stored already"
	}
	return c.env.result(partReport{url, part.Number, part.Of, s.Inputs, s.Tables, reportTotals(s.Files, s.StoredBytes, s.Totals), s.BadRows, s.Repeated},
		"Part %d of %d %s at %s: %s from %s. Once all parts are, `longshore import --join` makes them a backup.",
		part.Number, part.Of, state, printable(url), counted(s.Keys, "key"), counted(s.Inputs, "input file"))
}

func (c *importCommand) warnOfBadRows(count int) {
	if count > 0 && c.join {
		c.env.logf("Warning: the parts set %s aside.", counted(count, "bad row"))
	} else if count > 0 {
		c.env.logf("Warning: set %s aside in %s.", counted(count, "bad row"), printable(c.options.BadRows))
	}
}

func (c *importCommand) explain(url string, err error) error {
	bad, inText := errors.AsType[*jsonl.LineError](err)
	switch {
	case !inText:
		return fmt.Errorf("import to %s: %w", url, err)
	case bad.Line == 1 && c.options.Table == "" && !errors.Is(err, jsonl.ErrDeletion):
		return fmt.Errorf("%w; CSV, TSV and other JSON records need --table and --key", err)
	}
	return err
}

func (c *importCommand) checkFlags(command *cobra.Command) error {
	o := &c.options
	var known bool
	switch o.OnDuplicate, known = duplicateRules[c.onDuplicate]; {
	case !known:
		return usagef("--on-duplicate must be fail, first or last")
	case o.FileSize < 1 || o.FileSize > importer.MaxFileSize:
		return usagef("--file-size must be from 1B to %s", units.BinarySize(importer.MaxFileSize))
	case o.MaxBadRows < 1 || o.MaxBadRows > importer.MaxBadRows:
		return usagef("--max-bad-rows must be from 1 to %d", importer.MaxBadRows)
	case o.BadRows == "-":
		return usagef("--bad-rows needs a file's name or a URL")
	}
	return checkRecordFlags(command, *o)
}

func (c *importCommand) parsePart() (importer.Part, error) {
	before, after, _ := strings.Cut(c.part, "/")
	number, _ := strconv.Atoi(before)
	of, _ := strconv.Atoi(after)
	if c.part != "" && (number < 1 || number > of || of > importer.MaxParts) {
		return importer.Part{}, usagef("--part must be like 3/8: a number from 1, and the number of parts, which is at most %d", importer.MaxParts)
	}
	return importer.Part{Number: number, Of: of, OwnInput: c.ownInput}, nil
}

var duplicateRules = map[string]importer.OnDuplicate{"fail": importer.Fail, "first": importer.KeepFirst, "last": importer.KeepLast}

// checkRecordFlags refuses --table, --key, --value and --quoting unless together they describe a pair.
func checkRecordFlags(command *cobra.Command, o importer.Options) error {
	switch given := command.Flags().Changed; {
	case !given("table") && !given("key") && !given("value") && !given("quoting"):
		return nil
	case o.Table == "" || len(o.Columns.Key) == 0:
		return usagef("records need both --table and --key")
	case given("quoting") && !slices.Contains(records.Quotings, o.Columns.Quoting):
		return usagef("--quoting must be csv, csv-null, padded, spark, mysql-csv, backslash or none")
	}
	if err := backup.CheckTableName(o.Table); err != nil {
		return usagef("--table: %w", err)
	}
	return nil
}

// importInputs returns the local files that paths name, for load. It finds a missing file before any is read.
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
