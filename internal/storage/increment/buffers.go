package increment

import (
	"math/bits"
	"sync"
)

// buffers holds spare buffers, by the bit length of their capacity. A new one has to be cleared, mapped and
// collected, which costs more than reading a file into it.
var buffers [bits.UintSize]sync.Pool

// newBuffer returns size bytes of any content.
func newBuffer(size int) []byte {
	roomy := size + size/16 // the next file may be a little larger
	if spare, _ := buffers[bits.Len(uint(roomy))].Get().(*[]byte); spare != nil && cap(*spare) >= size {
		return (*spare)[:size]
	}
	return make([]byte, size, roomy)
}

// Recycle lets writers reuse the data that [Writer.Store] was given, once nothing else refers to it.
func Recycle(data []byte) { buffers[bits.Len(uint(cap(data)))].Put(&data) }
