package cli

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/spf13/cobra"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/lab/emulator"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/internal/lab/rig"
	"github.com/longshore-db/longshore/internal/transport/access"
)

const (
	demoNodes, demoZones = 6, 3
	demoFilesPerTable    = 3
	// The store is capped so that the restore lasts long enough to watch.
	demoSeconds = 5
)

func newDemoCommand(env *environment) *cobra.Command {
	data := gen.Config{Bytes: 200e6}
	var standby bool
	command := &cobra.Command{
		Use:   "demo",
		Short: "Restore a generated backup into a throwaway cluster",
		Long: `Generate a backup, start a store emulator and a cluster of six nodes, restore the backup, read
every key back, and clean up. It uses only loopback and the temporary folder, where it needs four
times the backup's size.

With --standby it then moves to a second cluster, which follows the first one's backups, and times the outage.
That needs about twice the room.`,
		Example: `  longshore demo
  longshore demo --tables 20000 --bytes 1GB
  longshore demo --standby`,
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	flags.IntVar(&data.Tables, "tables", 1000, "number of tables")
	flags.Var((*units.SizeFlag)(&data.Bytes), "bytes", "size of the backup")
	flags.BoolVar(&standby, "standby", false, "then switch to a standby cluster, and check every key there")
	command.RunE = func(command *cobra.Command, _ []string) error {
		data.Files, data.Seed = demoFilesPerTable*int64(data.Tables), rand.Uint64()
		dataset, err := gen.New(data)
		if err != nil {
			return usageError{err}
		}
		store := emulator.Config{Latency: 30 * time.Millisecond, Bandwidth: max(data.Bytes, dataset.MinBytes(), 100e6) / demoSeconds}
		r, err := rig.Start(command.Context(), rig.Config{Nodes: demoNodes, Zones: demoZones, Backups: []gen.Config{data}, Store: store, Logf: env.logf})
		if err == nil {
			env.logf("The store emulator answers in %v and is capped at %s.", store.Latency, units.Rate(store.Bandwidth))
			err = errors.Join(env.demo(command.Context(), r, standby), r.Close())
		}
		if command.Context().Err() != nil {
			return errors.New("interrupted; the demo's cluster and files are gone")
		}
		return err
	}
	return command
}

func (env *environment) demo(ctx context.Context, r *rig.Rig, standby bool) error {
	env.cluster = r.Cluster.Dir()
	a, err := env.connect(access.Observe)
	if err != nil {
		return err
	}
	defer a.pool.Close()
	b := r.Backups[0]
	if err := env.restore(ctx, a, &api.RestoreRequest{Id: "demo", Url: b.URL, Plaintext: true}, followFlags{}); err != nil {
		return err
	}

	env.logf("Reading every key back.")
	shape, err := r.Shape(ctx)
	if err != nil {
		return err
	}
	if err := errors.Join(shape.CheckCompact(b.Tables), shape.CheckBalanced(), r.ReadBack(ctx, b, "")); err != nil {
		return fmt.Errorf("the restored cluster is wrong: %w", err)
	}
	if standby {
		return env.demoSwitch(ctx, r)
	}
	return env.result(map[string]any{"verified": true, "tables": b.Tables, "keys": b.Keys},
		"All %s in %s read back exactly, and the cluster is compact and balanced.\nTo keep a cluster, run `longshore up --dir cluster`.",
		counted(b.Keys, "key"), counted(b.Tables, "table"))
}
