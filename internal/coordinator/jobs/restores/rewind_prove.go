package restores

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/jobs"
	"github.com/longshore-db/longshore/internal/coordinator/restore"
	"github.com/longshore-db/longshore/internal/pb"
)

// Once a table has opened, clients write to it, and only another replica can mend its damage without discarding that. A repair copies
// a whole shard. So a table is fenced only after one replica of each of its shards has read all of that shard, with any other tables
// and keys. Mostly the comparison has done so. Until then, the backup can still mend a table that turns out to have no whole copy.

// proveShards reads what is left to read of the pending groups' shards, and sets aside the groups that it cannot prove.
// It fails with errStopped if stop ends.
func (w *rewinder) proveShards(ctx, stop context.Context) error {
	whole := map[uint64]keys.Span{} // by shard
	var failing time.Time
	for tries := 0; ; tries++ {
		readings, users := w.unproven(whole)
		var failed []uint64
		why := map[uint64]error{}
		for i, err := range w.readLeaders(stop, readings, func() { w.moved("", 0) }) {
			if s := readings[i].Shard; err != nil {
				failed, why[s.Id] = append(failed, s.Id), err
			} else {
				whole[s.Id] = s.Span()
			}
		}
		if stop.Err() != nil {
			return cmp.Or(ctx.Err(), errStopped)
		} else if len(failed) == 0 {
			for _, g := range w.groups {
				g.proven = g.proven || g.pending()
			}
			return nil
		}
		failing = cmp.Or(failing, time.Now())
		for _, shard := range failed {
			delete(whole, shard)
			for _, t := range users[shard] {
				w.cannotRead(t, why[shard], time.Since(failing))
			}
		}
		parallel.Sleep(stop, min(recheckBackoff.After(tries), time.Second))
	}
}

func (w *rewinder) cannotRead(t *rewound, err error, lasted time.Duration) {
	why := fmt.Sprintf("table %q is not known to have a whole copy: %v", t.live.Name, err)
	w.hindered(why)
	if ruin := w.ruin(t.live); ruin != nil {
		w.setAside(t.group, *ruin)
	} else if lasted >= troubleTime {
		w.setAside(t.group, obstacle{why: why, passing: true})
	}
}

// unproven returns what the leaders have yet to read of the shards that are not known to be whole, and those shards' pending tables.
func (w *rewinder) unproven(whole map[uint64]keys.Span) (readings []*restore.Reading, users map[uint64][]*rewound) {
	layout, byID := w.Layout(), map[uint64]*rewound{}
	var shards []*pb.Shard
	users = map[uint64][]*rewound{}
	for _, t := range w.tables {
		if byID[t.live.GetId()] = t; !t.group.pending() || t.group.proven {
			continue
		}
		for s := range layout.ShardsIn(keys.RangeSpan(t.live.Id, w.job.Request.Start, w.job.Request.End)) {
			if was := whole[s.Id]; bytes.Equal(was.Start, s.Start) && bytes.Equal(was.End, s.End) {
				continue
			} else if users[s.Id] == nil {
				shards = append(shards, s)
			}
			users[s.Id] = append(users[s.Id], t)
		}
	}
	for _, s := range shards {
		var sound []string
		var leader string
		w.Read(func(v *health.View) {
			s := cmp.Or(v.Shard(s.Id), s)
			for _, member := range s.Members() {
				if !v.Unreadable(s, member) {
					sound = append(sound, member.Node)
				}
			}
			leader = likelyLeader(v, s).GetNode()
		})
		if slices.ContainsFunc(sound, func(node string) bool { return len(unreadBy(layout, byID, s, node)) == 0 }) {
			continue
		} else if !slices.Contains(sound, leader) {
			leader = ""
		}
		for _, r := range unreadBy(layout, byID, s, leader) {
			r.Reader, readings = leader, append(readings, r)
		}
	}
	return readings, users
}

// unreadBy returns the parts of a shard with the tables of which a node's comparisons have not read all that the shard has.
func unreadBy(layout *catalog.Catalog, compared map[uint64]*rewound, s *pb.Shard, node string) []*restore.Reading {
	return slices.Collect(restore.Readings(layout, s.Span(), func(t *pb.TableRecord) bool {
		return t.State != pb.TableRecord_DROPPING && (compared[t.Id] == nil || !compared[t.Id].readBy(node, s.Span().Intersect(keys.TableSpan(t.Id))))
	}))
}

// readBy reports whether the held ranges that a node has read from its disk cover a span of the table.
func (t *rewound) readBy(node string, span keys.Span) bool {
	spanOf := func(h heldRange) keys.Span { return keys.RangeSpan(t.live.Id, h.start, h.end) }
	first := sort.Search(len(t.held), func(i int) bool { return bytes.Compare(spanOf(t.held[i]).End, span.Start) > 0 })
	for _, h := range t.held[first:] {
		if !h.read || h.node != node || !spanOf(h).Contains(span.Start) {
			return false
		} else if span.Start = spanOf(h).End; bytes.Compare(span.Start, span.End) >= 0 {
			return true
		}
	}
	return false
}

// readLeaders has each part read from its leader's disk, and returns an error or nil for each. It calls moved after each success.
func (rn *Runner) readLeaders(ctx context.Context, readings []*restore.Reading, moved func()) []error {
	errs := make([]error, len(readings))
	var calls parallel.Group
	calls.SetLimit(max(len(jobs.Get(rn, (*health.View).Usable)), 1))
	for i, r := range readings {
		calls.Go(func() error {
			if errs[i] = rn.readLeader(ctx, r); errs[i] == nil {
				moved()
			}
			return nil
		})
	}
	_ = calls.Wait() // none fails
	return errs
}

func (rn *Runner) readLeader(ctx context.Context, r *restore.Reading) error {
	var node string
	var damaged bool
	rn.Read(func(v *health.View) {
		s := cmp.Or(v.Shard(r.Shard.Id), r.Shard)
		leader := likelyLeader(v, s)
		node, damaged = leader.GetNode(), leader != nil && v.Unreadable(s, leader)
	})
	if damaged {
		return fmt.Errorf("shard %d: the replica on %s is damaged", r.Shard.Id, node)
	} else if r.Reader != "" && r.Reader != node {
		return fmt.Errorf("shard %d has a new leader", r.Shard.Id)
	}
	response, err := rn.checksumAt(ctx, node, &pb.ChecksumRequest{Shard: r.Shard.Id, Start: r.Span.Start, End: r.Span.End, Uncached: true, LeaderOnly: true})
	if err != nil {
		return err
	}
	i := slices.IndexFunc(response.Replicas, func(sums *pb.ReplicaSums) bool { return sums.Node == node })
	if i < 0 {
		return fmt.Errorf("shard %d has no data on %s yet", r.Shard.Id, node)
	} else if failure := response.Replicas[i].Error; failure != "" {
		return fmt.Errorf("shard %d on %s: %s", r.Shard.Id, node, failure)
	}
	return nil
}
