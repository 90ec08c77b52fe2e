package engine

import (
	"bufio"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A bufferedFile is a table that Pebble writes. Pebble's own buffer is smaller than a block, so it makes two system calls for each.
type bufferedFile struct {
	vfs.File
	buffer *bufio.Writer
}

func newBufferedFile(file vfs.File) bufferedFile {
	return bufferedFile{file, bufio.NewWriterSize(file, 64<<10)}
}

func (f bufferedFile) Write(p []byte) (int, error) { return f.buffer.Write(p) }
func (f bufferedFile) Sync() error                 { return f.flushAnd(f.File.Sync) }
func (f bufferedFile) SyncData() error             { return f.flushAnd(f.File.SyncData) }
func (f bufferedFile) Close() error                { return errors.Join(f.buffer.Flush(), f.File.Close()) }

func (f bufferedFile) SyncTo(length int64) (fullSync bool, _ error) {
	if err := f.buffer.Flush(); err != nil {
		return false, err
	}
	return f.File.SyncTo(length)
}

func (f bufferedFile) flushAnd(sync func() error) error {
	if err := f.buffer.Flush(); err != nil {
		return err
	}
	return sync()
}
