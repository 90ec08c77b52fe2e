package catalog

const (
	// minSkip is more revisions and ids than a lost catalog can have used beyond any copy of it.
	minSkip = 1 << 36
	// A skip goes at least to its time, counted in ids from skipEpochMs (2025) on. No cluster
	// uses ids that fast, and they stay below 2^53, which JSON readers keep exactly, until 2042.
	skipEpochMs = 1_735_689_600_000
	idsPerMs    = 1 << 14
)

// SkipIDs moves the revision and every id counter far past its own value and past seen, for a catalog that goes on
// from a copy which may lack changes. Where they land depends on unixMs, so that two recoveries from one copy do not
// give out the same ids. It may be called only while a command is applied, or on a catalog that is not replicated yet.
func (c *Catalog) SkipIDs(unixMs, seen uint64) {
	h := c.header
	floor := (max(unixMs, skipEpochMs) - skipEpochMs) * idsPerMs
	if least := max(seen, h.Revision, h.LastTable, h.LastShard, h.LastReplica, h.LastJob) + minSkip; floor < least {
		floor = least + floor%minSkip
	}
	h.IdFloor, h.Revision = floor, h.Revision-h.IdFloor+floor
	h.LastTable, h.LastShard, h.LastReplica, h.LastJob = floor, floor, floor, floor
	h.CreateEnd = 0
}

// IDFloor returns a number above every id and revision from before the last SkipIDs, and below every later one.
// It is zero if ids were never skipped.
func (c *Catalog) IDFloor() uint64 { return c.header.IdFloor }
