package catalog

import (
	"slices"

	"github.com/longshore-db/longshore/api"
)

// Revocations returns the revoked credentials. The list only grows at its end, and the caller must not change it.
func (c *Catalog) Revocations() []*api.Revocation { return slices.Clip(c.header.Revocations) }

// NewRevocations returns those of some revocations that would add a name to the catalog's.
func (c *Catalog) NewRevocations(some []*api.Revocation) (added []*api.Revocation) {
	if len(some) == 0 {
		return nil
	}
	known := map[string]bool{}
	for _, r := range c.header.Revocations {
		known[r.Name] = true
	}
	for _, r := range some {
		if !known[r.Name] {
			added, known[r.Name] = append(added, r), true
		}
	}
	return added
}
