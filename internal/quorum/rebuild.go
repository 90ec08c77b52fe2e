package quorum

import (
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/internal/engine"
	"github.com/longshore-db/longshore/internal/quorum/quorumpb"
	"github.com/longshore-db/longshore/internal/replication"
)

// rebuildLeap puts a rebuilt roster beyond any that the lost coordinators can have made, if the clock is behind
// the last rebuild. Otherwise the time does, since rosters change far less often than once a millisecond.
const rebuildLeap = 1 << 20

// CheckFolder fails unless data is a coordinator's data folder. It changes nothing, and the coordinator may be running.
func CheckFolder(fs vfs.FS, data string) error {
	if _, err := fs.Stat(fs.PathJoin(data, engine.CheckpointDir)); err != nil {
		return fmt.Errorf("%s is not a coordinator's data folder: %w", data, err)
	}
	return nil
}

// Rebuild makes the stopped coordinator in the folder data the group's only member, for when a
// majority of the disks is lost. Commands that it never received are lost with them. Once it runs
// again the other coordinators join it, dropping whatever they hold. They must be stopped
// meanwhile. It may be repeated.
func Rebuild(fs vfs.FS, data string, log *slog.Logger) (err error) {
	if err := CheckFolder(fs, data); err != nil {
		return err
	}
	disk, err := engine.OpenDisk(engine.Config{FS: fs, Dir: data, Log: log})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, disk.Close()) }()
	store, err := openStore(disk.LogDB(), fs, data, func() {})
	if err != nil {
		return err
	}
	old := store.Roster()
	seat := withDisk(seated(old), disk.DiskID())
	if seat == nil {
		return fmt.Errorf("%s holds no copy of the catalog; choose another coordinator", data)
	}
	saved, err := store.checkpoint(old.Group, seat.Replica)
	if err == nil && saved.Index > 0 {
		_, err = store.checkFile(saved.File)
	}
	if err != nil {
		return fmt.Errorf("%w; choose another coordinator", err)
	}
	// The time makes a later attempt win over one that was cut short or made on another survivor.
	now := uint64(time.Now().UnixMilli())
	gen := now
	if gen <= old.Gen {
		gen = old.Gen + rebuildLeap
	}
	// Two rebuilds from one saved copy may get the same gen, but nodes must tell them apart.
	id := max(old.Rebuilt+1, now)
	roster := &quorumpb.Roster{Group: old.Group, Gen: gen, Rebuilt: id, Founders: old.Founders, Removed: old.Removed}
	member, err := replication.ForceSoleMember(disk.LogDB(), old.Group, roster.Gen)
	if err != nil {
		return fmt.Errorf("rebuild from %s: %w", data, err)
	}
	roster.Members = []*quorumpb.Seat{{
		Replica: member.ID, Name: seat.Name, Address: seat.Address, Zone: seat.Zone, Disk: seat.Disk,
	}}
	return store.learn(roster, nil)
}

// LastRebuild identifies the group's last rebuild, and is zero if there was none. Every later member knows it.
func (q *Quorum) LastRebuild() uint64 { return q.store.Roster().GetRebuilt() }
