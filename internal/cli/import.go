package cli

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/cli/importer"
	"github.com/longshore-db/longshore/internal/storage/jsonl"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

func newImportCommand(env *environment) *cobra.Command {
	var to string
	var keys keyFlags
	options := importer.Options{FileSize: importer.DefaultFileSize, Warn: func(err error) { env.logf("Warning: %v", err) }}
	command := &cobra.Command{
		Use:   "import FILE --to URL",
		Short: "Build a backup from JSON Lines",
		Long: `Build a backup from JSON Lines, sorted or not, and larger than memory if need be.

Each line is {"table": "t", "key": "k", "value": "v"}. Bytes that are not UTF-8 go in key_base64 or
value_base64 instead. {"table": "t"} alone declares a table, which may be empty. Keys have 1 byte to
64 KiB, values up to 16 MiB and table names up to 512 bytes. No key may appear twice in a table.

FILE is decompressed if its name ends in .gz or .zst, and "-" is standard input.
An existing backup is never overwritten. Once it has succeeded, it deletes what killed imports left at URL.`,
		Example: `  longshore import pairs.jsonl --to backups/monday
  longshore export | longshore import - --to s3://backups/monday`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			if options.FileSize < 1 || options.FileSize > importer.MaxFileSize {
				return usagef("--file-size must be from 1B to %s", units.BinarySize(importer.MaxFileSize))
			}
			var err error
			if options.Key, err = keys.load(); err != nil {
				return err
			}
			return withBackupStore(command.Context(), to, func(store objstore.PatientStore, url string) error {
				store, release, err := store.HoldShare(command.Context())
				if err != nil {
					return err
				}
				defer release()
				name, file := "standard input", env.stdin
				if args[0] != "-" {
					opened, err := os.Open(args[0])
					if err != nil {
						return err
					}
					defer opened.Close()
					name, file = args[0], opened
				}
				in, err := importer.Decompress(file, name)
				if err != nil {
					return err
				}
				defer in.Close()
				b, err := importer.Import(command.Context(), in, store, options)
				if _, bad := errors.AsType[*jsonl.LineError](err); bad {
					return fmt.Errorf("%s: %w", name, err)
				} else if err != nil {
					return fmt.Errorf("import %s to %s: %w", name, url, err)
				}
				return env.printWritten(url, b)
			})
		},
	}
	flags := command.Flags()
	flags.StringVar(&to, "to", "", "`URL` of the new backup: s3://, gs:// or azblob://bucket/prefix, or a folder")
	flags.Var((*units.SizeFlag)(&options.FileSize), "file-size", "most key and value bytes in a data file")
	flags.StringVar(&options.TempDir, "temp-dir", "", "`folder` for sorting, with room for the compressed input (default $TMPDIR)")
	cobra.CheckErr(command.MarkFlagRequired("to"))
	keys.add(command)
	return command
}
