package directory

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
)

// wideRest is how many times as long as it took a server rests after looking at many tables for
// a waiter. Waiters with wide patterns thus take at most a fifth of a core together.
const wideRest = 4

// A verdict is how a waiter's tables stand in one snapshot.
type verdict struct {
	tables int64
	ready  bool
	// restoring is one of the tables that a job has yet to open, or has no name.
	restoring entry
	err       error
}

// WaitTables implements api.DirectoryServer.
func (s *Server) WaitTables(ctx context.Context, r *api.WaitTablesRequest) (*api.WaitTablesResponse, error) {
	if len(r.Patterns) == 0 {
		return nil, invalid(errors.New(`name the tables to wait for; "*" means all`))
	}
	selected, err := s.begin(ctx, r.Patterns)
	if err != nil {
		return nil, err
	}
	defer s.brief.watch()()
	key := strings.Join(r.Patterns, "\xff") // patterns are UTF-8, which lacks that byte
	var last verdict
	for snapshot, err := s.brief.fresh(ctx); ; snapshot, err = s.brief.after(ctx, snapshot) {
		if err != nil {
			return nil, err
		}
		// Otherwise a cancelled job's other tables, which are ready, would pass for all of them.
		if awaited := last.restoring; awaited.name != "" && !snapshot.tables.Has(awaited) {
			return nil, api.Errorf(api.Reason_REASON_RESTORE_FAILED, "table %q is gone: job %s was cancelled, or the table was dropped or renamed", awaited.name, awaited.Job)
		}
		if last = s.judge(snapshot, selected, key); last.err != nil {
			return nil, last.err
		} else if last.ready {
			return &api.WaitTablesResponse{Tables: last.tables}, nil
		}
	}
}

// judge finds a verdict. One that looks at many tables is paced, and shared by the waiters with the same key.
func (s *Server) judge(snapshot *Snapshot, selected selection, key string) verdict {
	if snapshot.count(selected, "", fewTables) < fewTables {
		return snapshot.judge(selected)
	}
	return snapshot.verdicts.share(key, func() verdict {
		s.wide <- struct{}{}
		defer func(began time.Time) { time.AfterFunc(wideRest*time.Since(began), func() { <-s.wide }) }(time.Now())
		return snapshot.judge(selected)
	})
}

// verdicts remembers a bounded number of a snapshot's verdicts.
type verdicts struct {
	mu    sync.Mutex
	byKey map[string]func() verdict
}

func (v *verdicts) share(key string, find func() verdict) verdict {
	const most = 1024
	v.mu.Lock()
	shared := v.byKey[key]
	if shared == nil {
		if v.byKey == nil || len(v.byKey) == most {
			v.byKey = map[string]func() verdict{}
		}
		shared = sync.OnceValue(find)
		v.byKey[key] = shared
	}
	v.mu.Unlock()
	return shared()
}

func (s *Snapshot) judge(selected selection) verdict {
	v := verdict{ready: true}
	for e := range s.within(selected.ranges, "") {
		if !selected.globs.Match(e.name) {
			continue
		}
		v.tables++
		v.ready = v.ready && e.Table.State == api.TableReady
		switch e.Table.State {
		case api.TableFailed:
			v.err = api.Errorf(api.Reason_REASON_RESTORE_FAILED, "table %q has failed in job %s: %s", e.name, e.Job, e.Table.Reason)
			return v
		case api.TableRestoring:
			v.restoring = e
		}
	}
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
		v.ready = !slices.ContainsFunc(selected.ranges, func(r backup.NameRange) bool { return !r.Single() && s.mayBeClaimed(r) })
	}
	return v
}
