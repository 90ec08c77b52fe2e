package chaos

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/lab/chaos/history"
	"github.com/longshore-db/longshore/internal/lab/chaos/workload"
	"github.com/longshore-db/longshore/internal/process/local"
)

// These are the trials of a cluster's upkeep: backups, replaced machines and freed space.

const (
	// replaceTime covers the two minutes for which an absent node is waited for, and the copies.
	replaceTime = 4 * time.Minute
	// spaceTime covers a node's rest of up to a minute between passes over its files.
	spaceTime = 3 * time.Minute
)

func (n *nemesis) addPoints(ctx context.Context, random *rand.Rand, w *workload.Workload) error {
	return w.AddPoints(ctx, random, n.allRebooted)
}

// replaceInTurn replaces a coordinator, and then empties a disk in each zone, each once the last is repaired.
// Last, a node dies while no job runs, and its replicas must be replaced with no operator step.
func (n *nemesis) replaceInTurn(ctx context.Context, random *rand.Rand, w *workload.Workload) error {
	nodes := n.running(local.Node)
	coordinator := n.running(local.Coordinator)[random.IntN(coordinators)]
	for _, name := range append([]string{coordinator}, nodes[random.IntN(zones):][:zones]...) {
		if err := n.awaitRepaired(ctx, w); err != nil {
			return err
		}
		var meanwhile func() error
		if name == coordinator {
			meanwhile = func() error { return n.giveUp(ctx, name) }
		}
		n.record.Addf(history.Fault, "replace the disk of %s", name)
		held := n.hold([]string{name})
		n.excuse(wipe, held)
		err := n.crash(held, wipeDisk, meanwhile)
		n.release(held)
		if err := errors.Join(err, w.ServeAfterRestarts(ctx)); err != nil {
			return err
		}
	}
	if err := n.awaitRepaired(ctx, w); err != nil {
		return err
	}
	w.StopClients() // minutes of their requests would be too many to check
	return n.awaitReplacement(ctx, nodes[random.IntN(len(nodes))], w)
}

// awaitRepaired returns once every process is live, and every replica holds its data.
func (n *nemesis) awaitRepaired(ctx context.Context, w *workload.Workload) error {
	return errors.Join(w.AwaitVerified(ctx), w.Settle(ctx), n.awaitAllLive(ctx))
}

func (n *nemesis) awaitReplacement(ctx context.Context, name string, w *workload.Workload) error {
	ctx, cancel := context.WithTimeout(ctx, replaceTime)
	defer cancel()
	n.holdForGood(ctx, name)
	n.record.Addf(history.Fault, "lose %s for good", name)
	err := errors.Join(n.Kill(name), w.Serve(ctx), workload.Retry(ctx, func() error {
		e, err := w.Layout(ctx)
		if slices.ContainsFunc(e.Shape.Shards, func(s *api.Shard) bool { return slices.Contains(s.Replicas, name) }) {
			return fmt.Errorf("%s still has replicas, %v after it died", name, replaceTime)
		}
		return err
	}))
	if err != nil {
		return err
	}
	// The listing shows where replicas are going. The last checks need them there, and count every node that is not gone as live.
	return errors.Join(w.AwaitVerified(ctx), n.giveUp(ctx, name))
}

// awaitSpace drops every table, and waits until no node keeps a restored file.
func (n *nemesis) awaitSpace(ctx context.Context, w *workload.Workload) error {
	ctx, cancel := context.WithTimeout(ctx, spaceTime)
	defer cancel()
	freed := func() error { return n.inData(n.running(local.Node), checkNoPacks) }
	if freed() == nil {
		return errors.New("the lab finds no restored file, even before the tables are dropped")
	}
	if err := w.DropAll(ctx); err != nil {
		return err
	}
	return workload.Retry(ctx, freed)
}

func checkNoPacks(dir string) error {
	return filepath.WalkDir(filepath.Join(dir, "packs"), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && !strings.HasPrefix(entry.Name(), ".") { // a hidden file names the disk
			return fmt.Errorf("%s is left, %v after every table was dropped", path, spaceTime)
		}
		return err
	})
}
