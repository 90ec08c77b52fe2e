package formats

import (
	"crypto/rand"
	"os"
	"path/filepath"

	"github.com/longshore-db/longshore/api"
)

// This file writes the records that only megabytes of data bring about. The data is then dropped, to keep the set small.

// restoreLarge restores a table of 10 MB that do not compress, and leaves no backup of it.
func (c *cluster) restoreLarge(id, table string) (keys [][]byte) {
	pairs := map[string]string{}
	for n := range 100 {
		noise := make([]byte, 100<<10)
		rand.Read(noise)
		pairs[keyOf(n)], keys = string(noise), append(keys, []byte(keyOf(n)))
	}
	c.importTables(id, tables{table: pairs}, 256<<10)
	c.restore(&api.RestoreRequest{Url: urlOf(id), Id: id, Plaintext: true})
	c.must(os.RemoveAll(filepath.Join(c.store.Dir, id)))
	return keys
}

const busyTable = "busy"

// splitForLoad reads the first shard of busyTable until it is split. The caller drops the table.
func (c *cluster) splitForLoad() {
	keys := c.restoreLarge(busyTable, busyTable)
	shards := func() int { return len(value(c.client.Ranges(c.ctx, busyTable))) }
	before := shards()
	c.until("the busy shard is split", func() bool {
		for _, key := range keys[:24] {
			value(c.client.Get(c.ctx, busyTable, key))
		}
		return shards() > before
	})
}

// addAside has a standing backup go on without a new table that is slow to store, until that is dropped.
func (c *cluster) addAside(model tables) {
	const id, slow = "aside", "created slowly"
	_, err := c.admin.Backup(c.ctx, &api.BackupRequest{
		Url: urlOf(id), Id: id, Plaintext: true, Repository: true, EveryMs: 1000, Tables: []string{"created*"}, RateLimit: 100 << 10,
	})
	c.must(err)
	morePoints := func(more int64) {
		points := c.job(id).Points
		c.until("the points go on", func() bool { return c.job(id).Points >= points+more })
	}
	morePoints(1)
	c.restoreLarge("slow", slow)
	morePoints(2)
	c.change(model, api.ChangeTableRequest_ACTION_DROP, slow, "")
	morePoints(2)
	c.control(&api.ControlJobRequest{Id: id, Action: api.ControlJobRequest_ACTION_CANCEL})
	c.until("the backup is cancelled", func() bool { return c.job(id).State == "cancelled" })
	c.must(os.RemoveAll(filepath.Join(c.store.Dir, id)))
}
