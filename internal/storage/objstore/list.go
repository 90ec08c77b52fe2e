package objstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/longshore-db/longshore/internal/base/parallel"
)

const (
	parallelDeletes = 32
	mostDenials     = 8 * parallelDeletes
)

var errListingStuck = errors.New("the store's listing is truncated, and gives no way to go on")

// Entry is one object of a listing.
type Entry struct {
	Name string
	Size int64
	// Cold says that the object's storage class is one from which it may have to be thawed before a read.
	Cold bool
	// ETag changes whenever the object's contents do. A directory gives none.
	ETag string
	// Written is when a bucket stored it, in Unix nanoseconds, or 0 if that is not known. Many stores give whole seconds.
	Written int64
	// Generation is Google's number of the version, or 0. Its ETags need not be the same in a listing and in a read.
	Generation int64
}

func unixNanos(t time.Time) int64 {
	if t.Unix() <= 0 {
		return 0
	}
	return t.UnixNano()
}

// A lister is a Store that can list a folder, as all that Open returns can.
type lister interface {
	// list returns one page of the objects under a folder, and the token of the next page or "".
	list(ctx context.Context, folder, token string) (page []Entry, next string, err error)
}

// List calls each for every object under a folder, in any order.
func (p RetryingStore) List(ctx context.Context, folder string, each func(Entry)) error {
	l, ok := p.store.(lister)
	if !ok {
		return fmt.Errorf("list %s: %w", folder, errors.ErrUnsupported)
	}
	if err := checkName(folder); err != nil {
		return err
	}
	return pages(ctx, func(ctx context.Context, token string) ([]Entry, string, error) { return l.list(ctx, folder, token) },
		func(e Entry) bool { each(e); return true })
}

// ListForeign is List for a bucket's folder that other programs write, or with "" for all of it. Its names may be ones that
// no other call accepts, such as a//b. It leaves out only the empty objects, with a slash at the end, that stand for folders.
func (p RetryingStore) ListForeign(ctx context.Context, folder string, each func(Entry)) error {
	s, ok := p.store.(*cloudStore)
	if !ok {
		return fmt.Errorf("list %s: %w", folder, errors.ErrUnsupported)
	}
	return pages(ctx, func(ctx context.Context, token string) ([]Entry, string, error) {
		return s.listAny(ctx, strings.TrimPrefix(folder+"/", "/"), "", token)
	}, func(e Entry) bool {
		if e.Size > 0 || e.Name != "" && !strings.HasSuffix(e.Name, "/") {
			each(e)
		}
		return true
	})
}

// A pageFunc returns the page of a listing that a token names, and the next one's token or "".
type pageFunc func(ctx context.Context, token string) ([]Entry, string, error)

// pages calls each for the entries of one page after another, until it returns false.
func pages(ctx context.Context, list pageFunc, each func(Entry) bool) error {
	for token := ""; ; {
		var page []Entry
		var next string
		err := retry(ctx, func(w *watchdog) (err error) {
			page, next, err = list(w.watchingAnswers(), token)
			return err
		})
		if err != nil {
			return err
		}
		for _, e := range page {
			if !each(e) {
				return nil
			}
		}
		if token = next; token == "" {
			return nil
		}
	}
}

// Sweep deletes the objects under a folder that keep does not want. In a directory
// it also removes half-written files, and the directories that it leaves empty.
func (p RetryingStore) Sweep(ctx context.Context, folder string, keep func(name string) bool) error {
	var unwanted []string
	err := p.List(ctx, folder, func(e Entry) {
		if !keep(e.Name) {
			unwanted = append(unwanted, e.Name)
		}
	})
	if err == nil {
		err = p.DeleteAll(ctx, unwanted)
	}
	if d, ok := p.store.(dirStore); ok && err == nil {
		return d.prune(ctx, folder, keep)
	}
	return err
}

// DeleteAll removes objects, several at once and in order, and begins no more after a failure.
// A denial may be for one object's sake, so it goes on until mostDenials have come in a row.
func (p RetryingStore) DeleteAll(ctx context.Context, names []string) error {
	var denied atomic.Pointer[error]
	var denials atomic.Int64
	deletes, live := parallel.WithContext(ctx)
	deletes.SetLimit(parallelDeletes)
	for i := 0; i < len(names) && live.Err() == nil; i++ {
		deletes.Go(func() error {
			err := p.Delete(ctx, names[i])
			if err == nil {
				denials.Store(0)
			} else if errors.Is(err, ErrDenied) && denials.Add(1) < mostDenials {
				denied.CompareAndSwap(nil, &err)
				return nil
			}
			return err
		})
	}
	if err := cmp.Or(deletes.Wait(), ctx.Err()); err != nil || denied.Load() == nil {
		return err
	}
	return *denied.Load()
}

// list returns the whole folder as one page, so it may rightly take longer than a stall.
func (d dirStore) list(ctx context.Context, folder, _ string) ([]Entry, string, error) {
	page, err := detach(unwatched(ctx), d, func() ([]Entry, error) { return d.walk(folder, nil) }, nil)
	return page, "", err
}

func (d dirStore) walk(dir string, wanted func(name string) bool) (page []Entry, _ error) {
	err := d.within(false, func(root folder) error {
		return root.walk(dir, wanted, func(e Entry, isDir bool) {
			if !isDir {
				page = append(page, e)
			}
		})
	})
	if err == nil { // a directory that was deleted meanwhile has looked empty
		err = d.within(false, func(folder) error { return nil })
	}
	return page, fileError("list", filepath.Join(d.root, dir), unlessMissing(err))
}

// prune removes the empty directories that keep does not want, from a folder down.
func (d dirStore) prune(ctx context.Context, top string, keep func(name string) bool) error {
	dirs, err := detach(ctx, d, func() (dirs []string, _ error) {
		_ = d.within(false, func(root folder) error { // an empty directory that stays does no harm
			return root.walk(top, nil, func(e Entry, isDir bool) {
				if isDir {
					dirs = append(dirs, e.Name)
				}
			})
		})
		return dirs, nil
	}, nil)
	if err != nil {
		return err
	}
	dirs = slices.DeleteFunc(dirs, func(dir string) bool { return keep(dir) || dir == d.existing })
	return d.removeEmpty(ctx, dirs)
}

// removeEmpty removes those of the directories that are empty, from the last to the first.
func (d dirStore) removeEmpty(ctx context.Context, dirs []string) error {
	return d.change(ctx, func(context.Context) error {
		return unlessMissing(d.within(false, func(root folder) error {
			for _, dir := range slices.Backward(dirs) {
				_ = root.unlink(dir, unix.AT_REMOVEDIR) // which refuses ".", and a link to a directory
			}
			return nil
		}))
	})
}
