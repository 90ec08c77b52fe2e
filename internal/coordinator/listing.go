package coordinator

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/catalog"
	"github.com/longshore-db/longshore/internal/directory"
	"github.com/longshore-db/longshore/internal/keys"
	"github.com/longshore-db/longshore/internal/pb"
)

// spareChanges is how many more names than there are tables may change before the list is built afresh.
const spareChanges = 4096

// A lister makes the snapshots of the table list from which clients are answered. It holds the lock
// only to learn what has changed. One goroutine uses it.
type lister struct {
	spell context.Context // of the leader that the list belongs to
	feed  uint64
	// changed holds the names whose records have changed since the last snapshot. It is guarded by the
	// coordinator's lock, and is nil if the list must be built afresh.
	changed map[string]struct{}

	marks map[uint64]mark // by shard, as the last snapshot shows them
	// Marks take a look at every unhealthy shard, so they are renewed in at most a tenth of the time.
	markAfter time.Time
}

// A mark is what a table's row shows of one of its shards, beyond the catalog's records.
type mark struct {
	span   keys.Span
	outage string    // why the shard cannot be read, or ""
	opens  time.Time // when its tables are expected to open, or zero
}

// outdates reports whether rows that show old must be made again. A time that has hardly moved is left alone.
func (m mark) outdates(old mark, now time.Time) bool {
	return m.outage != old.outage || !bytes.Equal(m.span.End, old.span.End) ||
		m.opens.IsZero() != old.opens.IsZero() || m.opens.Sub(old.opens).Abs() > max(time.Second, m.opens.Sub(now)/10)
}

// markShards returns the marks of the shards that have one.
func (l *leader) markShards() map[uint64]mark {
	unlock := l.rlock()
	v, marks := l.view, map[uint64]mark{}
	for _, s := range v.Unhealthy() {
		if s.Published && (v.Unavailable(s) || v.AllUnreadable(s)) {
			marks[s.Id] = mark{span: s.Span(), outage: fmt.Sprintf("shard %d: %s", s.Id, cmp.Or(v.Note(s), "it has no leader"))}
		}
	}
	openings := l.forecast()
	unlock()
	for id, opening := range openings {
		if _, down := marks[id]; !down {
			marks[id] = mark{span: opening.Span, opens: opening.At}
		}
	}
	return marks
}

// fetchListing implements directory.Fetch.
func (c *coordinator) fetchListing(ctx context.Context, previous *directory.Snapshot) (*directory.Snapshot, error) {
	l, err := c.confirmed(ctx)
	if err != nil {
		return nil, err
	}
	if err := l.informed(ctx); err != nil {
		return nil, err
	}
	changes, err := c.lister.changes(l, previous.Feed())
	if err != nil {
		return nil, err
	}
	return previous.Next(changes), nil
}

// changes returns what has changed since the last call, or the whole list if the caller's is of another feed.
func (ls *lister) changes(l *leader, feed uint64) (*pb.TableChanges, error) {
	now := time.Now()
	var stale []keys.Span
	if now.After(ls.markAfter) {
		stale = ls.remark(l.markShards(), now)
		ls.markAfter = now.Add(10 * time.Since(now))
	}

	unlock := l.lock()
	if l.ctx.Err() != nil {
		ls.spell = nil // the stale spans are lost
		unlock()
		return nil, errDeposed
	}
	changes := &pb.TableChanges{Naming: l.view.Naming(), ClaimedPrefixes: l.view.ClaimedPrefixes(), NowUnixMs: now.UnixMilli()}
	if changes.Whole = ls.spell != l.ctx || ls.changed == nil || feed != ls.feed; changes.Whole {
		ls.spell, ls.feed = l.ctx, rand.Uint64()|1
		ls.watch(l.view.Catalog)
	}
	changes.Feed = ls.feed
	names, jobs := ls.changed, map[uint64]string{}
	var layout *catalog.Catalog
	if changes.Whole || len(names) > 0 || len(stale) > 0 {
		ls.changed, layout = map[string]struct{}{}, l.view.Layout()
		for _, job := range l.view.Jobs() {
			jobs[job.Number] = job.Id
		}
	}
	unlock()
	if layout == nil {
		return changes, nil
	}

	if changes.Whole {
		for name := range layout.NamesFrom("") {
			changes.Tables = append(changes.Tables, ls.describe(layout, jobs, name))
		}
		return changes, nil
	}
	for _, span := range stale {
		for t := range layout.TablesIn(span) {
			names[t.Name] = struct{}{}
		}
	}
	for name := range names {
		changes.Tables = append(changes.Tables, ls.describe(layout, jobs, name))
	}
	return changes, nil
}

// watch collects the names that change from now on. It gives up if nobody takes them.
func (ls *lister) watch(c *catalog.Catalog) {
	ls.changed = map[string]struct{}{}
	c.WatchTables(func(name string) {
		if ls.changed[name] = struct{}{}; len(ls.changed) > c.TableCount()+spareChanges {
			ls.changed = nil
			c.WatchTables(nil)
		}
	})
}

// remark takes on the shards' present marks, and returns the spans whose tables must be described again.
func (ls *lister) remark(marks map[uint64]mark, now time.Time) (stale []keys.Span) {
	maps.DeleteFunc(ls.marks, func(id uint64, old mark) bool {
		m, kept := marks[id]
		if kept && !m.outdates(old, now) {
			return false
		}
		stale = append(stale, old.span)
		return true
	})
	for id, m := range marks {
		if old, kept := ls.marks[id]; kept {
			marks[id] = old
		} else {
			stale = append(stale, m.span)
		}
	}
	ls.marks = marks
	return stale
}

// describe returns the row for a name, which has nothing else if no table is listed under it.
func (ls *lister) describe(layout *catalog.Catalog, jobs map[uint64]string, name string) *pb.ListedTable {
	t := layout.Named(name)
	if t == nil || t.Name != name || t.State == pb.TableRecord_CREATING {
		return &pb.ListedTable{Table: &api.Table{Name: name}}
	}
	row := &api.Table{Id: t.Id, Name: t.Name, State: api.TableReady, Keys: t.Keys, Bytes: t.Bytes, Checksum: t.Checksum, Created: t.Job == 0}
	listed := &pb.ListedTable{Table: row}
	switch t.State {
	case pb.TableRecord_RESTORING:
		row.State, listed.Job = api.TableRestoring, jobs[t.Job]
		for m := range ls.marksOf(layout, t) {
			if !m.opens.IsZero() {
				listed.OpensUnixMs = max(listed.OpensUnixMs, m.opens.UnixMilli())
			}
		}
	case pb.TableRecord_FAILED:
		row.State, row.Reason, listed.Job = api.TableFailed, t.Reason, jobs[t.Job]
	case pb.TableRecord_DROPPING:
		row.State, row.Reason = api.TableUnavailable, "being dropped"
	case pb.TableRecord_RENAMING:
		row.State, row.Reason = api.TableUnavailable, "being renamed"
	default:
		for m := range ls.marksOf(layout, t) {
			if m.outage != "" {
				row.State, row.Reason = api.TableUnavailable, m.outage
				break
			}
		}
	}
	return listed
}

// marksOf yields the marks of a table's shards.
func (ls *lister) marksOf(layout *catalog.Catalog, t *pb.TableRecord) iter.Seq[mark] {
	return func(yield func(mark) bool) {
		if len(ls.marks) == 0 {
			return
		}
		for s := range layout.ShardsIn(keys.TableSpan(t.Id)) {
			if m, marked := ls.marks[s.Id]; marked && !yield(m) {
				return
			}
		}
	}
}
