package catalog

import (
	"fmt"
	"maps"
	"slices"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/version"
)

// Version returns the cluster version in use. It is zero until a release that has versions has led.
func (c *Catalog) Version() uint32 { return c.header.Version }

// RequiredVersion returns the version that every process must support. It is at least Version.
func (c *Catalog) RequiredVersion() uint32 { return c.header.RequiredVersion }

// CheckVersions fails unless a node's program can work in this cluster.
// supported is nil only in the logs of releases that had no versions.
func (c *Catalog) CheckVersions(name string, supported *api.Versions) error {
	switch {
	case supported == nil:
	case supported.Newest < c.RequiredVersion():
		return fmt.Errorf("the program of %s supports cluster version %s, and the cluster needs %d; start it with the newer release",
			name, version.Format(supported), c.RequiredVersion())
	case supported.Oldest > c.Version():
		return fmt.Errorf("the program of %s supports cluster version %s, and the cluster uses %d; finish the upgrade to the release in between first",
			name, version.Format(supported), c.Version())
	}
	return nil
}

// requireVersion is the step of an upgrade after which there is no way back. The log orders it against the
// registration of a node that has just gone back to an older program, and whichever comes second is refused.
func (c *Catalog) requireVersion(required uint32) error {
	for _, n := range c.nodeList {
		if n.State != pb.NodeRecord_GONE && n.Versions.GetNewest() < required {
			return fmt.Errorf("%s does not support version %d: %w", n.Name, required, ErrStale)
		}
	}
	c.header.RequiredVersion = max(c.header.RequiredVersion, required)
	return nil
}

// useVersion lets processes use a version's commands and formats.
func (c *Catalog) useVersion(inUse uint32) {
	before := c.Version()
	c.header.Version = max(c.header.Version, inUse)
	c.header.RequiredVersion = max(c.header.RequiredVersion, inUse)
	if before < passesNamesOn { // old tables may have been dropped under their replacements
		for _, name := range slices.Sorted(maps.Keys(c.reserved)) {
			c.passNameOn(name)
		}
	}
}
