package objstore

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/longshore-db/longshore/internal/base/mounts"
)

// A share that is unmounted leaves a path that leads nowhere, or to an empty folder on another disk. So every call of a
// directory store opens the directory, proves that it is the right one, and then works only through that descriptor.
//
// A command proves it by the identity of a folder that it keeps open: see [RetryingStore.HoldShare]. A job outlasts
// processes and mounts, so it proves it by something that the directory holds: see [Options.Existing].

// folderGone is the ErrNoBucket of a directory. It says nothing about any object, so it does not match fs.ErrNotExist.
type folderGone string

func (f folderGone) Error() string {
	return "the backup's folder " + string(f) + " is not there: mount its share, at the same path for every process, or if it was deleted, cancel the job that uses it"
}
func (folderGone) Is(target error) bool { return target == ErrNoBucket }

// FolderGone reports whether err is about a directory that has gone. Unlike a bucket, it may come back with its objects.
func FolderGone(err error) bool { return errors.As(err, new(folderGone)) }

// within calls use with the store's directory. If that has never been seen, it makes it if create is set,
// and otherwise fails with fs.ErrNotExist.
func (d dirStore) within(create bool, use func(folder) error) error {
	seen := d.seen.Load() // before the look, since a put may make the directory just after it
	from, rest := anywhere, d.root
	if d.held != nil {
		var err error
		if from, err = d.held.enter(); err != nil {
			return err
		}
		defer from.close()
		rest = filepath.Join(".", strings.TrimPrefix(d.root, d.held.path))
	}
	if create && !seen {
		if err := from.makeDirs(rest); err != nil {
			return err
		}
	}
	root, err := from.enter(rest)
	if errors.Is(err, fs.ErrNotExist) && seen {
		return folderGone(d.root)
	} else if err != nil {
		return err
	}
	defer root.close()
	if d.seen.Store(true); d.existing != "" {
		if _, err := root.stat(d.existing, 0); errors.Is(err, fs.ErrNotExist) {
			return folderGone(d.root + " with its " + d.existing)
		} else if err != nil {
			return err
		}
	}
	return use(root)
}

// heldFolder is the deepest folder of a store's path that existed when a command began. While it is open, its share is
// busy, so neither an ordinary unmount nor an automounter takes that away, and its identity cannot change or be reused.
type heldFolder struct {
	path string
	open folder
	info unix.Stat_t
}

// HoldShare returns p with a check, in every call, that a directory is still on the file system that it is on now, and not
// under a bare mount point. It makes nothing. The caller calls release when done.
func (p RetryingStore) HoldShare(ctx context.Context) (_ RetryingStore, release func(), err error) {
	d, ok := p.store.(dirStore)
	if !ok {
		return p, func() {}, nil
	}
	root := d.root
	err = retry(ctx, func(w *watchdog) (err error) {
		d.held, err = detach(w.ctx, d, func() (*heldFolder, error) { return holdFolder(mounts.Deepest(root)) }, (*heldFolder).release)
		return fileError("open", root, err)
	})
	return RetryingStore{d, p.uploads}, d.held.release, err
}

func holdFolder(path string) (*heldFolder, error) {
	f, err := anywhere.enter(path)
	if err != nil {
		return nil, err
	}
	info, err := f.stat(".", 0)
	if err != nil {
		f.close()
		return nil, err
	}
	return &heldFolder{path, f, info}, nil
}

// release does not wait, since closing can hang on a dead mount.
func (h *heldFolder) release() {
	if h != nil {
		go h.open.close()
	}
}

// enter opens the folder's path anew. It fails if that now leads to another folder, or to none.
func (h *heldFolder) enter() (folder, error) {
	now, err := holdFolder(h.path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, folderGone(h.path)
	} else if err != nil {
		return 0, err
	}
	if now.info.Dev != h.info.Dev || now.info.Ino != h.info.Ino {
		now.open.close()
		return 0, folderGone(h.path)
	}
	return now.open, nil
}

// CheckShare is for a command that is about to write a backup. It refuses a directory whose share may be unmounted: see [mounts.CheckMounted].
func (p RetryingStore) CheckShare(ctx context.Context, inEmptyFolder bool) error {
	d, ok := p.store.(dirStore)
	if !ok {
		return nil
	}
	return retry(ctx, func(w *watchdog) error {
		_, err := detach(w.ctx, d, func() (struct{}, error) { return struct{}{}, mounts.CheckMounted(d.root, inEmptyFolder) }, nil)
		return fileError("write", d.root, err)
	})
}

// OnRootFileSystem reports whether the store is a directory, held by [RetryingStore.HoldShare], on the file system of /.
func (p RetryingStore) OnRootFileSystem() bool {
	var root unix.Stat_t
	d, ok := p.store.(dirStore)
	return ok && d.held != nil && unix.Stat("/", &root) == nil && root.Dev == d.held.info.Dev
}
