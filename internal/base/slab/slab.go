// Package slab makes many small things that end together from a few allocations. Each keeps its whole allocation in memory.
// Allocations double in size, so that a few things take little.
package slab

// Bytes makes byte slices. The zero value is ready for use.
type Bytes struct {
	spare []byte
	used  int
}

// Of returns a Bytes that needs one allocation for size bytes.
func Of(size int) Bytes { return Bytes{spare: make([]byte, size)} }

// Concat returns a new slice with the bytes of parts. It has no spare capacity.
func (b *Bytes) Concat(parts ...[]byte) []byte {
	const largestBlock = 128 << 10
	size := 0
	for _, part := range parts {
		size += len(part)
	}
	block := min(b.used, largestBlock)
	b.used += size
	var made []byte
	switch {
	case size <= len(b.spare):
		made, b.spare = b.spare[:0:size], b.spare[size:]
	case size > block/8: // so that little of a block is left over
		made = make([]byte, 0, size)
	default:
		fresh := make([]byte, block)
		made, b.spare = fresh[:0:size], fresh[size:]
	}
	for _, part := range parts {
		made = append(made, part...)
	}
	return made
}

// Values makes values of one type. The zero value is ready for use.
type Values[T any] struct {
	spare []T
	used  int
}

// New returns a zero value.
func (v *Values[T]) New() *T {
	const largestBlock = 256
	if v.used++; len(v.spare) == 0 {
		v.spare = make([]T, min(v.used, largestBlock))
	}
	made := &v.spare[0]
	v.spare = v.spare[1:]
	return made
}
