package engine

import (
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/longshore-db/longshore/internal/base/limits"
)

const (
	// By default the block cache may take this share of the process's memory.
	memoryPerCacheByte = 4
	// Within that it grows with the data. Scans fill whatever cache there is, so a node with little
	// data would otherwise keep a second, decompressed copy of what the page cache holds.
	dataPerCacheByte = 32
	// And it grows only as clients read: by more than a get brings into it, for each get or page. Attaches, copies and
	// backups read each block once, and would otherwise take the memory for nothing.
	cachePerRead = 256 << 10
	readsPerFit  = 64
	// It starts at leastCacheSize, or at coreCacheSize for each core if that is more.
	leastCacheSize = 32 << 20
	coreCacheSize  = 4 << 20
)

// blockCache is Pebble's block cache with a size that can change. Pebble's own size is fixed, so
// the cache is made large and the surplus is reserved.
type blockCache struct {
	*pebble.Cache
	least, most int64
	// stored is the bytes that the node holds, and reads counts its clients' gets and pages.
	stored, reads atomic.Int64
	// memTables is added to the size, to make up for what large memtables take out of the cache.
	memTables atomic.Int64

	mu      sync.Mutex
	size    int64
	release func() // ends the reservation of the surplus
}

// newBlockCache returns a cache of the given size, or one that follows the data and its readers if that is 0.
func newBlockCache(size int64) *blockCache {
	cores := int64(limits.Cores())
	c := &blockCache{least: size, most: size, release: func() {}}
	if size == 0 {
		c.most = limits.Memory() / memoryPerCacheByte
		c.least = min(max(leastCacheSize, cores*coreCacheSize), c.most)
	}
	// Every block that a scan reads takes a lock. Pebble gives four locks for each core only to a
	// cache this large. With its usual four in all, eight cores read no faster than two.
	const largeForOneCore = 16 << 20
	c.Cache = pebble.NewCache(max(c.most, cores*largeForOneCore))
	c.fit()
	return c
}

// noteStored tells the cache how many bytes the node holds.
func (c *blockCache) noteStored(bytes int64) {
	c.stored.Store(bytes)
	c.fit()
}

// noteRead tells the cache of a get, or of a page of a scan.
func (c *blockCache) noteRead() {
	// Counting stops once it can change nothing, so that readers do not contend for the counter.
	if c.reads.Load()*cachePerRead < c.most && c.reads.Add(1)%readsPerFit == 0 {
		c.fit()
	}
}

// capacity returns the size that reads can make the cache grow to.
func (c *blockCache) capacity() int64 {
	return min(max(c.stored.Load()/dataPerCacheByte, c.least), c.most)
}

func (c *blockCache) fit() {
	c.mu.Lock()
	defer c.mu.Unlock()
	size := min(c.capacity(), c.least+c.reads.Load()*cachePerRead)
	size = min(size+c.memTables.Load(), c.most)
	if size == c.size {
		return
	}
	// Reserving before releasing would empty the cache.
	c.release()
	c.size, c.release = size, c.Reserve(int(c.MaxSize()-size))
}

// CachedBytes returns how much the block cache now holds, or 0 once the engine is closed.
func (e *Engine) CachedBytes() int64 {
	if e.enter() != nil {
		return 0
	}
	defer e.leave()
	return e.cache.Size()
}

// openFiles returns how many tables of each database, and how many packs, may be open for reading.
// Together they take at most half of the process's descriptors. An attached file needs no
// descriptor, but a get reads 32 KiB more if it is not among the data database's open tables.
func openFiles() (data, log, packs int) {
	const mostData, mostLog, mostPacks = 1 << 17, 200, 1 << 10
	all := limits.Descriptors() / 2
	log, packs = min(all/8, mostLog), min(all/8, mostPacks)
	return min(all-log-packs, mostData), log, packs
}
