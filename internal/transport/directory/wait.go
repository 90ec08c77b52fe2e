package directory

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/transport/rpc"
)

// wideRest is how many times as long as it took a server rests after looking at many tables for
// a waiter. Waiters with wide patterns thus take at most a fifth of a core together.
const wideRest = 4

// pollPause is when a long wait that the server has no room to keep should ask again.
const pollPause = 2 * time.Second

// A verdict is how a waiter's tables stand in one snapshot.
type verdict struct {
	tables int64
	ready  bool
	// matching holds all the waiter's tables, and restoring those that a job has yet to open.
	matching, restoring idSet
	// claimants are the jobs that may add to them, and have yet to write their tables.
	claimants idSet
	err       error
}

// WaitTables implements api.DirectoryServer.
//
// Every table that was restoring in one snapshot must be in the next that the wait sees. Otherwise the
// tables that a cancelled job leaves would pass for all of them. Tables are compared by id, since
// another table may take a name. A caller that sets Awaited carries those ids from call to call.
// For the same reason, a job that had yet to write its tables in one snapshot must not be abandoned in the next.
func (s *Server) WaitTables(ctx context.Context, r *api.WaitTablesRequest) (*api.WaitTablesResponse, error) {
	if len(r.Patterns) == 0 {
		return nil, invalid(errors.New(`name the tables to wait for; "*" means all`))
	}
	bounds := idSet(r.Awaited.GetBounds())
	told, toldJobs := bounds.split()
	if !bounds.valid() || !told.valid() {
		return nil, invalid(errors.New("`awaited` must be empty, or as a response gave it"))
	}
	selected, err := s.begin(ctx, r.Patterns)
	if err != nil {
		return nil, err
	}
	defer s.brief.watch()()
	key := sha256.Sum256([]byte(strings.Join(r.Patterns, "\xff") + "\xfe" + selected.scope.Key())) // patterns are UTF-8, which lacks those bytes
	awaited, claimants := told, toldJobs
	for snapshot, err := s.brief.fresh(ctx); ; snapshot, err = s.brief.after(ctx, snapshot) {
		if err != nil {
			return nil, err
		}
		v := s.judge(ctx, snapshot, selected, key)
		switch {
		case v.err != nil:
			return nil, v.err
		case !v.matching.contains(awaited):
			return nil, api.Errorf(api.Reason_REASON_RESTORE_FAILED, "a table that was being restored is gone: "+
				"its job was cancelled, or it failed, or it was dropped or renamed; see `longshore jobs`")
		case len(claimants) > 0 && slices.ContainsFunc(snapshot.head.AbandonedJobs, func(job uint64) bool { return claimants.contains(jobIDs(job)) }):
			return nil, api.Errorf(api.Reason_REASON_RESTORE_FAILED, "a restore that may have had matching tables was cancelled, "+
				"or failed before it had listed them; see `longshore jobs`")
		case v.ready:
			return &api.WaitTablesResponse{Tables: v.tables}, nil
		case r.Awaited != nil && (!told.contains(v.restoring) || !slices.Equal(toldJobs, v.claimants)):
			return &api.WaitTablesResponse{Tables: v.tables, Awaited: &api.TableSet{Bounds: slices.Concat(v.restoring, v.claimants)}}, nil
		case !rpc.MayWait(ctx): // its caller has to poll
			return nil, busy(pollPause)
		}
		awaited, claimants = v.restoring, v.claimants
	}
}

// judge finds a verdict. One that looks at many tables is paced, and shared by the waiters with the same key.
func (s *Server) judge(ctx context.Context, snapshot *Snapshot, selected selection, key waitKey) (v verdict) {
	if selected.costly {
		if err := s.inTurn(ctx, selected, func(selected selection) error { v = snapshot.judge(selected); return nil }); err != nil {
			return verdict{err: err}
		}
		return v
	}
	if snapshot.count(selected, "", fewTables) < fewTables {
		return snapshot.judge(selected)
	}
	return snapshot.verdicts.share(key, func() verdict {
		s.wide <- struct{}{}
		defer func(began time.Time) { time.AfterFunc(wideRest*time.Since(began), func() { <-s.wide }) }(time.Now())
		return snapshot.judge(selected)
	})
}

// A waitKey is a digest of a wait's patterns and scope.
type waitKey [sha256.Size]byte

// verdicts remembers a bounded number of a snapshot's verdicts.
type verdicts struct {
	mu    sync.Mutex
	byKey map[waitKey]func() verdict
}

func (v *verdicts) share(key waitKey, find func() verdict) verdict {
	const most = 1024
	v.mu.Lock()
	shared := v.byKey[key]
	if shared == nil {
		if v.byKey == nil || len(v.byKey) == most {
			v.byKey = map[waitKey]func() verdict{}
		}
		shared = sync.OnceValue(find)
		v.byKey[key] = shared
	}
	v.mu.Unlock()
	return shared()
}

func (s *Snapshot) judge(selected selection) verdict {
	v := verdict{ready: true, claimants: jobIDs(s.claimants(selected)...)}
	var matching, restoring []uint64
	for e := range s.within(selected, "") {
		if !selected.globs.Match(e.name) || !selected.scope.Has(e.name) {
			continue
		}
		v.tables++
		id := cmp.Or(e.FirstId, e.Table.Id)
		if !e.Table.Created { // no job restores such a table, and a recovered one has the first id of one that is restored again
			matching = append(matching, id)
		}
		v.ready = v.ready && e.Table.State == api.TableReady
		switch e.Table.State {
		case api.TableFailed:
			v.err = api.Errorf(api.Reason_REASON_RESTORE_FAILED, "table %q has failed in job %s: %s", e.name, e.Job, selected.redact(e.Table).Reason)
			return v
		case api.TableRestoring:
			if !e.InStandby { // which opens all of a point or none
				restoring = append(restoring, id)
			}
		}
	}
	v.matching, v.restoring = newIDSet(matching), newIDSet(restoring)
	if !v.ready {
		return v
	}
	switch err := selected.globs.CheckMatched(s.names(selected)); {
	case errors.Is(err, backup.ErrAmbiguous):
		v.err = invalid(err)
	case err != nil:
		v.ready = false
	default:
		// A job that is still writing its tables may add to those that a wildcard matches.
		if v.ready = !s.mayLack(selected); v.ready {
			v.err = s.checkNoneUnopened(selected)
		}
	}
	return v
}

// checkNoneUnopened fails if the tables that match may be only the part that a restore had opened when it was cancelled.
func (s *Snapshot) checkNoneUnopened(selected selection) error {
	for e := range entriesWithin(s.unopened, selected, "") {
		if selected.globs.Match(e.name) && selected.scope.Has(e.name) {
			return api.Errorf(api.Reason_REASON_RESTORE_FAILED, "table %q is missing, since its restore was cancelled; "+
				"restore or create it, or wait for the other tables by name", e.name)
		}
	}
	for _, prefix := range s.head.UnopenedPrefixes {
		if s.mayLackUnder(prefix, selected) {
			return api.Errorf(api.Reason_REASON_RESTORE_FAILED, "a restore that may have had more such tables was cancelled before it had listed them; "+
				"restore the rest, or wait for the tables by name")
		}
	}
	return nil
}
