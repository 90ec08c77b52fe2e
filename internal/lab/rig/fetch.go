package rig

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/longshore-db/longshore/backup"
)

// fetchBuffer is large enough that system calls cost little beside the bytes.
const fetchBuffer = 256 << 10

// Fetched is what [Fetch] did. Its time leaves out the reading of the manifest.
type Fetched struct {
	Files   int64   `json:"files"`
	Bytes   int64   `json:"bytes"`
	Seconds float64 `json:"seconds"`
}

// Fetch does the least that any restore must: it downloads a part of a backup's files, so many at a
// time, checks their SHA-256, and writes and syncs each. It works in a new folder in parent, and
// removes that at the end.
func Fetch(ctx context.Context, source backup.Source, part Part, parallel int, parent string) (done Fetched, err error) {
	files, err := listPart(ctx, source, part)
	if err != nil {
		return done, err
	}
	dir, err := os.MkdirTemp(parent, "longshore-fetch-")
	if err != nil {
		return done, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()

	queue := make(chan backup.File, len(files))
	for _, f := range files {
		queue <- f
		done.Files++
		done.Bytes += f.Size
	}
	close(queue)
	began := time.Now()
	group, ctx := errgroup.WithContext(ctx)
	for range parallel {
		group.Go(func() error {
			buffer := make([]byte, fetchBuffer)
			for f := range queue {
				if err := cmp.Or(fetchFile(ctx, source, f, dir, buffer), ctx.Err()); err != nil {
					return fmt.Errorf("%s: %w", f.Name, err)
				}
			}
			return nil
		})
	}
	err = group.Wait()
	done.Seconds = time.Since(began).Seconds()
	return done, err
}

func listPart(ctx context.Context, source backup.Source, part Part) (files []backup.File, err error) {
	b, err := backup.Open(ctx, source)
	if err != nil {
		return nil, err
	}
	tables, err := b.Tables(ctx, backup.Selection{})
	if err != nil {
		return nil, err
	}
	var position int64
	err = b.Files(ctx, tables, func(_ int, f backup.File) error {
		if part.Has(position, b.Summary.StoredBytes) {
			files = append(files, f)
		}
		position += f.Size
		return nil
	})
	return files, err
}

func fetchFile(ctx context.Context, source backup.Source, f backup.File, dir string, buffer []byte) error {
	body, err := source.Get(ctx, f.Name)
	if err != nil {
		return err
	}
	defer body.Close()
	out, err := os.CreateTemp(dir, "")
	if err != nil {
		return err
	}
	hash := sha256.New()
	_, err = io.CopyBuffer(io.MultiWriter(out, hash), body, buffer)
	if err == nil && [sha256.Size]byte(hash.Sum(nil)) != f.SHA256 {
		err = backup.ErrDamaged
	}
	return errors.Join(err, out.Sync(), out.Close())
}
