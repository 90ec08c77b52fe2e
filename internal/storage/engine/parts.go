package engine

// PartSize is the size at which a part of a pack takes no further file, and at which a file gets a part to itself.
// Large files can thus be written side by side and past the page cache. Small ones share their syncs, which a disk that
// limits operations needs: with a part for each file of 2 MiB, a restore onto one takes a tenth longer.
const PartSize = 16 << 20

// Parts lays files out in a pack's parts.
type Parts struct {
	Sizes []int64 // for CreatePack
	open  bool    // the last part takes another small file
	tails int64   // bytes
}

// Add makes room for the next file, and returns its offset in its part.
func (p *Parts) Add(size int64) (offset int64) {
	if !p.open || size >= PartSize {
		p.Sizes = append(p.Sizes, 0)
	}
	last := &p.Sizes[len(p.Sizes)-1]
	*last += size
	p.tails += min(size, tailSize)
	p.open = *last < PartSize
	return *last - size
}

// Break has the next file begin a part.
func (p *Parts) Break() { p.open = false }

// WorthGathering reports whether the engine can keep the files' tails until they are attached, beside another pack's.
func (p *Parts) WorthGathering() bool { return p.tails <= mostTailBytes()/2 }
