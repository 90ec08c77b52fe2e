package engine

import (
	"runtime"

	"github.com/cockroachdb/pebble/v2"
)

// The data's block cache grows to dataCacheSize, or to coreCacheSize for each core if that is more.
const coreCacheSize = 4 << 20

// newDataCache returns a block cache with four locks for each core. Every block that a scan reads
// takes one, and with Pebble's usual four in all, eight cores read no faster than two. Pebble gives
// more only to a large cache, so this one is made large, and the surplus is reserved for good.
func newDataCache() *pebble.Cache {
	const largeForOneCore = 16 << 20
	cores := runtime.GOMAXPROCS(0)
	size, large := max(dataCacheSize, cores*coreCacheSize), max(dataCacheSize, cores*largeForOneCore)
	cache := pebble.NewCache(int64(large))
	cache.Reserve(large - size)
	return cache
}
