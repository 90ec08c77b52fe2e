package replication

import (
	"errors"
	"fmt"
	"iter"

	"github.com/cockroachdb/pebble/v2"

	"github.com/longshore-db/longshore/internal/replication/wire"
)

// An owner may keep some of a replica's data after the replica's log has gone, and later start a group from it.
// It stores its own record of that data in Config.DB, in the same writes that remove the log and start the group.

// A Keep adds the owner's record to the synced write that removes a log. commands yields, in order, those
// that the machine's durable data may lack. The last of them may never have been committed.
type Keep func(b *pebble.Batch, commands iter.Seq[[]byte]) error

// unrecordedCommands yields the commands after the stored applied index.
func (l *raftLog) unrecordedCommands(yield func([]byte) bool) {
	for i := max(l.record.Applied, l.record.BaseIndex) + 1; i <= l.last().index; i++ {
		if entry := l.readEntry(i); !isConfig(entry) && len(entry.Data) > 0 && !yield(entry.Data) {
			return
		}
	}
}

// DestroyKeeping is Destroy with a Keep, which may be nil. It is not called if the replica is already gone.
func (g *Group) DestroyKeeping(keep Keep) error {
	if !g.host.enter() {
		return ErrClosed
	}
	defer g.host.running.Done()
	if !g.claim() {
		return nil
	}
	err := catch(func() {
		g.host.basis.write(g.host.disk)
		commit(g.host.disk, pebble.Sync, func(b *pebble.Batch) {
			if keep != nil {
				must(keep(b, g.replica.log.unrecordedCommands))
			}
			g.replica.log.erase(b)
		})
	})
	g.release(err == nil)
	if err != nil {
		return fmt.Errorf("destroy replica %d of group %d: %w", g.Replica(), g.group, err)
	}
	return nil
}

// Wait returns once the replica has done what it was doing, and any Break that came before.
func (g *Group) Wait() { g.call(func() {}) }

// A Revival is durable data from which an empty replica goes on alone.
type Revival struct {
	// Gen is as for ForceSoleMember.
	Gen   uint64
	State []byte
	// Forget removes the owner's record of the data, in the write that stores the replica's.
	Forget func(*pebble.Batch) error
	// Install gives the machine the data, after that write and before any command.
	Install func()
}

// Revive is ForceSoleMember for a replica that is empty or dataless. It fails unless it has called Install.
func (g *Group) Revive(from Revival) error {
	err := errStopped
	g.call(func() {
		r := g.replica
		if !r.active() {
			return
		}
		if !r.log.empty() && !r.log.dataless() {
			err = errors.New("a snapshot has filled the replica")
			return
		}
		r.goOnAlone(from.Gen, func(b *pebble.Batch) {
			must(from.Forget(b))
			term := max(r.log.hard.term, origin.term)
			r.log.truncate(b, r.log.last().index)
			r.log.found(&wire.Roster{Seats: seatsFor([]Member{{r.id, r.host.config.Name}}, asFounder)}, from.State)
			r.log.hard.term, r.log.applied = term, origin.index
		})
		from.Install() // commands are applied only after this task
		err = nil
	})
	return err
}
