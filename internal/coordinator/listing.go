package coordinator

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/transport/directory"
)

// spareChanges is how many more names than there are tables may change before the list is built afresh.
const spareChanges = 4096

// openingCost spaces out new forecasts by their length, which keeps them to about 20 kB/s for each node that has a copy.
const openingCost = 500 * time.Microsecond

// A lister makes the snapshots of the table list from which clients are answered. It holds the lock
// only to learn what has changed. One goroutine uses it.
type lister struct {
	leadership context.Context // of the leader that the list belongs to
	feed       uint64
	// changed holds the names whose records have changed since the last snapshot. It is guarded by the
	// coordinator's lock, and is nil if the list must be built afresh.
	changed map[string]struct{}

	outages map[uint64]outage // by shard, as the last snapshot shows them
	// Finding outages takes a look at each of them, so it is given at most a tenth of the time.
	outagesAfter  time.Time
	openingsAfter time.Time // when the copies are next sent the tables' expected times
}

// An outage is a shard that cannot be read.
type outage struct {
	span   keys.Span
	reason string
}

func (o outage) equal(other outage) bool {
	return o.reason == other.reason && bytes.Equal(o.span.End, other.span.End)
}

func (l *leader) findOutages() map[uint64]outage {
	l.refresh()
	defer l.rlock()()
	v, outages := l.view, map[uint64]outage{}
	if l.ctx.Err() != nil {
		return outages
	}
	for s := range v.In(health.IsUnreadable) {
		outages[s.Id] = outage{s.Span(), fmt.Sprintf("shard %d: %s", s.Id, cmp.Or(v.Note(s), "it has no leader"))}
		if len(outages)%shardsChunk == 0 && l.ryield() != nil {
			break
		}
	}
	return outages
}

// openings returns the forecast by range of tables.
func (l *leader) openings(now time.Time) *pb.Openings {
	l.renewForecast(l.ctx)
	o := &pb.Openings{MadeUnixMs: now.UnixMilli()}
	for _, shard := range l.forecasts.latest() {
		first, last := shard.Span.Tables()
		after := shard.At.Sub(now).Milliseconds()
		if i := len(o.AfterMs) - 1; i >= 0 && first <= o.LastTables[i] { // another piece of one table
			o.LastTables[i], o.AfterMs[i] = last, max(o.AfterMs[i], after)
		} else {
			o.FirstTables, o.LastTables, o.AfterMs = append(o.FirstTables, first), append(o.LastTables, last), append(o.AfterMs, after)
		}
	}
	return o
}

// fetchListing implements directory.Fetch.
func (c *coordinator) fetchListing(ctx context.Context, previous *directory.Snapshot) (*directory.Snapshot, error) {
	l, unconfirmed := c.confirmed(ctx)
	if unconfirmed != nil {
		if l = c.leaderWithFewKeepers(ctx); l == nil {
			return nil, unconfirmed
		}
	}
	if err := l.accounted(ctx); err != nil {
		return nil, err
	}
	var changes *pb.TableChanges
	err := errDeposed // if it panics
	l.resignOnPanic(parallel.Catch(func() { changes, err = c.lister.changes(l, previous.Feed()) }))
	if err != nil {
		return nil, err
	}
	return previous.Next(changes), unconfirmed
}

