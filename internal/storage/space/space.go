// Package space says how full each kind of work may make a disk. Nodes enforce these limits, and
// the coordinator plans by them.
//
// Each limit is a fixed share of the file system's total size, so the space that it keeps free
// does not shrink as the disk fills. The space above Writes is for Raft logs, deletes,
// drops and compactions, which are what free space again.
package space

// Limit is a percentage of a disk's total size.
type Limit int64

// The limits, in rising order.
const (
	// Loads is where restores, repair and balancing stop adding data.
	Loads Limit = 85
	// Shed is where the coordinator begins to move a node's replicas to nodes that have room.
	Shed Limit = 88
	// Emergency takes the place of Loads for a restore that an operator has allowed more.
	Emergency Limit = 93
	// Writes is where client writes are refused, and the disk is reported as full.
	Writes Limit = 95
	// CatchUp is how far a full disk takes the puts that it has missed, for a shard that can commit nothing otherwise.
	CatchUp Limit = 98
	// All is for work that keeps a limit of its own, and frees more than it takes.
	All Limit = 100
)

// ForJob returns the limit for the replicas of a restore.
func ForJob(emergency bool) Limit {
	if emergency {
		return Emergency
	}
	return Loads
}

// Usage is a file system's size and the part of it that is in use, by anyone, in bytes.
// As in df, blocks that are reserved for root count as neither. The zero Usage has no room.
type Usage struct{ Total, Used int64 }

// Free returns the bytes that are not in use.
func (u Usage) Free() int64 { return u.Total - u.Used }

// Room returns the bytes that can be added before the disk reaches limit.
func (u Usage) Room(limit Limit) int64 { return max(u.at(limit)-u.Used, 0) }

// Margin returns the bytes that limit keeps free.
func (u Usage) Margin(limit Limit) int64 { return u.Total - u.at(limit) }

// Excess returns the bytes that must be removed to bring the disk down to limit.
func (u Usage) Excess(limit Limit) int64 { return max(u.Used-u.at(limit), 0) }

// Above reports whether the disk is fuller than limit.
func (u Usage) Above(limit Limit) bool { return u.Excess(limit) > 0 }

// OrderRoom returns the free bytes that a drop, a rename or another change to a whole shard needs.
func (u Usage) OrderRoom() int64 {
	const most, diskPerByte = 4 << 20, 200
	return min(most, u.Total/diskPerByte)
}

// Percent returns how full the disk is, rounded up as df does.
func (u Usage) Percent() int64 {
	if u.Total == 0 {
		return 0
	}
	return (100*u.Used + u.Total - 1) / u.Total
}

func (u Usage) at(limit Limit) int64 { return u.Total * int64(limit) / 100 }
