package emulator

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

// uploadPrefix starts the name of a file that is still being uploaded. It is outside every bucket.
const uploadPrefix = ".upload-"

// Dir is a directory whose subdirectories are buckets and whose files are objects. Files may be added,
// changed and removed while it is served. Uploads are atomic but not synced.
type Dir string

func (d Dir) path(bucket, key string) string {
	return filepath.Join(string(d), bucket, filepath.FromSlash(key))
}

func (d Dir) checkBucket(bucket string) error {
	if info, err := os.Stat(d.path(bucket, "")); err != nil || !info.IsDir() {
		return errNoBucket
	}
	return nil
}

func isAbsent(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR)
}

func entry(name string, info fs.FileInfo) Entry { return Entry{name, info.Size(), info.ModTime()} }

// Open implements Objects.
func (d Dir) Open(bucket, key string) (Object, error) {
	f, err := os.Open(d.path(bucket, key))
	if isAbsent(err) {
		return Object{}, errors.Join(d.checkBucket(bucket), errNoKey)
	}
	if err != nil {
		return Object{}, err
	}
	info, err := f.Stat()
	if err != nil || info.IsDir() {
		return Object{}, errors.Join(errNoKey, err, f.Close())
	}
	return Object{entry(key, info), f}, nil
}

// Buckets implements Buckets.
func (d Dir) Buckets() ([]Entry, error) {
	children, err := os.ReadDir(string(d))
	var buckets []Entry
	for _, child := range children {
		if info, err := os.Stat(d.path(child.Name(), "")); err == nil && info.IsDir() {
			buckets = append(buckets, entry(child.Name(), info))
		}
	}
	return buckets, err
}

// MakeBucket implements Buckets.
func (d Dir) MakeBucket(bucket string) error { return os.MkdirAll(d.path(bucket, ""), 0o777) }

// List implements Buckets. It opens only the folders that may hold the next keys, so a page does not cost all objects.
func (d Dir) List(bucket, prefix, after string, each func(Entry) bool) error {
	if err := d.checkBucket(bucket); err != nil {
		return err
	}
	files := os.DirFS(d.path(bucket, ""))
	folder, _ := path.Split(prefix)
	for pending := []string{folder}; len(pending) > 0; { // in descending order; folders end in a slash
		key := pending[len(pending)-1]
		if pending = pending[:len(pending)-1]; key != "" && !strings.HasSuffix(key, "/") {
			if info, err := fs.Stat(files, key); err == nil && !info.IsDir() && !each(entry(key, info)) {
				break
			}
			continue
		}
		children, err := fs.ReadDir(files, cmp.Or(strings.TrimSuffix(key, "/"), "."))
		if err != nil && !isAbsent(err) && !errors.Is(err, fs.ErrInvalid) {
			return err
		}
		var keys []string
		for _, child := range children {
			key := key + child.Name()
			if child.IsDir() {
				key += "/"
			}
			if strings.HasPrefix(key, prefix) && (key > after || child.IsDir() && strings.HasPrefix(after, key)) {
				keys = append(keys, key)
			}
		}
		slices.Sort(keys)
		slices.Reverse(keys)
		pending = append(pending, keys...)
	}
	return nil
}

// Put implements Buckets.
func (d Dir) Put(bucket, key string, body io.Reader, onlyNew bool) error {
	if err := d.checkBucket(bucket); err != nil {
		return err
	}
	f, err := os.CreateTemp(string(d), uploadPrefix)
	if err != nil {
		return err
	}
	defer func() { _ = os.Remove(f.Name()) }() // already gone after a rename
	_, err = io.Copy(f, body)
	if err := errors.Join(err, f.Close()); err != nil {
		return err
	}
	to := d.path(bucket, key)
	if err := os.MkdirAll(filepath.Dir(to), 0o777); err != nil {
		return err
	}
	if onlyNew {
		return os.Link(f.Name(), to)
	}
	return os.Rename(f.Name(), to)
}

// Delete implements Buckets.
func (d Dir) Delete(bucket, key string) error {
	if err := syscall.Unlink(d.path(bucket, key)); !isAbsent(err) && !errors.Is(err, syscall.EISDIR) {
		return err
	}
	return d.checkBucket(bucket)
}
