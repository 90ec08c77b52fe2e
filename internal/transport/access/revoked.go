package access

import (
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/longshore-db/longshore/api"
)

// Revoked is a set of revocations, one for each name. A value never changes, and the zero value is empty.
// No revocation is ever taken back, so sets from any sources and of any ages can be joined in any order.
type Revoked struct {
	list   []*api.Revocation
	names  map[string]bool
	digest uint64
}

// Hash stands for a name where that is not to be shown. A digest is the exclusive or of the names' hashes.
func Hash(name string) uint64 {
	sum := sha256.Sum256([]byte(name))
	return binary.BigEndian.Uint64(sum[:])
}

// Has reports whether a name is revoked.
func (r Revoked) Has(name string) bool { return r.names[name] }

// List returns the revocations in the order in which they were added. The caller must not change them.
func (r Revoked) List() []*api.Revocation { return r.list }

// Digest is the same for sets with the same names, and very likely differs for others.
func (r Revoked) Digest() uint64 { return r.digest }

// Unless is List, but returns nothing to one whose own set has the same digest.
func (r Revoked) Unless(digest uint64) []*api.Revocation {
	if digest == r.digest {
		return nil
	}
	return r.list
}

// Lacks returns those of some revocations whose names are not in the set.
func (r Revoked) Lacks(some []*api.Revocation) []*api.Revocation {
	return slices.DeleteFunc(slices.Clone(some), func(one *api.Revocation) bool { return r.Has(one.Name) })
}

// With returns the set with more revocations. Of two for one name, the first stays.
func (r Revoked) With(more []*api.Revocation) Revoked {
	next := Revoked{slices.Clip(r.list), map[string]bool{}, r.digest}
	maps.Copy(next.names, r.names)
	for _, one := range more {
		if !next.names[one.Name] {
			next.list, next.names[one.Name] = append(next.list, one), true
			next.digest ^= Hash(one.Name)
		}
	}
	return next
}
