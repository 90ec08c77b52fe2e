package node

import (
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/replication"
	"github.com/longshore-db/longshore/internal/storage/space"
)

// This file keeps a burst of puts from overflowing a small volume. A database deletes a write-ahead log only after it
// has copied it to a table, so a volume that has room for the log and not for the table stays full.
// A node therefore sets room aside, on the volume of each database, for the puts that it accepts as a leader or stores as a follower.
//
// A leader keeps a put's room until it is committed. Followers do not count that once the put has had time to be flushed, or
// leaders could each hold the room that they need as each other's followers.

const (
	// putCopies counts a value in the write-ahead log and in a table of each database, where it is for a while all at once.
	putCopies = 4
	// smallValue is the size up to which a value counts as small.
	smallValue = 64 << 10
	// flushTime is how long room stays set aside after its puts were applied, for the databases to flush them.
	flushTime = time.Second
)

var (
	errNoRoom    = errors.New("the value does not fit on the disk")
	errRoomTaken = errors.New("other puts are using the disk's free space")
)

// putRoom counts the bytes of puts that have been promised room, and that the volumes' usage may not show yet.
type putRoom struct {
	mu    sync.Mutex
	bytes int64
	// flushing is the part of bytes that only waits for a flush, oldest first. Whoever looks next gives it back, which spares each put a timer.
	flushing []flushingBytes
}

type flushingBytes struct {
	bytes int64
	until time.Time
}

// take counts more bytes, if each volume stays below limit with all of them. A volume that is not full takes
// one part alone if that fits at all, since no leader would know that it had stopped for good.
func (p *putRoom) take(bytes int64, limit space.Limit, volumes ...space.Usage) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.giveFlushedLocked()
	for _, v := range volumes {
		room := v.Room(limit)
		if limit == space.All || p.bytes == 0 && !v.Above(space.Writes) {
			room = max(v.Free(), putCopies*smallValue) // which the reserve has room for
		}
		if putCopies*(p.bytes+bytes) > room {
			return false
		}
	}
	p.bytes += bytes
	return true
}

// admit is take for a client's put, which can still be refused for good. It returns the bytes that it has counted.
func (p *putRoom) admit(bytes int64, volumes ...space.Usage) (int64, error) {
	fits := !slices.ContainsFunc(volumes, func(v space.Usage) bool { return putCopies*bytes > max(v.Free(), v.Margin(space.Writes)) })
	full := slices.ContainsFunc(volumes, func(v space.Usage) bool { return v.Above(space.Writes) })
	switch {
	case fits && full:
		return 0, nil // its group refuses the put, and knows whether another leader could take it
	case fits && p.take(bytes, space.CatchUp, volumes...):
		return bytes, nil
	case fits || !full && p.held() > 0:
		return 0, errRoomTaken
	}
	return 0, errNoRoom
}

func (p *putRoom) held() int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.giveFlushedLocked()
	return p.bytes
}

func (p *putRoom) give(bytes int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.bytes -= bytes
}

func (p *putRoom) giveOnceFlushed(bytes int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.giveFlushedLocked()
	p.flushing = append(p.flushing, flushingBytes{bytes, time.Now().Add(flushTime)})
}

func (p *putRoom) giveFlushedLocked() {
	for now := time.Now(); len(p.flushing) > 0 && !now.Before(p.flushing[0].until); p.flushing = p.flushing[1:] {
		p.bytes -= p.flushing[0].bytes
	}
}

// holdRoom sets room aside for the puts among a client's writes. The caller calls release once they have ended.
func (n *node) holdRoom(writes []keys.Write) (release func(), _ error) {
	size, values := 0, 0
	for _, w := range writes {
		if !w.Delete {
			size, values = size+len(w.Key)+len(w.Value), values+len(w.Value)
		}
	}
	if size == 0 {
		return func() {}, nil
	}
	room := &n.putRoom
	if values <= smallValue {
		room = &n.smallPuts
	}
	volumes := n.engine.DatabaseVolumes()
	held, err := room.admit(int64(size), volumes...)
	switch {
	case errors.Is(err, errNoRoom) && int64(size) <= n.roomForPuts():
		return nil, errRoomTaken
	case errors.Is(err, errNoRoom):
		return nil, &replication.DiskFullError{Nodes: []string{n.cfg.Name}}
	case held > 0 && values > smallValue:
		if !n.unflushed.take(held, space.All, volumes...) {
			room.give(held)
			return nil, errRoomTaken
		}
		n.unflushed.giveOnceFlushed(held)
	}
	return func() { room.giveOnceFlushed(held) }, err
}

// roomForPuts implements replication.Config.Room. It counts on the room that the latest puts may give back.
func (n *node) roomForPuts() int64 {
	free := int64(math.MaxInt64)
	for _, v := range n.engine.DatabaseVolumes() {
		free = min(free, v.Free())
	}
	return free/putCopies + n.unflushed.held()
}

// TakeRoom implements replication.SizedMachine.
func (r *replica) TakeRoom(bytes int64, needed bool) bool {
	limit := space.CatchUp
	if needed {
		limit = space.All
	}
	return r.n.unflushed.take(bytes, limit, r.n.engine.DatabaseVolumes()...)
}

// ReturnRoom implements replication.SizedMachine.
func (r *replica) ReturnRoom(bytes int64) { r.n.unflushed.giveOnceFlushed(bytes) }
