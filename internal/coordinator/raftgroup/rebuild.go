package raftgroup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/coordinator/raftgroup/quorumpb"
	"github.com/longshore-db/longshore/internal/process"
	"github.com/longshore-db/longshore/internal/replication"
	"github.com/longshore-db/longshore/internal/storage/engine"
)

// rebuildLeap puts a rebuilt roster beyond any that the lost coordinators can have made, if the clock is behind
// the last rebuild. Otherwise the time does, since rosters change far less often than once a millisecond.
const rebuildLeap = 1 << 20

var errRebuildVoid = fmt.Errorf("%w: the other coordinators are at work with the catalog, and `longshore recover --catalog` would undo "+
	"what they have done since it was run; this one sets its copy aside and joins them", process.ErrDismissed)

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
// meanwhile: if they are at work when it first starts, it joins them instead. It may be repeated.
func Rebuild(fs vfs.FS, data string, log *slog.Logger) error {
	return rebuildAt(time.Now(), fs, data, log)
}

func rebuildAt(clock time.Time, fs vfs.FS, data string, log *slog.Logger) (err error) {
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
	now := uint64(clock.UnixMilli())
	gen := now
	if gen <= old.Gen {
		gen = old.Gen + rebuildLeap + now%rebuildLeap // so two rebuilds of one roster still differ
	}
	displaced, err := store.displaced()
	if err != nil {
		return err
	}
	displaced = cmp.Or(displaced, old)
	roster := &quorumpb.Roster{Group: old.Group, Gen: gen, Rebuilt: gen, Founders: old.Founders, Removed: old.Removed}
	roster.DisplacedGen, roster.DisplacedRebuilt = lastUsed(displaced)
	// One batch, since a sole member that did not know of its rebuild would have nodes delete what it has missed.
	batch := disk.LogDB().NewBatch()
	defer batch.Close()
	member, err := replication.ForceSoleMember(disk.LogDB(), batch, old.Group, roster.Gen)
	if err != nil {
		return fmt.Errorf("rebuild from %s: %w", data, err)
	}
	roster.Members = []*quorumpb.Seat{{
		Replica: member.ID, Name: seat.Name, Address: seat.Address, Zone: seat.Zone, Disk: seat.Disk,
	}}
	return store.commitRebuild(batch, roster, displaced)
}

// LastRebuild identifies the group's last rebuild, and is zero if there was none. Every later member knows it.
func (q *Quorum) LastRebuild() uint64 { return q.store.Roster().GetRebuilt() }

// confirmRebuild fails with errRebuildVoid if this is the first start after a rebuild, and the group that it
// would displace has a leader after all. It comes before any other coordinator or node can hear of the rebuild.
func (q *Quorum) confirmRebuild() error {
	displaced, err := q.store.displaced()
	if displaced == nil {
		return err
	}
	if atWork(displaced, q.greetUnseen) {
		return errRebuildVoid
	}
	return q.store.forgetDisplaced()
}

// atWork reports whether a roster's group has a leader. While one of its replicas runs it may be between
// leaders, or its leader be paused, so it is asked again for as long as a rival rebuild would be waited for.
func atWork(roster *quorumpb.Roster, greet func() []*quorumpb.Greeting) bool {
	for began := time.Now(); ; time.Sleep(beat) {
		running := false
		for _, answer := range greet() {
			if sameRebuild(answer.GetRoster(), roster) {
				if answer.Leading && len(answer.MissingWitnesses) == 0 {
					return true
				}
				running = running || answer.Running
			}
		}
		if !running || time.Since(began) >= rivalTimeout {
			return false
		}
	}
}

// greetUnseen greets the other coordinators without showing a roster. The answer of one that is silent is nil.
func (q *Quorum) greetUnseen() []*quorumpb.Greeting {
	ctx, cancel := context.WithTimeout(q.ctx, greetTimeout)
	defer cancel()
	addresses := slices.DeleteFunc(slices.Clone(q.listed), func(address string) bool { return address == q.self.Address })
	answers := make([]*quorumpb.Greeting, len(addresses))
	var greetings sync.WaitGroup
	for i, address := range addresses {
		greetings.Go(func() {
			answers[i], _ = quorumpb.NewQuorumClient(q.pool.Conn(address)).Greet(ctx, &quorumpb.Greeting{Waiting: true})
		})
	}
	greetings.Wait()
	return answers
}

// sameRebuild reports whether two rosters are of one group, with no rebuild between them.
func sameRebuild(a, b *quorumpb.Roster) bool {
	return a.GetGroup() == b.GetGroup() && a.GetRebuilt() == b.GetRebuilt()
}

// Unanimous reports whether the group is at full strength, and each other member has answered the last
// greeting with this coordinator's rebuild. No other group can then have come of it, or be left from before it.
func (q *Quorum) Unanimous() bool {
	roster, r := q.store.Roster(), q.replica.Load()
	return r != nil && len(roster.GetMembers()) >= len(q.listed) && !slices.ContainsFunc(roster.GetMembers(), func(seat *quorumpb.Seat) bool {
		if seat.Name == q.self.Name {
			return seat.Replica != r.Replica()
		}
		answer := q.peers.outcome(q.addressOf(seat.Name)).answer
		return answer.GetSelf().GetDisk() != seat.Disk || !sameRebuild(answer.GetRoster(), roster)
	})
}

// Outrank, on the leader, makes the group win over every rebuild that was made up to the given time by any clock.
// It fails as Propose does.
func (q *Quorum) Outrank(ctx context.Context, unixMs uint64) error {
	roster := q.store.Roster()
	if roster.Gen >= unixMs {
		return nil
	}
	next := proto.CloneOf(roster)
	next.Gen = unixMs
	return q.replaceRoster(ctx, roster, next)
}
