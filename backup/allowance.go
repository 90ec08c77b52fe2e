package backup

import (
	"bytes"

	"github.com/go-json-experiment/json/jsontext"
)

const (
	// A reader of one of a manifest's lists keeps at most freeBytes in memory, and keptRatio more for each byte of the pages that it has read.
	// A real entry has a digest, or at least a name of its own, so it comes nowhere near that.
	freeBytes, keptRatio = 128 << 20, 256

	// These are about what readers keep of an entry, beside its names and keys. Files go to a spool.
	keptOfTable, keptOfFile, keptOfEdit, keptOfSliceLine, keptOfSlice, keptOfRange = 128, 8, 48, 8, 96, 160

	// maxRootObjects is more than the references to pages that fit in a root.
	maxRootObjects = maxRootSize / 64
)

// An allowance keeps a few small pages from taking any amount of memory, by what they decompress to or by being named again and again.
type allowance struct {
	read map[hexDigest]bool
	kept int64 // less what the pages have earned
}

// spend accounts for what is kept of a page.
func (a *allowance) spend(p *page, kept int64) error {
	if a.read == nil {
		a.read = map[hexDigest]bool{}
	}
	if !a.read[p.SHA256] {
		a.read[p.SHA256] = true
		a.kept -= keptRatio * p.Size
	}
	if a.kept += kept; a.kept > freeBytes {
		return invalid("page %s: its list unpacks to over %d MiB and %d times its stored size", p.Name, freeBytes>>20, keptRatio)
	}
	return nil
}

// hasMoreObjects reports whether a JSON text has more objects than limit. An empty one takes far more memory than text.
func hasMoreObjects(text []byte, limit int) bool {
	if bytes.Count(text, []byte("{")) <= limit {
		return false
	}
	for tokens := jsontext.NewDecoder(bytes.NewBuffer(text)); limit >= 0; {
		token, err := tokens.ReadToken()
		if err != nil {
			return false
		} else if token.Kind() == '{' {
			limit--
		}
	}
	return true
}
