package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/internal/objstore"
	"github.com/longshore-db/longshore/internal/units"
)

const genProgressInterval = 5 * time.Second

func newLabGenCommand(env *environment) *cobra.Command {
	var (
		to                    string
		manifestOnly, virtual bool
	)
	config := gen.Config{Bytes: 100e6}
	command := &cobra.Command{
		Use:   "gen --to URL",
		Short: "Write a heavy-tailed synthetic backup",
		Long: `Write a synthetic backup. The same flags always give the same data.

The largest 1% of tables (at least four) hold 90% of the bytes, and the largest one 25%. File sizes
vary tenfold, and values compress about 2:1. The counts of tables and files are exact: with fewer
files than tables, the smallest tables are empty. A file takes about 1 kB at least.`,
		Example: `  longshore lab gen --to backups/one --tables 100 --files 500 --bytes 100MB --seed 1
  longshore lab gen --to backups/huge --tables 64000 --files 1100000 --bytes 36TB --manifest-only
  longshore lab gen --to backups/even --tables 3 --files 30 --bytes 960MB --uniform-tables --uniform-files`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if !command.Flags().Changed("files") {
				config.Files = 5 * int64(config.Tables)
			}
			dataset, err := gen.New(config)
			if err != nil {
				return usageError{err}
			}
			if least := dataset.MinBytes(); config.Bytes < least {
				env.logf("The backup will be larger than --bytes: %s cannot take less than %s.", counted(config.Files, "file"), units.Size(least))
			}
			mode := gen.Whole
			if manifestOnly {
				mode = gen.ManifestOnly
			} else if virtual {
				mode = gen.Virtual
			}
			return withBackupStore(command.Context(), to, func(store objstore.PatientStore, url string) error {
				b, err := dataset.Write(command.Context(), store, mode, env.genProgress(config.Files))
				if err != nil {
					return fmt.Errorf("%s: %w", url, err)
				}
				if mode != gen.Whole {
					env.logf("Only the manifest is stored, not the files that it lists.")
				}
				return env.printWritten(url, b)
			})
		},
	}
	flags := command.Flags()
	flags.StringVar(&to, "to", "", "`URL` of the new backup: s3://bucket/prefix or a folder")
	flags.IntVar(&config.Tables, "tables", 100, "number of tables")
	flags.Int64Var(&config.Files, "files", 0, "number of data files (default five a table)")
	flags.Var((*units.SizeFlag)(&config.Bytes), "bytes", "stored size of all the data files")
	flags.Uint64Var(&config.Seed, "seed", 1, "chooses the data")
	flags.BoolVar(&config.UniformTables, "uniform-tables", false, "give every table the same size")
	flags.BoolVar(&config.UniformFiles, "uniform-files", false, "give every file the same size")
	flags.BoolVar(&manifestOnly, "manifest-only", false, "write only a manifest, with invented digests: enough for plan, not for restore")
	flags.BoolVar(&virtual, "virtual", false, "make every file but store only their true manifest, for a server that makes them again")
	command.MarkFlagsMutuallyExclusive("manifest-only", "virtual")
	cobra.CheckErr(command.MarkFlagRequired("to"))
	return command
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
