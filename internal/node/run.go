package node

import (
	"context"
	"fmt"

	"github.com/longshore-db/longshore/internal/process"
	"github.com/longshore-db/longshore/internal/replication"
)

// Run serves as a node until ctx ends, and closes cfg.Listener. It outlasts a
// full disk, and starts again with an empty one if its log database is corrupt.
func Run(ctx context.Context, cfg process.Config) error { return process.Run(ctx, cfg, serve) }

func serve(ctx context.Context, cfg process.Config) error {
	n, err := open(context.WithoutCancel(ctx), cfg)
	if err != nil {
		return err
	}
	defer n.close()
	defer cfg.Health.Attach(n.readiness())()
	stopped := make(chan error, 1)
	n.tasks.Go(func() { stopped <- n.server.Serve(cfg.Listener) })
	n.tasks.Go(func() { n.engine.Watch(n.ctx) })
	n.tasks.Go(n.awaitRepair)
	n.tasks.Go(func() { n.host.LimitLogs(n.ctx, n.engine.LogVolumeSize) })
	n.tasks.Go(func() { cfg.StepAsideOnceExpired(n.ctx, n.host.StepAside) })
	select {
	case <-ctx.Done():
		cfg.BeforeStop(n.host.StepAside, n.server.Drain)
		return nil
	case <-n.engine.Broken():
		return process.ErrLogCorrupt
	case <-n.host.Superseded():
		return fmt.Errorf("%w: %w", process.ErrDismissed, replication.ErrSuperseded)
	case <-n.host.NeedsRestart():
		return fmt.Errorf("%w: %w", process.ErrRestart, replication.ErrStaleList)
	case <-n.versions.Stopped():
		return n.versions.Err()
	case why := <-n.dismissals:
		return fmt.Errorf("%w: %w", process.ErrDismissed, why)
	case batch := <-n.joining:
		return n.joinLineage(batch)
	case err := <-stopped:
		return err
	}
}
