package cli

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/internal/storage/finalize"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

const genProgressInterval = 5 * time.Second

func newLabGenCommand(env *environment) *cobra.Command {
	var (
		to           string
		manifestOnly bool
		part         partFlag
		parts        uint32
	)
	var config datasetFlags
	command := &cobra.Command{
		Use:   "gen --to URL",
		Short: "Write a heavy-tailed synthetic backup",
		Long: `Write a synthetic backup. The same flags always give the same data.

The largest 1% of tables (at least four) hold 90% of the bytes, and the largest one 25%. File sizes
vary tenfold, and values compress about 2:1. The counts of tables and files are exact: with fewer
files than tables, the smallest tables are empty. A file takes about 1 kB at least.

With --distinct, the nth file of every table is a hard link to the same bytes, so a small machine can
hold and serve a huge backup.

With --thin, no data file is stored: "lab store" makes each when it is asked for, and its values take
almost no room on a "lab disk". Every byte is still made once here, for the manifest's digests.
Machines can share that work: each stores one --part at the same URL, and --join then writes the backup.`,
		Example: `  longshore lab gen --to backups/one --tables 100 --files 500 --bytes 100MB --seed 1
  longshore lab gen --to backups/huge --tables 64000 --files 1100000 --bytes 36TB --manifest-only
  longshore lab gen --to backups/even --tables 3 --files 30 --bytes 960MB --uniform-tables --uniform-files`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			dataset, err := config.dataset()
			if err != nil {
				return err
			}
			if least := dataset.MinBytes(); config.Bytes < least {
				env.logf("The backup will be larger than --bytes: %s cannot take less than %s.", counted(config.Files, "file"), units.Size(least))
			}
			return withBackupStore(command.Context(), to, func(store objstore.RetryingStore, url string) error {
				var b *backup.Backup
				switch ctx, progress := command.Context(), env.genProgress(config.Files); {
				case manifestOnly:
					b, err = dataset.Write(ctx, store, gen.ManifestOnly, progress)
				case part.Count > 0:
					return dataset.WritePart(ctx, store, part.Index, part.Count)
				case parts > 0:
					b, err = dataset.JoinParts(ctx, store, int64(parts))
				case config.Thin:
					b, err = dataset.Write(ctx, store, gen.Whole, progress)
				case config.Distinct == 0:
					b, err = dataset.Write(ctx, finalize.Checked(store, "data"), gen.Whole, progress)
				case strings.Contains(to, "://"):
					return usagef("--distinct makes hard links, so --to must be a folder's plain path")
				default:
					b, err = dataset.WriteLinked(ctx, finalize.Checked(store, "data"), to, progress)
				}
				if err != nil {
					return fmt.Errorf("%s: %w", url, err)
				}
				if manifestOnly {
					env.logf("Only the manifest is stored, not the files that it lists.")
				}
				return env.printWritten(url, b)
			})
		},
	}
	flags := command.Flags()
	flags.StringVar(&to, "to", "", "`URL` of the new backup: s3://, gs:// or azblob://bucket/prefix, or a folder")
	config.register(flags)
	flags.BoolVar(&manifestOnly, "manifest-only", false, "write only a manifest, with invented digests: enough for plan, not for restore")
	flags.Var(&part, "part", "with --thin, store only the digests of the Ith of N parts of the files")
	flags.Lookup("part").DefValue = ""
	flags.Uint32Var(&parts, "join", 0, "with --thin, write the backup from the `N` parts that are stored at its URL")
	command.MarkFlagsMutuallyExclusive("manifest-only", "part", "join")
	cobra.CheckErr(command.MarkFlagRequired("to"))
	return command
}

// datasetFlags are the flags that describe a synthetic backup.
type datasetFlags struct {
	gen.Config
	flags *pflag.FlagSet
}

func (f *datasetFlags) register(flags *pflag.FlagSet) {
	f.flags, f.Bytes = flags, 100e6
	flags.IntVar(&f.Tables, "tables", 100, "number of tables")
	flags.Int64Var(&f.Files, "files", 0, "number of data files (default five a table)")
	flags.Var((*units.SizeFlag)(&f.Bytes), "bytes", "stored size of all the data files")
	flags.Uint64Var(&f.Seed, "seed", 1, "chooses the data")
	flags.BoolVar(&f.UniformTables, "uniform-tables", false, "give every table the same size")
	flags.BoolVar(&f.UniformFiles, "uniform-files", false, "give every file the same size")
	flags.BoolVar(&f.Thin, "thin", false, "use values for thin disks, in files that lab store makes on request")
	flags.IntVar(&f.TenantTables, "tenant-tables", 0, "give so many tables to each tenant, named as in table-07/2, with Zipf-sized tenants")
	flags.Var((*units.SizeFlag)(&f.Distinct), "distinct", "let the tables share about this much data, which is also the most in one table")
}

func (f *datasetFlags) dataset() (*gen.Dataset, error) {
	if !f.flags.Changed("files") {
		f.Files = 5 * int64(f.Tables)
	}
	dataset, err := gen.New(f.Config)
	if err != nil {
		return nil, usageError{err}
	}
	return dataset, nil
}

// genProgress returns a function that counts finished files and now and then says how many there are.
func (env *environment) genProgress(total int64) func(size int64) {
	var files, bytes int64
	last := time.Now()
	return func(size int64) {
		files++
		bytes += size
		if time.Since(last) >= genProgressInterval {
			last = time.Now()
			env.logf("%s of %s, %s", units.Count(files), counted(total, "file"), units.Size(bytes))
		}
	}
}
