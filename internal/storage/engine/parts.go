package engine

// PartSize is the size at which a part of a pack takes no further file, and at which a file gets a
// part to itself. Large files can thus be written side by side, and small ones share their syncs.
const PartSize = 16 << 20

// Parts are the sizes of a pack's parts, for CreatePack.
type Parts []int64

// Add makes room for the next file, and reports whether that begins a part.
func (p *Parts) Add(size int64) (begins bool) {
	if begins = len(*p) == 0 || max(size, (*p)[len(*p)-1]) >= PartSize; begins {
		*p = append(*p, 0)
	}
	(*p)[len(*p)-1] += size
	return begins
}
