package objstore

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// heldFolder is the deepest folder of a store's path that existed before any write. While it is open, its share is
// busy, so neither an ordinary unmount nor an automounter takes that away, and its identity cannot change or be reused.
type heldFolder struct {
	*os.File
	info fs.FileInfo
}

// HoldShare is for a caller whose first write comes late. It returns p with a check that a directory is then still on
// the file system that it is on now, and not under a bare mount point. It makes nothing. The caller calls release when done.
func (p RetryingStore) HoldShare(ctx context.Context) (_ RetryingStore, release func(), err error) {
	d, ok := p.store.(dirStore)
	if !ok {
		return p, func() {}, nil
	}
	root := d.root
	err = retry(ctx, func(w *watchdog) (err error) {
		d.held, err = detach(w.ctx, d, func() (*heldFolder, error) { return holdFolder(root), nil }, (*heldFolder).release)
		return err
	})
	return RetryingStore{d, p.uploads}, d.held.release, err
}

// holdFolder returns nil if the folder cannot be opened, as when it may be written but not listed.
func holdFolder(path string) *heldFolder {
	f, err := os.OpenFile(path, os.O_RDONLY|syscall.O_DIRECTORY, 0)
	if parent := filepath.Dir(path); errors.Is(err, fs.ErrNotExist) && parent != path {
		return holdFolder(parent)
	} else if err != nil {
		return nil
	}
	h := &heldFolder{File: f}
	if h.info, err = f.Stat(); err != nil {
		h.release()
		return nil
	}
	return h
}

// release does not wait, since closing can hang on a dead mount.
func (h *heldFolder) release() {
	if h != nil {
		go func() { _ = h.Close() }()
	}
}

// check fails if the folder's path now leads to another, or to none.
func (h *heldFolder) check() error {
	if h == nil {
		return nil
	}
	info, err := os.Stat(h.Name())
	if errors.Is(err, fs.ErrNotExist) || err == nil && !os.SameFile(info, h.info) {
		return folderGone(h.Name())
	}
	return err
}
