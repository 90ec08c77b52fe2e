package cli

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/lab/rig"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

func newLabFetchCommand(env *environment) *cobra.Command {
	var (
		dir      string
		parallel int
	)
	part := partFlag{Count: 1}
	command := &cobra.Command{
		Use:   "fetch URL",
		Short: "Time a bare download of a backup: the floor for a restore",
		Long: `Download a backup's files, check their SHA-256, write and sync each, and then delete them. Run on
every node's machine at once, it shows how fast the store, network and disks let any restore go.`,
		Example: "  longshore lab fetch s3://backups/one --dir /var/lib/longshore --part 7/50",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			if parallel < 1 {
				return usagef("--parallel must be positive")
			}
			return withBackupStore(command.Context(), args[0], func(store objstore.RetryingStore, url string) error {
				done, err := rig.Fetch(command.Context(), store, rig.Part(part), parallel, dir)
				if err != nil {
					return fmt.Errorf("%s: %w", url, err)
				}
				return env.result(done, "Fetched %s in %s in %.1f s: %s.", units.Size(done.Bytes), counted(done.Files, "file"),
					done.Seconds, units.Rate(int64(float64(done.Bytes)/done.Seconds)))
			})
		},
	}
	flags := command.Flags()
	flags.StringVar(&dir, "dir", "", "`folder` on the disk to write to (default: the temporary folder)")
	flags.IntVar(&parallel, "parallel", 8, "how many downloads at once")
	flags.Var(&part, "part", "fetch only the Ith of N even parts of the bytes")
	return command
}

// partFlag is a rig.Part written as I/N, with I from 1.
type partFlag rig.Part

func (p *partFlag) Type() string   { return "I/N" }
func (p *partFlag) String() string { return fmt.Sprintf("%d/%d", p.Index+1, p.Count) }

func (p *partFlag) Set(text string) error {
	before, after, _ := strings.Cut(text, "/")
	i, indexErr := strconv.ParseInt(before, 10, 64)
	n, countErr := strconv.ParseInt(after, 10, 64)
	if indexErr != nil || countErr != nil || i < 1 || i > n {
		return errors.New("write a part as I/N, with I from 1 to N")
	}
	*p = partFlag{Index: i - 1, Count: n}
	return nil
}
