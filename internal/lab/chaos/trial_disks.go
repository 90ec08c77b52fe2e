package chaos

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/longshore-db/longshore/internal/lab/chaos/history"
	"github.com/longshore-db/longshore/internal/lab/chaos/workload"
	"github.com/longshore-db/longshore/internal/lab/powercut"
	"github.com/longshore-db/longshore/internal/local"
	"github.com/longshore-db/longshore/internal/parallel"
)

// These are the trials of disks that are small, frozen or rotting.

const (
	smallDisk = 512 << 20
	// Other data fills the small disks to these percentages at first. One has no room for its share of the restores.
	usualFill, tightFill = 50, 82
	// A restore must keep every disk under restoreFill. It starts with one disk just under where restores stop.
	restoreFill, brimFill = 90, 84

	frozenTime = 12 * time.Second

	rotBytes = 16 << 10
	// quietTime is how long after the last write a node may still read a shard in order to measure it.
	quietTime = 12 * time.Second
	// rotTime covers the background check's rest of a minute, its next pass and the repair.
	rotTime = 2 * time.Minute
)

// fillDisk puts a node on a small disk, with as much other data as makes that a percentage full.
func (n *nemesis) fillDisk(name string, percent int64) error {
	dir := n.DataDir(name)
	n.record.Addf(history.Note, "the disk of %s is %d%% full", name, percent)
	return powercut.FillTo(dir, smallDisk, smallDisk*percent/100)
}

func (n *nemesis) shrinkDisks(_ context.Context, random *rand.Rand, _ *workload.Workload) error {
	nodes := n.running(local.Node)
	tight := nodes[random.IntN(len(nodes))]
	return each(nodes, func(name string) error {
		if name == tight {
			return n.fillDisk(name, tightFill)
		}
		return n.fillDisk(name, usualFill)
	})
}

// restoreOnSmallDisks checks that a restore leaves a nearly full disk its reserve. Then other data fills
// that disk to the last byte, and its node must still start, and every table serve.
func (n *nemesis) restoreOnSmallDisks(ctx context.Context, random *rand.Rand, w *workload.Workload) error {
	w.StopClients() // what they write may take a disk further
	nodes := n.running(local.Node)
	tight := nodes[random.IntN(len(nodes))]
	if err := each(nodes, func(name string) error { return n.fillDisk(name, usualFill) }); err != nil {
		return err
	}
	if err := errors.Join(w.Settle(ctx), n.fillDisk(tight, brimFill)); err != nil {
		return err
	}
	n.mostFill.Store(restoreFill)
	if err := w.RestoreLate(ctx); err != nil {
		return err
	}
	n.mostFill.Store(noFillLimit)
	n.record.Addf(history.Fault, "restart %s on a full disk", tight)
	n.hold([]string{tight})
	err := n.crash([]string{tight}, func(string) error { return n.fillDisk(tight, 100) }, nil)
	n.release([]string{tight})
	if err := errors.Join(err, w.Serve(ctx)); err != nil {
		return err
	}
	return each(nodes, func(name string) error { return powercut.SetSize(n.DataDir(name), 0, 0) })
}

// restoreBesideFrozenDisk checks that tables serve and a job ends while one node's disk does not answer.
func (n *nemesis) restoreBesideFrozenDisk(ctx context.Context, random *rand.Rand, w *workload.Workload) error {
	if err := w.Settle(ctx); err != nil {
		return err
	}
	nodes := n.running(local.Node)
	name, thaw := nodes[random.IntN(len(nodes))], time.Now().Add(frozenTime)
	n.record.Addf(history.Fault, "freeze the disk of %s until a restore has ended", name)
	if err := powercut.Freeze(n.DataDir(name)); err != nil {
		return err
	}
	err := w.RestoreLate(ctx)
	parallel.Sleep(ctx, time.Until(thaw))
	return errors.Join(err, powercut.Thaw(n.DataDir(name)), w.Serve(ctx))
}

// rotUnreadFile damages a restored file under a running node while no client reads, and waits until the
// cluster has replaced it by itself.
func (n *nemesis) rotUnreadFile(ctx context.Context, _ *rand.Rand, w *workload.Workload) error {
	w.StopClients()
	if err := errors.Join(w.RestoreLate(ctx), w.Settle(ctx)); err != nil {
		return err
	}
	parallel.Sleep(ctx, quietTime)
	name := n.running(local.Node)[n.victim%zones]
	path, size := newestPack(n.DataDir(name))
	n.excuse(corrupt, []string{name})
	n.record.Addf(history.Fault, "rot in %s", path)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return fmt.Errorf("the lab could not damage a file of %s: %w", name, err)
	}
	_, err = file.WriteAt(make([]byte, rotBytes), size/4)
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, rotTime)
	defer cancel()
	return workload.Retry(ctx, func() error {
		if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return fmt.Errorf("P10: %s still holds the damaged file %s after %v", name, filepath.Base(path), rotTime)
	})
}

// newestPack returns the last file of restored data that a node wrote, of those large enough to rot.
func newestPack(dir string) (path string, size int64) {
	var newest time.Time
	packs, _ := filepath.Glob(filepath.Join(dir, "packs", "*.pack"))
	for _, pack := range packs {
		if info, err := os.Stat(pack); err == nil && info.Size() > 8*rotBytes && info.ModTime().After(newest) {
			path, size, newest = pack, info.Size(), info.ModTime()
		}
	}
	return path, size
}
