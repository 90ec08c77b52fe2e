package formats

import (
	"cmp"
	"maps"
	"path/filepath"

	"github.com/longshore-db/longshore/internal/node/fromdisk"
)

// readFolders returns the pairs of the whole tables in the stopped nodes' folders, by id.
func (c *cluster) readFolders() map[uint64]map[string]string {
	dirs, err := filepath.Glob(filepath.Join(c.dir, "*"))
	c.must(err)
	folders, err := fromdisk.Open(dirs)
	c.must(err)
	defer func() { c.must(folders.Close()) }()
	if len(folders.Warnings) > 0 {
		c.Errorf("the folders seem damaged: %q", folders.Warnings)
	}
	all := map[uint64]map[string]string{}
	for _, t := range folders.Tables() {
		if t.Held == fromdisk.Whole {
			all[t.ID] = map[string]string{}
			c.must(folders.Read(t.ID, func(key, value []byte) error { all[t.ID][string(key)] = string(value); return nil }))
		}
	}
	return all
}

// checkFolders compares what readFolders returned, before the cluster started, with what was stored.
func (c *cluster) checkFolders(read map[uint64]map[string]string, want tables) {
	for t, err := range c.client.Tables(c.ctx) {
		if c.must(err); want[t.Name] != nil && !maps.Equal(read[cmp.Or(t.StoredID, t.ID)], want[t.Name]) {
			c.Errorf("the folders had other pairs in table %q: %d, and %d were stored", t.Name, len(read[cmp.Or(t.StoredID, t.ID)]), len(want[t.Name]))
		}
	}
}
