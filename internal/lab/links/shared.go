package links

import (
	"errors"
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Share maps the file at path as a T, so that every process that does so sees one value, zero at first.
// T holds no pointers. The mapping lasts as long as the process, since sleepers may still touch it
// after their network has closed.
func Share[T any](path string) (*T, error) {
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	size := unsafe.Sizeof(*new(T))
	err = f.Truncate(int64(size))
	memory, mapErr := unix.Mmap(int(f.Fd()), 0, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err := errors.Join(err, mapErr, f.Close()); err != nil {
		return nil, fmt.Errorf("share %s: %w", path, err)
	}
	return (*T)(unsafe.Pointer(unsafe.SliceData(memory))), nil
}
