package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/lab/rig"
)

// demoTable takes the last write before the switch.
const demoTable = "demo-orders"

// demoSwitch makes a planned move from a restored cluster to a new one, with the commands of docs/standby.md.
func (env *environment) demoSwitch(ctx context.Context, old *rig.Rig) (err error) {
	next, err := rig.Start(ctx, rig.Config{Nodes: demoNodes, Zones: demoZones, Logf: env.logf})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, next.Close()) }()

	// run shows and runs a command, unless an earlier one has failed. Only its messages are shown.
	run := func(cluster *rig.Rig, args ...string) {
		if err != nil {
			return
		}
		env.logf("\n$ longshore %s --cluster %s", strings.Join(args, " "), map[*rig.Rig]string{old: "old", next: "new"}[cluster])
		if Run(ctx, append(args, "--cluster", cluster.Cluster.Dir()), strings.NewReader(""), io.Discard, env.stderr) != 0 {
			err = fmt.Errorf("the demo's `%s` failed", args[0])
		}
	}
	repo := old.UploadURL("main")
	run(old, "table", "create", demoTable)
	run(old, "backup", "--repo", repo, "--plaintext")
	run(next, "restore", repo, "--follow", "--id", "standby", "--plaintext")
	run(old, "put", demoTable, "last", "shipped")
	began := time.Now()
	run(old, "freeze")
	run(old, "backup", "--repo", repo, "--plaintext")
	run(next, "job", "promote", "standby", "--frozen")
	outage := time.Since(began).Seconds()
	if err != nil {
		return err
	}

	env.logf("\nReading every key back from the new cluster.")
	if value, err := next.Client.Get(ctx, demoTable, []byte("last")); err != nil || string(value) != "shipped" {
		return errors.Join(fmt.Errorf("the new cluster gives %q for the last write", value), err)
	}
	if err := old.Client.Put(ctx, demoTable, []byte("late"), nil); !errors.Is(err, client.ErrFrozen) {
		return errors.Join(errors.New("the old cluster did not refuse a write as frozen"), err)
	}
	run(next, "table", "drop", demoTable) // the read-back wants only the backup's tables
	if err != nil {
		return err
	}
	b := old.Backups[0]
	if err := next.ReadBack(ctx, b, ""); err != nil {
		return fmt.Errorf("the new cluster is wrong: %w", err)
	}
	return env.result(map[string]any{"verified": true, "tables": b.Tables, "keys": b.Keys, "outage_seconds": outage},
		"The switch stopped writes for %.1f s. All %s in %s, and the last write, read back exactly from the new cluster.",
		outage, counted(b.Keys, "key"), counted(b.Tables, "table"))
}
