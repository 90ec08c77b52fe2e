// Package readahead takes a socket's backlog in large reads. TLS asks for one record of 16 KiB at a time,
// and each read costs a system call and often an acknowledgement.
package readahead

import (
	"io"
	"sync"
)

const size = 256 << 10

var buffers = sync.Pool{New: func() any { return new([size]byte) }}

// A Buffer serves the reads of one socket, one at a time. It holds memory only while the socket has a backlog,
// so slow and idle connections have none. The zero value is ready for use.
type Buffer struct {
	backlog bool // the last read from the socket was of bulk, and got all that it asked for
	memory  *[size]byte
	rest    []byte // of memory
	err     error  // that follows rest
}

// Read is socket.Read.
func (b *Buffer) Read(socket io.Reader, p []byte) (n int, err error) {
	const bulk = 8 << 10
	if b.memory == nil {
		if !b.backlog || len(p) >= size/4 {
			n, err = socket.Read(p)
			b.backlog = n == len(p) && n >= bulk
			return n, err
		}
		b.memory = buffers.Get().(*[size]byte)
		n, b.err = socket.Read(b.memory[:])
		b.rest, b.backlog = b.memory[:n], n == size
	}
	n = copy(p, b.rest)
	if b.rest = b.rest[n:]; len(b.rest) == 0 {
		buffers.Put(b.memory)
		b.memory, b.rest, err = nil, nil, b.err
	}
	return n, err
}
