package engine

import (
	"bufio"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/internal/storage/space"
)

// unusedDir holds the copies that recoveries of shards did not use. Only an operator deletes its files.
const unusedDir = "unused"

// UnusedFolder returns the folder that SaveUnused writes to, or "" if nothing is in it.
func (e *Engine) UnusedFolder() string {
	if names, err := e.namesIn(unusedDir, ""); err == nil && len(names) == 0 {
		return ""
	}
	return e.path(unusedDir)
}

// SaveUnused durably stores what fill writes, and returns the file's path. Its name has a hash of its contents between prefix
// and suffix, so it replaces no different file. It fails with ErrDiskFull before puts would. Calls must not overlap.
func (e *Engine) SaveUnused(prefix, suffix string, fill func(io.Writer) error) (path string, err error) {
	unfinished := e.path(unusedDir + ".new")
	file, err := e.fs.Create(unfinished, vfs.WriteCategoryUnspecified)
	if err != nil {
		return "", err
	}
	hash := sha256.New()
	w := bufio.NewWriterSize(io.MultiWriter(roomCheck{e}, hash, file), 256<<10)
	if err = fill(w); err == nil {
		err = errors.Join(w.Flush(), file.Sync(), e.makeDir(e.path(unusedDir)))
	}
	path = e.fs.PathJoin(e.path(unusedDir), fmt.Sprintf("%s%x%s", prefix, hash.Sum(nil)[:8], suffix))
	if err = errors.Join(err, file.Close()); err == nil {
		err = e.fs.Rename(unfinished, path)
	}
	if err != nil {
		return "", errors.Join(err, e.fs.Remove(unfinished))
	}
	return path, SyncDir(e.fs, e.path(unusedDir))
}

// roomCheck refuses the writes that do not fit on the data directory's own volume.
type roomCheck struct{ e *Engine }

func (c roomCheck) Write(p []byte) (int, error) {
	usage, err := c.e.measure(c.e.volumes[0])
	if err == nil && int64(len(p)) > usage.Room(space.Emergency) {
		err = fmt.Errorf("%w: it would take %s past %d%%", ErrDiskFull, c.e.dir, space.Emergency)
	}
	return len(p), err
}
