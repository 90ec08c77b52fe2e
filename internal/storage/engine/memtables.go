package engine

// A memtable starts small and doubles each time that it fills, up to its database's limit. Large ones save most
// rewriting: Raft entries are deleted before they are flushed, and data reaches the lower levels in fewer compactions.
const (
	// These are the limits on a machine with little to spare.
	dataMemTableSize = 8 << 20
	logMemTableSize  = 4 << 20
	// Both rise to largeMemTableSize, as far as that is a small share of the memory, the disk and a cache of fixed size.
	largeMemTableSize      = 32 << 20
	memoryPerLargeMemTable = 128
	diskPerLargeMemTable   = 1000
	cachePerLargeMemTable  = 4
	// On a small disk they fall, so that a memtable can still be flushed once client writes have stopped at space.Writes.
	diskPerMemTable   = 200
	leastMemTableSize = 256 << 10
)

// memTableMemory returns the largest memtable that a node's memory allows. cache is 0 unless the block cache's size is fixed.
func memTableMemory(memory, cache int64) int64 {
	size := min(largeMemTableSize, memory/memoryPerLargeMemTable)
	if cache > 0 {
		size = min(size, cache/cachePerLargeMemTable)
	}
	return size
}

// memTableLimit returns the size to which a memtable may grow.
func (d *Disk) memTableLimit(usual int64) int64 {
	large := min(d.memTableMemory, d.size/diskPerLargeMemTable)
	return min(max(usual, large), memTableShare(d.size))
}

// memTableShare returns the most that a memtable may hold on a volume of some size.
func memTableShare(size int64) int64 { return max(size/diskPerMemTable, leastMemTableSize) }

// outgrows reports whether a write-ahead log of some length holds more than its memtable's share of a volume that has shrunk.
// A database's limit is fixed when it opens, but a quota can be lowered, and volumes in a pool shrink as their neighbours grow.
func (d *Disk) outgrows(v *volume, length int64) bool {
	share := memTableShare(v.size.Load())
	return share < memTableShare(d.size) && length > share
}

// flushSoon has the data database, or else the log database, begin a new memtable. It does not block.
func (e *Engine) flushSoon(data bool) {
	go func() {
		if e.enter() != nil {
			return
		}
		defer e.leave()
		db := e.db
		if data {
			db = e.data
		}
		_, _ = db.AsyncFlush() // only a read-only database refuses
	}()
}

// memTableGrowth bounds how much more three memtables may hold than with the usual limits. The reserve grows by that,
// to have room to flush them, and so does the block cache, out of which Pebble takes them. They cannot hold what was
// never written, so both follow the bytes that have been.
func (d *Disk) memTableGrowth(written int64) int64 {
	const memTables = 3
	return max(min(memTables*(d.memTableLimit(logMemTableSize)-logMemTableSize), written-logMemTableSize), 0)
}
