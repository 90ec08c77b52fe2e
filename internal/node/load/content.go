package load

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/pb"
)

// listTimeout is how long the coordinator may take over one part of a shard's entries.
const listTimeout = 30 * time.Second

// content is what a shard holds at one epoch. It never changes.
type content struct {
	epoch   uint64
	tables  []table // in id order
	entries []entry // the data files in key order, and then their change lists
	lists   int     // how many of the entries are change lists
	key     backup.ObjectKey
	size    int64
	bounds  int64 // the bytes of the entries' first and last keys
	digest  []byte
}

type table struct {
	id         uint64
	expected   backup.Totals
	first, end int // its entries
}

type entry struct {
	*pb.File
	table uint64
	// For a change list: the position of its data file among the entries, and its own among that file's lists, from 1.
	owner, list int
}

// list returns the shard's content. It fails only when ctx ends.
func (l *Loader) list(ctx context.Context, r *replica, o order) (*content, error) {
	c := &content{epoch: o.shard.GetContent().GetEpoch()}
	if r.download != nil && r.download.epoch == c.epoch {
		return r.download.content, nil
	}
	for tries := 0; o.job.id != noJob; tries++ {
		c = &content{epoch: c.epoch}
		err := l.receive(ctx, r.shardID, c)
		if err == nil {
			break
		}
		// A refusal means that a newer order is on its way.
		if !parallel.Sleep(ctx, min(backoff(tries), maxBackoff/4)) {
			return nil, ctx.Err()
		}
		if tries%20 == 19 {
			l.Log.Warn("cannot get a shard's files from the coordinator; will try again", "shard", r.shardID, "error", err)
		}
	}
	c.addLists()
	c.digest = c.sum()
	return c, nil
}

func (l *Loader) receive(ctx context.Context, shard uint64, c *content) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(listTimeout, cancel)
	defer silence.Stop()
	stream, err := l.Control.Manifest(ctx, &pb.ManifestRequest{Shard: shard, Epoch: c.epoch})
	for err == nil {
		var part *pb.ManifestPart
		if part, err = stream.Recv(); errors.Is(err, io.EOF) {
			return nil
		} else if err == nil {
			silence.Reset(listTimeout)
			err = c.add(part)
		}
	}
	return err
}

func (c *content) add(part *pb.ManifestPart) error {
	c.key = part.Key
	for _, t := range part.Tables {
		if n := len(c.tables); n == 0 || c.tables[n-1].id < t.Id {
			c.tables = append(c.tables, table{id: t.Id, first: len(c.entries)})
		}
		last := &c.tables[len(c.tables)-1]
		if last.id != t.Id {
			return fmt.Errorf("table %d is listed after table %d", t.Id, last.id)
		}
		if e := t.Expected; e != nil {
			last.expected = e.Plain()
		}
		for _, f := range t.Files {
			if f.Size <= 0 || len(f.Sha256) != sha256.Size {
				return fmt.Errorf("the entry of %s has no size or no hash", f.Name)
			}
			c.entries = append(c.entries, entry{File: f, table: t.Id})
			c.size += f.Size
			c.bounds += int64(len(f.FirstKey) + len(f.LastKey))
		}
		last.end = len(c.entries)
	}
	return nil
}

// sum identifies what attaching the content makes visible.
func (c *content) sum() []byte {
	h := sha256.New()
	var b []byte
	for _, e := range c.entries {
		b = append(binary.BigEndian.AppendUint64(b[:0], e.table), e.Sha256...)
		for _, bound := range [][]byte{e.FirstKey, e.LastKey} {
			b = append(binary.AppendUvarint(b, uint64(len(bound))), bound...)
		}
		h.Write(b)
	}
	return h.Sum(nil)
}
