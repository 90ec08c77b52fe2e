package importer

import (
	"errors"
	"fmt"
	"math"
	"os"

	"github.com/longshore-db/longshore/internal/base/limits"
)

// A spillFile is a temporary file that has no name, and so ends with the process.
type spillFile struct {
	file     *os.File
	size     int64
	unsynced int64
}

func createSpill(dir string) (*spillFile, error) {
	f, err := os.CreateTemp(dir, "longshore-import-")
	if err != nil {
		return nil, spillError(err)
	}
	if err := os.Remove(f.Name()); err != nil {
		return nil, errors.Join(spillError(err), f.Close())
	}
	return &spillFile{file: f}, nil
}

// Write appends to the file, and syncs it whenever it has gained a good part of the process's memory. Pages that
// are not on disk yet count towards a container's limit, and cgroup v1 kills a fast writer instead of slowing it.
func (f *spillFile) Write(p []byte) (int, error) {
	n, err := f.file.Write(p)
	f.size, f.unsynced = f.size+int64(n), f.unsynced+int64(n)
	if err == nil && f.unsynced >= limits.Buffer(math.MaxInt64) {
		f.unsynced, err = 0, f.file.Sync()
	}
	return n, err
}

func spillError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("use a temporary file: %w; --temp-dir names another folder", err)
}
