package thin

import (
	"sync"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/longshore-db/longshore/internal/lab/links"
)

// operationBytes is the most that one operation moves, as on a cloud's volumes.
const operationBytes = 256 << 10

// A Meter caps and counts a disk's traffic. Another process can set and read it through [links.Share].
//
// An operation is a sync, a read that does not go on from the last one of its open file, or operationBytes of other reads and of writes.
type Meter struct {
	Bytes, Operations links.Bucket
	Written           atomic.Int64 // the part of Bytes that is not read
}

// metered makes a file system's reads, writes and syncs pass a Meter.
type metered struct {
	fuse.RawFileSystem
	meter    *Meter
	readEnds sync.Map // where the last read ended, by file handle
}

func (m *metered) carry(offset uint64, size uint32, seeks bool) {
	operations := (offset+uint64(size))/operationBytes - offset/operationBytes
	if seeks {
		operations = max(operations, 1)
	}
	links.Path{&m.meter.Operations}.Carry(int(operations))
	links.Path{&m.meter.Bytes}.Carry(int(size))
}

func (m *metered) Read(cancel <-chan struct{}, in *fuse.ReadIn, out []byte) (fuse.ReadResult, fuse.Status) {
	last, _ := m.readEnds.Swap(in.Fh, in.Offset+uint64(in.Size))
	m.carry(in.Offset, in.Size, last != in.Offset)
	return m.RawFileSystem.Read(cancel, in, out)
}

// Writev sends every write to Write. The server tries it first.
func (m *metered) Writev(<-chan struct{}, *fuse.WriteIn, [][]byte) (uint32, fuse.Status) {
	return 0, fuse.ENOSYS
}

func (m *metered) Write(cancel <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	m.carry(in.Offset, in.Size, false)
	m.meter.Written.Add(int64(in.Size))
	return m.RawFileSystem.Write(cancel, in, data)
}

func (m *metered) Fsync(cancel <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	m.carry(0, 0, true)
	return m.RawFileSystem.Fsync(cancel, in)
}

func (m *metered) Release(cancel <-chan struct{}, in *fuse.ReleaseIn) {
	m.readEnds.Delete(in.Fh)
	m.RawFileSystem.Release(cancel, in)
}
