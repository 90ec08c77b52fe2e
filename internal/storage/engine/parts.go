package engine

const (
	// PartSize is the size at which a part of a pack takes no further file. Small files thus share their syncs.
	PartSize = 16 << 20
	// LargeFile is the size from which a file gets a part to itself, so that it can be written beside others, and past the page cache.
	LargeFile = 2 << 20
)

// Parts lays files out in a pack's parts.
type Parts struct {
	Sizes []int64 // for CreatePack
	open  bool    // the last part takes another small file
}

// Add makes room for the next file, and returns its offset in its part.
func (p *Parts) Add(size int64) (offset int64) {
	if !p.open || size >= LargeFile {
		p.Sizes = append(p.Sizes, 0)
	}
	last := &p.Sizes[len(p.Sizes)-1]
	*last += size
	p.open = size < LargeFile && *last < PartSize
	return *last - size
}

// Break has the next file begin a part.
func (p *Parts) Break() { p.open = false }