// changes returns what has changed since the last call, or the whole list if the caller's is of another feed.
func (ls *lister) changes(l *leader, feed uint64) (*pb.TableChanges, error) {
	now := time.Now()
	var stale []keys.Span
	if now.After(ls.outagesAfter) {
		stale = ls.setOutages(l.findOutages())
		ls.outagesAfter = now.Add(10 * time.Since(now))
	}

	var (
		changes *pb.TableChanges
		names   map[string]struct{}
		layout  *catalog.Catalog
	)
	jobs := map[uint64]string{}
	l.change(func() {
		if l.ctx.Err() != nil {
			ls.leadership = nil // the stale spans are lost
			return
		}
		changes = &pb.TableChanges{Naming: l.view.Naming(), AbandonedJobs: l.view.AbandonedJobs(), NowUnixMs: now.UnixMilli()}
		changes.Dispute, changes.UnopenedPrefixes = l.dispute(), l.view.UnopenedPrefixes()
		changes.ClaimedPrefixes, changes.ClaimingJobs = l.view.ClaimedPrefixes()
		if changes.Whole = ls.leadership != l.ctx || ls.changed == nil || feed != ls.feed; changes.Whole {
			ls.leadership, ls.feed = l.ctx, rand.Uint64()|1
			ls.watch(l.view.Catalog)
		}
		changes.Feed = ls.feed
		names = ls.changed
		if changes.Whole || len(names) > 0 || len(stale) > 0 {
			ls.changed, layout = map[string]struct{}{}, l.view.Layout()
			for _, job := range l.view.Jobs() {
				jobs[job.Number] = job.Id
			}
		}
	})
	if changes == nil {
		return nil, errDeposed
	}
	if began := time.Now(); changes.Whole || began.After(ls.openingsAfter) {
		changes.Openings = l.openings(now)
		ls.openingsAfter = began.Add(max(10*time.Since(began), time.Duration(len(changes.Openings.AfterMs))*openingCost))
	}
	if layout == nil {
		return changes, nil
	}

	if changes.Whole {
		for name := range layout.NamesFrom("") {
			changes.Tables = append(changes.Tables, ls.describe(layout, jobs, name))
		}
		for name := range layout.UnopenedNames() {
			changes.Tables = append(changes.Tables, ls.describe(layout, jobs, name))
		}
		return changes, nil
	}
	for _, span := range stale {
		for t := range layout.TablesIn(span) {
			names[t.Name] = struct{}{}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(names)) { // neighbours compress better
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

// setOutages takes on the present outages, and returns the spans whose tables must be described again.
func (ls *lister) setOutages(outages map[uint64]outage) (stale []keys.Span) {
	for _, pair := range [][2]map[uint64]outage{{ls.outages, outages}, {outages, ls.outages}} {
		for id, o := range pair[0] {
			if !o.equal(pair[1][id]) {
				stale = append(stale, o.span)
			}
		}
	}
	ls.outages = outages
	return stale
}

// describe returns the row for a name, which has nothing else if no table is listed under it.
func (ls *lister) describe(layout *catalog.Catalog, jobs map[uint64]string, name string) *pb.ListedTable {
	t := layout.Named(name)
	if t == nil || t.Name != name || t.State == pb.TableRecord_CREATING {
		return &pb.ListedTable{Table: &api.Table{Name: name}, Unopened: layout.Unopened(name)}
	}
	row := &api.Table{Id: t.ClientID(), Name: t.Name, State: api.TableReady, Keys: t.Keys, Bytes: t.Bytes, Checksum: t.Checksum, Created: t.HiddenBy() == 0}
	row.Version = t.NamedVersion()
	listed := &pb.ListedTable{Table: row, FirstId: t.FirstId, InStandby: t.Standby != 0}
	if t.ShownId != 0 {
		row.StoredId, listed.FirstId = t.Id, cmp.Or(t.FirstId, t.Id)
	}
	switch t.Shown() {
	case pb.TableRecord_RESTORING:
		row.State, row.Reason, listed.Job = api.TableRestoring, t.Reason, jobs[t.HiddenBy()]
		if t.Standby != 0 {
			row.Reason = cmp.Or(t.Reason, "it is a standby's, and opens when that is promoted")
		}
		if t.JobCancelled {
			row.State, row.Reason, listed.Job = api.TableUnavailable, cmp.Or(ls.outageOf(layout, t), catalog.UnreportedNote), ""
		}
	case pb.TableRecord_FAILED:
		row.State, row.Reason, listed.Job = api.TableFailed, t.Reason, jobs[t.HiddenBy()]
	case pb.TableRecord_DROPPING:
		row.State, row.Reason = api.TableUnavailable, "being dropped"
	case pb.TableRecord_RENAMING:
		row.State, row.Reason = api.TableUnavailable, "being renamed"
		if t.NewName == "" {
			row.Reason = cmp.Or(ls.outageOf(layout, t), "being replaced")
		}
	default:
		row.Copies = layout.FewerCopies(t.Id)
		if reason := ls.outageOf(layout, t); reason != "" {
			row.State, row.Reason = api.TableUnavailable, reason
		}
	}
	return listed
}

// outageOf returns why one of a table's shards cannot be read, or "".
func (ls *lister) outageOf(layout *catalog.Catalog, t *pb.TableRecord) string {
	if len(ls.outages) == 0 {
		return ""
	}
	for s := range layout.ShardsIn(keys.TableSpan(t.Id)) {
		if o, down := ls.outages[s.Id]; down {
			return o.reason
		}
	}
	return ""
}
