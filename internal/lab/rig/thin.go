package rig

import (
	"context"
	"fmt"
	"path/filepath"

	"github.com/longshore-db/longshore/internal/lab/links"
	"github.com/longshore-db/longshore/internal/lab/thin"
)

const (
	thinDir       = "thin" // holds the thin disks' real files
	thinStoreSize = 1 << 50
)

// mountThin mounts a thin disk, in a process of its own, if the configuration asks for them.
func (r *Rig) mountThin(at string, size int64, flags ...string) error {
	if r.config.ThinDisks == 0 {
		return nil
	}
	dir := filepath.Join(r.Dir, thinDir, filepath.Base(at))
	started, err := r.startHelper(append([]string{"disk", "--attached", "--dir", dir, "--at", at, "--size", fmt.Sprint(size, "B")}, flags...)...)
	if err != nil {
		return err
	}
	return started()
}

func (r *Rig) mountNodeDisk(at string) error {
	if !r.config.Metered {
		return r.mountThin(at, r.config.ThinDisks)
	}
	path := filepath.Join(r.Dir, filepath.Base(at)+"."+meterFile)
	meter, err := links.Share[thin.Meter](path)
	if err != nil {
		return err
	}
	r.Disks = append(r.Disks, meter)
	return r.mountThin(at, r.config.ThinDisks, "--meter", path)
}

// CapDisks caps each metered disk, in bytes and operations a second. Zero lifts a cap.
func (r *Rig) CapDisks(rate, operations int64) {
	for _, disk := range r.Disks {
		disk.Bytes.SetRate(rate)
		disk.Operations.SetRate(operations)
	}
}

// AddNode starts one more node, in a rig without links or volumes, and waits until it has joined.
// Nothing else may use Cluster meanwhile.
func (r *Rig) AddNode(ctx context.Context) error {
	r.config.Nodes++
	return r.startNodes(ctx, r.config.Nodes-1)
}
