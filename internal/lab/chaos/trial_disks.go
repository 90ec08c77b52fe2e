package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/lab/chaos/history"
	"github.com/longshore-db/longshore/internal/lab/chaos/workload"
	"github.com/longshore-db/longshore/internal/lab/powercut"
	"github.com/longshore-db/longshore/internal/process/local"
	"github.com/longshore-db/longshore/internal/storage/engine"
)

// These are the trials of disks that are small or rotting.

const (
	smallDisk = 512 << 20
	// Other data fills the small disks to these percentages at first. One has no room for its share of the restores.
	usualFill, tightFill = 50, 82
	// A restore must keep every disk under restoreFill. It starts with one disk just under where restores stop.
	restoreFill, brimFill = 90, 84

	rejoinTime = 30 * time.Second

	rotBytes = 16 << 10
	// quietTime is how long after the last write a node may still read a shard in order to measure it.
	quietTime = 12 * time.Second
	// rotTime covers the background check's rest of a minute, its next pass and the repair.
	rotTime = 2 * time.Minute
)

var errNoRestoredFile = errors.New("it uses no large restored file")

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
	starting, cancel := context.WithTimeout(ctx, rejoinTime)
	defer cancel()
	if err := errors.Join(err, w.Serve(ctx), n.awaitAllLive(starting)); err != nil {
		return err
	}
	return each(nodes, func(name string) error { return powercut.SetSize(n.DataDir(name), 0, 0) })
}

// rotUnreadFile damages a restored file under a running node while no client reads, and waits until the
// cluster has replaced it by itself.
func (n *nemesis) rotUnreadFile(ctx context.Context, _ *rand.Rand, w *workload.Workload) error {
	w.StopClients()
	if err := errors.Join(w.RestoreLate(ctx), w.Settle(ctx)); err != nil {
		return err
	}
	parallel.Sleep(ctx, quietTime)
	var name, path string
	err := errNoRestoredFile
	// Compactions may have rewritten all of a node's restored files. Then the other node of its zone is taken.
	for i, nodes := n.victim%zones, n.running(local.Node); i < uint64(len(nodes)) && errors.Is(err, errNoRestoredFile); i += zones {
		name = nodes[i]
		if err := n.Pause(name); err != nil { // so that the chosen file is still in use when it is damaged
			return err
		}
		if path, err = rotNewestRestoredFile(n.DataDir(name)); err == nil {
			n.excuse(corrupt, []string{name})
		}
		if err := n.Resume(name); err != nil {
			return err
		}
	}
	if err != nil {
		return fmt.Errorf("the lab could not damage a file of %s: %w", name, err)
	}
	n.record.Addf(history.Fault, "rot in %s", path)
	ctx, cancel := context.WithTimeout(ctx, rotTime)
	defer cancel()
	return workload.Retry(ctx, func() error {
		if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return fmt.Errorf("P10: %s still holds the damaged file %s after %v", name, filepath.Base(path), rotTime)
	})
}

func rotNewestRestoredFile(dir string) (pack string, _ error) {
	pack, offset, size, err := newestRestoredFile(dir)
	if err != nil {
		return "", err
	}
	file, err := os.OpenFile(pack, os.O_WRONLY, 0)
	if err != nil {
		return "", err
	}
	_, err = file.WriteAt(make([]byte, rotBytes), offset+size/4)
	return pack, errors.Join(err, file.Close())
}

// newestRestoredFile finds the last restored file that a node attached, of those that it still uses and
// that are large enough to rot. A pack also holds files that compactions have replaced, and nothing
// reads those, so this opens a copy of the node's disk and asks the engine.
func newestRestoredFile(dir string) (pack string, offset, size int64, err error) {
	image := dir + ".inspected"
	defer os.RemoveAll(image)
	if err := os.CopyFS(image, os.DirFS(dir)); err != nil {
		return "", 0, 0, err
	}
	e, err := engine.Open(engine.Config{FS: vfs.Default, Dir: image, Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		return "", 0, 0, err
	}
	defer e.Close()
	files, err := e.StoredFiles()
	for _, file := range slices.Backward(files) {
		if pack, offset, size := file.InPack(); size > 8*rotBytes {
			return filepath.Join(dir, pack), offset, size, nil
		}
	}
	return "", 0, 0, cmp.Or(err, errNoRestoredFile)
}
