package backup

import (
	"bytes"
	"fmt"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/longshore-db/longshore/internal/base/limits"
)

const (
	// A reader of one of a manifest's lists keeps at most freeBytes in memory, and keptRatio more for each byte of the pages that it has read.
	// A real entry has a digest, or at least a name of its own, so it comes nowhere near that.
	freeBytes, keptRatio = 128 << 20, 256

	// These are about what readers keep of an entry, beside its names and keys. Files go to a spool.
	keptOfTable, keptOfFile, keptOfEdit, keptOfSliceLine, keptOfSlice, keptOfRange = 128, 8, 48, 8, 96, 160

	// maxRootObjects is more than the references to pages that fit in a root.
	maxRootObjects = MaxRootSize / 64
)

// An allowance keeps a few small pages from taking any amount of memory, by what they decompress to or by being named again and again.
// It also stops a valid list before it outgrows the heap, which may have half of the process's memory.
type allowance struct {
	read         map[hexDigest]bool
	kept, earned int64
	copied       bool // the reader copies what it has kept, once it has all
}

// spend accounts for what is kept of a page.
func (a *allowance) spend(p *page, kept int64) error {
	if a.read == nil {
		a.read = map[hexDigest]bool{}
	}
	if !a.read[p.SHA256] {
		a.read[p.SHA256] = true
		a.earned += keptRatio * p.Size
	}
	if a.kept += kept; a.kept > freeBytes+a.earned {
		return invalid("page %s: its list unpacks to over %d MiB and %d times its stored size", p.Name, freeBytes>>20, keptRatio)
	}
	needed := a.kept
	if a.copied {
		needed *= 2
	}
	if memory := limits.Memory(); needed > max(memory/2, freeBytes) {
		return fmt.Errorf("page %s: its list needs more than half of this process's %d MiB; give it more memory, or name fewer tables", p.Name, memory>>20)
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
