package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/lab/chaos/history"
	"github.com/longshore-db/longshore/internal/lab/chaos/workload"
	"github.com/longshore-db/longshore/internal/process/local"
)

const (
	// changeWait is the longest that an outage waits for a move or a merge to begin.
	changeWait = 8 * time.Second
	layoutPoll = 20 * time.Millisecond
)

// loseZones takes a zone away as replicas move to an added node, as they move off a drained one, and as
// shards merge. Every table must serve in each outage, and no shard may ever have two replicas in one zone.
func (n *nemesis) loseZones(ctx context.Context, random *rand.Rand, w *workload.Workload) error {
	// With fewer than 14 shards on seven nodes, the bound on a node's replicas can force two replicas of a
	// shard into one zone. One more restore keeps the count well above that, so the check needs no exception.
	if err := errors.Join(w.RestoreLate(ctx), w.Settle(ctx)); err != nil {
		return err
	}
	watching, stop := context.WithCancel(ctx)
	var watcher errgroup.Group
	watcher.Go(func() error { return watchZones(watching, w) })
	spare := n.Nodes()[n.nodes]
	changes := []struct {
		note  string // that a shard shows during the change
		zone  string // that the change makes the most dangerous to lose
		start func(context.Context) error
	}{
		{"copying", spare.Zone, func(ctx context.Context) error { return n.add(ctx, w) }},
		{"copying", spare.Zone, func(ctx context.Context) error { return n.retire(ctx, n.Nodes()[0].Name) }},
		{"merging", fmt.Sprint("zone-", random.IntN(zones)+1), func(context.Context) error { return nil }},
	}
	var err error
	for _, c := range changes {
		changing, cancel := context.WithTimeout(ctx, upTime)
		var change errgroup.Group
		change.Go(func() error { return c.start(changing) })
		awaitNote(ctx, w, c.note)
		parallel.Sleep(ctx, upTo(random, 200*time.Millisecond))
		err = errors.Join(n.loseZone(ctx, c.zone, w), change.Wait(), w.Settle(ctx))
		if cancel(); err != nil {
			break
		}
	}
	stop()
	return errors.Join(err, watcher.Wait())
}

// loseZone stops all of a zone's processes until every table has served without them.
func (n *nemesis) loseZone(ctx context.Context, zone string, w *workload.Workload) error {
	targets := n.hold(n.matching(func(p local.Process) bool { return p.Zone == zone }))
	defer n.release(targets)
	n.record.Addf(history.Fault, "pause %v (%s) until every table has served", targets, zone)
	return errors.Join(each(targets, n.Pause), w.Serve(ctx), each(targets, n.Resume))
}

// awaitNote returns when some shard's note holds the word, or after changeWait.
func awaitNote(ctx context.Context, w *workload.Workload, word string) {
	ctx, cancel := context.WithTimeout(ctx, changeWait)
	defer cancel()
	for parallel.Sleep(ctx, layoutPoll) {
		e, err := w.Layout(ctx)
		if err == nil && slices.ContainsFunc(e.Shape.Shards, func(s *api.Shard) bool { return strings.Contains(s.Note, word) }) {
			return
		}
	}
}

// watchZones returns the first needless doubling up in a zone that it sees before ctx ends.
func watchZones(ctx context.Context, w *workload.Workload) error {
	for parallel.Sleep(ctx, 5*layoutPoll) {
		if e, err := w.Layout(ctx); err == nil {
			if err := e.Shape.CheckZones(); err != nil {
				return fmt.Errorf("at %v: %w", e.Call, err)
			}
		}
	}
	return nil
}
