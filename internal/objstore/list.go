package objstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"golang.org/x/sync/errgroup"
)

const parallelDeletes = 32

// Entry is one object of a listing.
type Entry struct {
	Name string
	Size int64
}

// A lister is a Store that can list a folder, as all that Open returns can.
type lister interface {
	// list returns one page of the objects under a folder, and the token of the next page or "".
	list(ctx context.Context, folder, token string) (page []Entry, next string, err error)
}

// List calls each for every object under a folder, in any order.
func (p PatientStore) List(ctx context.Context, folder string, each func(Entry)) error {
	l, ok := p.store.(lister)
	if !ok {
		return fmt.Errorf("list %s: %w", folder, errors.ErrUnsupported)
	}
	if err := checkName(folder); err != nil {
		return err
	}
	for token := ""; ; {
		var page []Entry
		var next string
		err := retry(ctx, func(w *watchdog) (err error) {
			page, next, err = l.list(w.ctx, folder, token)
			return err
		})
		if err != nil {
			return err
		}
		for _, e := range page {
			each(e)
		}
		if token = next; token == "" {
			return nil
		}
	}
}

// Sweep deletes the objects under a folder that keep does not want. In a directory
// it also removes half-written files, and the directories that it leaves empty.
func (p PatientStore) Sweep(ctx context.Context, folder string, keep func(name string) bool) error {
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
		d.prune(folder, keep)
	}
	return err
}

// DeleteAll removes objects, several at once and in order, and stops at the first failure.
func (p PatientStore) DeleteAll(ctx context.Context, names []string) error {
	deletes, live := errgroup.WithContext(ctx)
	deletes.SetLimit(parallelDeletes)
	for i := 0; i < len(names) && live.Err() == nil; i++ {
		deletes.Go(func() error { return p.Delete(live, names[i]) })
	}
	return cmp.Or(deletes.Wait(), ctx.Err())
}

func (s *s3Store) list(ctx context.Context, folder, token string) (page []Entry, next string, err error) {
	prefix := s.key(folder) + "/"
	request := &s3.ListObjectsV2Input{Bucket: &s.at.bucket, Prefix: &prefix}
	if token != "" {
		request.ContinuationToken = &token
	}
	reply, err := s.client.ListObjectsV2(ctx, request)
	if err != nil {
		return nil, "", s.fail("list", folder, sdkRefusal(err))
	}
	for _, o := range reply.Contents {
		// Some stores list their own folders, with a slash at the end.
		if rest, ok := strings.CutPrefix(aws.ToString(o.Key), prefix); ok && fs.ValidPath(rest) {
			page = append(page, Entry{folder + "/" + rest, aws.ToInt64(o.Size)})
		}
	}
	if aws.ToBool(reply.IsTruncated) {
		next = aws.ToString(reply.NextContinuationToken)
	}
	return page, next, nil
}

func (d dirStore) list(_ context.Context, folder, _ string) (page []Entry, _ string, err error) {
	err = fs.WalkDir(os.DirFS(string(d)), folder, func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			var info fs.FileInfo
			if info, err = entry.Info(); err == nil {
				page = append(page, Entry{name, info.Size()})
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
	if err != nil {
		return nil, "", fileError("list", filepath.Join(string(d), folder), err)
	}
	return page, "", nil
}

// prune removes the empty directories that keep does not want, from a folder's parent down.
func (d dirStore) prune(folder string, keep func(name string) bool) {
	dirs := []string{filepath.Dir(folder)}
	_ = fs.WalkDir(os.DirFS(string(d)), folder, func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && !keep(name) {
			dirs = append(dirs, name)
		}
		return nil
	})
	for _, dir := range slices.Backward(dirs) {
		if dir != "." {
			_ = os.Remove(filepath.Join(string(d), dir)) // fails if it is not empty
		}
	}
}
