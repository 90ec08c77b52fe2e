package engine

import (
	"fmt"
	"runtime"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// A cold write waits for the disk, so it has to be worth the trip.
	coldBufferSize = 1 << 20
	hugePageSize   = 2 << 20
)

var coldBuffers sync.Pool

// ColdBuffer is memory for Pack.WriteCold. The disk reads it where it lies, and takes a part of one
// huge page much faster than hundreds of scattered small ones.
type ColdBuffer struct {
	Bytes []byte    // valid until Release
	page  *hugePage // which is unmapped once no buffer refers to it
}

type hugePage struct{ bytes []byte }

// NewColdBuffer returns a buffer with any contents.
func NewColdBuffer() (*ColdBuffer, error) {
	if b, ok := coldBuffers.Get().(*ColdBuffer); ok {
		return b, nil
	}
	// What lies outside the aligned page is never touched, and so costs nothing.
	mapped, err := unix.Mmap(-1, 0, 2*hugePageSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return nil, fmt.Errorf("allocate a buffer: %w", err)
	}
	page := &hugePage{mapped[-uintptr(unsafe.Pointer(&mapped[0]))%hugePageSize:][:hugePageSize]}
	preferHugePages(page.bytes)
	runtime.AddCleanup(page, func(mapped []byte) { _ = unix.Munmap(mapped) }, mapped)
	coldBuffers.Put(&ColdBuffer{page.bytes[coldBufferSize:], page})
	return &ColdBuffer{page.bytes[:coldBufferSize], page}, nil
}

// Release lets the buffer be used again.
func (b *ColdBuffer) Release() { coldBuffers.Put(b) }
