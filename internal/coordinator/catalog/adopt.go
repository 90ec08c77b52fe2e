package catalog

import (
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/pb"
)

// A standby that replaces tables begins by adopting the live ones: it fences each, as a rename does, and keeps it hidden. Nothing is
// known of their pairs, so the first point compares them whole. Until that point is committed they are untouched, and a cancel opens them again.

// adoptedGetNewIDs is the cluster version from which a promotion gives such tables new ids, as a rollback does. Earlier entries must replay as they did.
const adoptedGetNewIDs = 7

// adopted reports whether a standby's table is still as its clients left it.
func adopted(standby *pb.JobRecord, t *pb.TableRecord) bool {
	return standby.Following.Points == 0 && t.LoadedPoint == ""
}

// CheckAdoptable says why a standby cannot adopt a table now, or is nil.
func (c *Catalog) CheckAdoptable(t *pb.TableRecord) error {
	if err := c.CheckUnclaimed(t.Name); err != nil {
		return err
	}
	return c.checkChangeable(t, false)
}

// adoptTables passes over a table that is not ready for it.
func (c *Catalog) adoptTables(standby *pb.JobRecord, ids []uint64) {
	var fenced []*pb.TableRecord
	for _, id := range ids {
		if t := c.Table(id); t != nil && c.CheckAdoptable(t) == nil {
			t = proto.CloneOf(t)
			t.State, t.Standby = pb.TableRecord_RENAMING, standby.Number
			raiseVersion(t, t.Version+1)
			fenced = append(fenced, t)
		}
	}
	c.beginChanges(fenced)
}

// CutInFreeze reports whether a backup has a cut, and the cluster has been frozen since before that.
func (c *Catalog) CutInFreeze(b *pb.BackupRecord) bool {
	return b.Frozen && c.Frozen() && b.CutRevision > c.header.FreezeRevision
}

// noteWholeBackup records a backup of every table that has just succeeded, if it has all that the cluster has acknowledged.
func (c *Catalog) noteWholeBackup(job *pb.JobRecord, digest []byte) {
	if b := job.Backup; c.CutInFreeze(b) {
		c.header.FrozenBackup = &pb.FrozenBackup{Url: b.Request.Url, Point: job.Point, Digest: digest, Plaintext: b.Request.Plaintext}
	}
}

// FrozenBackup returns the last backup of every table, if the cluster has been frozen since before that.
func (c *Catalog) FrozenBackup() *pb.FrozenBackup { return c.header.FrozenBackup }
