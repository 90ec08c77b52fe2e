package load

import (
	"context"
	"errors"
	"io"
	"maps"
	"time"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/pb"
)

const (
	// listTimeout is how long the coordinator may take over one part of a shard's entries.
	listTimeout = 30 * time.Second
	// A call costs the coordinator more than a few entries do. So one call lists up to listShards
	// shards, if they have no more than listFiles files in all.
	listShards = 16
	listFiles  = 64
)

var errNotListed = errors.New("it does not list the shard at this epoch")

// A listing is one worker's wait for its shard's content.
type listing struct {
	ctx    context.Context // the worker's
	epoch  uint64
	result chan *content // has room for the one result
}

// startAll begins to load some pending replicas of a job, whose files are listed in one call.
func (l *Loader) startAll(j *job, replicas []*replica) {
	wanted := map[uint64]listing{}
	for _, r := range replicas {
		result := make(chan *content, 1)
		switch ctx := l.start(r, result); {
		case r.download != nil && r.download.epoch == r.epoch() && (!r.sealed() || r.loaded()): // a drop changes a sealed shard's files, and not its epoch
			result <- r.download.content
		case j.id == noJob:
			result <- (&content{epoch: r.epoch()}).complete()
		default:
			wanted[r.shardID] = listing{ctx, r.epoch(), result}
		}
	}
	if len(wanted) == 0 {
		return
	}
	j.lists.Take()
	l.spawn(func() {
		began := time.Now()
		l.list(wanted)
		l.locked(func() { j.lists.Give(time.Since(began)); l.poke() })
	})
}

// list returns once each listing, by shard, has its result or has been interrupted.
func (l *Loader) list(wanted map[uint64]listing) {
	for tries := 0; ; tries++ {
		if maps.DeleteFunc(wanted, func(_ uint64, w listing) bool { return w.ctx.Err() != nil }); len(wanted) == 0 {
			return
		}
		err := l.receive(wanted)
		// A shard that is left out has a newer order on its way.
		if len(wanted) == 0 || !parallel.Sleep(l.ctx, min(backoff(tries), maxBackoff/4)) {
			return
		}
		if tries%20 == 19 {
			l.Log.Warn("cannot get a shard's files from the coordinator; will try again", "shards", len(wanted), "error", err)
		}
	}
}

// receive makes one call, and deletes the listings that it completes. It returns why any others are left.
func (l *Loader) receive(wanted map[uint64]listing) error {
	ctx, cancel := context.WithCancel(l.ctx)
	defer cancel()
	silence := time.AfterFunc(listTimeout, cancel)
	defer silence.Stop()
	request, contents := &pb.ManifestRequest{Epochs: map[uint64]uint64{}}, map[uint64]*content{}
	for shard, w := range wanted {
		request.Epochs[shard], contents[shard] = w.epoch, &content{epoch: w.epoch}
	}
	stream, err := l.Control.Manifest(ctx, request)
	for err == nil {
		var part *pb.ManifestPart
		if part, err = stream.Recv(); err != nil || contents[part.Shard] == nil {
			continue
		}
		silence.Reset(listTimeout)
		if err = contents[part.Shard].add(part); err == nil && part.Last {
			wanted[part.Shard].result <- contents[part.Shard].complete()
			delete(wanted, part.Shard)
			delete(contents, part.Shard)
		}
	}
	if errors.Is(err, io.EOF) {
		return errNotListed
	}
	return err
}
