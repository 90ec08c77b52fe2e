package rig

import (
	"context"
	"fmt"
	"path/filepath"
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

// AddNode starts one more node, in a rig without links or volumes, and waits until it has joined.
// Nothing else may use Cluster meanwhile.
func (r *Rig) AddNode(ctx context.Context) error {
	r.config.Nodes++
	return r.startNodes(ctx, r.config.Nodes-1)
}
