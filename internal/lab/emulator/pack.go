package emulator

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"sync"
	"time"

	"github.com/longshore-db/longshore/backup"
)

// indexSuffix names the file beside a pack that says where its objects are.
const indexSuffix = ".index"

type extent struct{ Offset, Size int64 }

// PackWriter puts objects into one file, so that a million of them need two inodes.
// It is safe for concurrent use.
type PackWriter struct {
	file *os.File

	mu    sync.Mutex
	end   int64
	index map[string]extent
}

// CreatePack starts a pack at path.
func CreatePack(path string) (*PackWriter, error) {
	f, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	return &PackWriter{file: f, index: map[string]extent{}}, nil
}

// Bucket returns one of the pack's buckets, as a place to write a backup.
func (w *PackWriter) Bucket(name string) backup.Store { return packBucket{w, name + "/"} }

type packBucket struct {
	w      *PackWriter
	prefix string
}

func (b packBucket) Put(_ context.Context, key string, body io.ReadSeeker) error {
	return b.w.put(b.prefix+key, body, false)
}

func (b packBucket) PutNew(_ context.Context, key string, body io.ReadSeeker) error {
	return b.w.put(b.prefix+key, body, true)
}

func (b packBucket) Get(_ context.Context, key string) (io.ReadCloser, error) {
	b.w.mu.Lock()
	defer b.w.mu.Unlock()
	at, ok := b.w.index[b.prefix+key]
	if !ok {
		return nil, fmt.Errorf("%s: %w", key, fs.ErrNotExist)
	}
	return io.NopCloser(io.NewSectionReader(b.w.file, at.Offset, at.Size)), nil
}

func (w *PackWriter) put(key string, body io.ReadSeeker, onlyNew bool) error {
	size, err := body.Seek(0, io.SeekEnd)
	_, rewindErr := body.Seek(0, io.SeekStart)
	if err := errors.Join(err, rewindErr); err != nil {
		return err
	}
	offset, err := w.claim(key, size, onlyNew)
	if err == nil {
		_, err = io.Copy(io.NewOffsetWriter(w.file, offset), body)
	}
	return err
}

func (w *PackWriter) claim(key string, size int64, onlyNew bool) (offset int64, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if _, taken := w.index[key]; taken && onlyNew {
		return 0, fmt.Errorf("%s: %w", key, fs.ErrExist)
	}
	w.index[key] = extent{w.end, size}
	w.end += size
	return w.end - size, nil
}

// Close finishes the pack. It syncs, so that no write-back competes with a benchmark for the disk.
func (w *PackWriter) Close() error {
	index, err := os.Create(w.file.Name() + indexSuffix)
	if err == nil {
		err = errors.Join(gob.NewEncoder(index).Encode(w.index), index.Close())
	}
	return errors.Join(err, w.file.Sync(), w.file.Close())
}

// Pack serves a finished pack, read-only.
type Pack struct {
	file     *os.File
	index    map[string]extent
	modified time.Time
}

// OpenPack opens what a PackWriter wrote at path.
func OpenPack(path string) (*Pack, error) {
	index, err := os.Open(path + indexSuffix)
	if err != nil {
		return nil, err
	}
	p := new(Pack)
	info, err := index.Stat()
	if err := errors.Join(err, gob.NewDecoder(index).Decode(&p.index), index.Close()); err != nil {
		return nil, fmt.Errorf("read %s: %w", index.Name(), err)
	}
	p.modified = info.ModTime()
	if p.file, err = os.Open(path); err != nil {
		return nil, err
	}
	return p, nil
}

// Open implements Objects.
func (p *Pack) Open(bucket, key string) (Object, error) {
	at, ok := p.index[bucket+"/"+key]
	if !ok {
		return Object{}, errNoKey
	}
	return Object{Entry{key, at.Size, p.modified}, io.NewSectionReader(p.file, at.Offset, at.Size)}, nil
}

// Close releases the pack's file.
func (p *Pack) Close() error { return p.file.Close() }
