package load

import (
	"cmp"
	"slices"
	"time"

	"github.com/longshore-db/longshore/internal/pb"
)

// A node reports every file that it keeps failing to get, whatever the error. The coordinator repeats the request,
// and defers the file's table if the store serves other files meanwhile.
const (
	// A file is reported once it has made no progress for unservedAfter since a failure, or after unservedCopies wrong hashes.
	unservedAfter  = time.Second
	unservedCopies = 3
	// maxUnserved bounds the files in one report. Later ones follow as their tables are deferred.
	maxUnserved = 128
)

// stuckFile describes a file that has made no progress since a request for it failed.
type stuckFile struct {
	since, latest time.Time // of its first and last failures
	last          piece
}

// noteStuck records that a request for p has failed.
func (d *download) noteStuck(p piece, now time.Time) {
	if d.stuck == nil {
		d.stuck = map[*file]stuckFile{}
	}
	d.stuck[p.file] = stuckFile{cmp.Or(d.stuck[p.file].since, now), now, p}
}

// noteProgress records that the store has sent a useful part of f. After several wrong hashes, only a right one is progress.
func (d *download) noteProgress(f *file) {
	if f.hashTries < unservedCopies {
		delete(d.stuck, f)
	}
}

// unserved returns the files that the store keeps failing, in loading order of their shards. It leaves out those
// that a peer has, and those that are on their way to being proven damaged.
func (j *job) unserved(now time.Time) (files []*pb.UnservedFile) {
	for _, d := range j.fetching {
		for f, stuck := range d.stuck {
			whole := f.hashTries >= unservedCopies
			unexplained := slices.ContainsFunc(f.histories, func(h *history) bool { return h.unexplained })
			if !whole && now.Sub(stuck.since) < unservedAfter || !unexplained || f.heldBy&d.sources != 0 {
				continue
			}
			i, _ := slices.BinarySearchFunc(d.tables, f.table, func(t table, id uint64) int { return cmp.Compare(t.id, id) })
			position := f.index
			if f.list > 0 {
				position = f.owner
			}
			files = append(files, &pb.UnservedFile{
				Shard: d.replica.shardID, Table: f.table, Index: int64(position - d.tables[i].first), List: int64(f.list),
				From: stuck.last.from, To: stuck.last.to, WrongHash: whole,
			})
			if files[len(files)-1].Slice = f.slice.GetFile(); len(files) == maxUnserved {
				return files
			}
		}
	}
	return files
}
