package cli

import (
	"context"
	"errors"
	"io"

	"github.com/spf13/cobra"

	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/lab/links"
	"github.com/longshore-db/longshore/internal/lab/thin"
)

func newLabDiskCommand(env *environment) *cobra.Command {
	disk, attached, meter := thin.Disk{Size: 1e12}, false, ""
	command := &cobra.Command{
		Use:   "disk --dir DIR --at DIR",
		Short: "Mount a thin disk, which holds terabytes from lab gen --thin in gigabytes",
		Long: `Mount a thin disk until interrupted, as the data folder of a node in a rehearsal. It stores the
values of "lab gen --thin" as references, and all other bytes as they are. It needs Linux with FUSE,
and root or fusermount3. Stop the node first: the disk stays mounted while it is in use.

Keep no real data on it.`,
		Example: "  longshore lab disk --dir /var/tmp/thin --at /mnt/node --size 1TB",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if disk.Dir == "" || disk.At == "" || disk.Size <= 0 {
				return usagef("pass --dir DIR, --at DIR, and a --size above zero")
			}
			if meter != "" {
				if disk.Meter, err = links.Share[thin.Meter](meter); err != nil {
					return err
				}
			}
			ctx, cancel := context.WithCancel(command.Context())
			defer cancel()
			if attached {
				go func() {
					_, _ = io.Copy(io.Discard, env.stdin) // a failure ends the input too
					cancel()
				}()
			}
			var printing error
			err = thin.Serve(ctx, disk, func() {
				printing = env.result(map[string]string{"at": disk.At}, "A thin disk of %s is mounted at %s.", units.Size(disk.Size), printable(disk.At))
			})
			return errors.Join(err, printing)
		},
	}
	flags := command.Flags()
	flags.StringVar(&disk.Dir, "dir", "", "real `folder` that holds the disk, also between runs")
	flags.StringVar(&disk.At, "at", "", "empty `folder` to mount it at")
	flags.Var((*units.SizeFlag)(&disk.Size), "size", "the size that it claims to have")
	flags.BoolVar(&disk.All, "all", false, "make all files thin, not only a node's tables: for a store that takes backups")
	flags.BoolVar(&attached, "attached", false, "also stop when the standard input ends")
	flags.StringVar(&meter, "meter", "", "`file` through which a benchmark caps and counts the disk's traffic")
	_ = flags.MarkHidden("meter") // it exists
	return command
}
