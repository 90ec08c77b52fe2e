package restores

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strings"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/plan/manifest"
)

// A standby that replaces tables removes a live one that the newest point lacks only if it is known to belong to the repository:
// it was restored from there under its name, or the cluster's last point there has it. Since nothing checks that its
// writes are saved, the second does not count for a standby that discards writes. Any other table is the cluster's own, and stays.

// ownTables returns a test for the live tables that stay.
func (rn *Runner) ownTables(ctx context.Context, r *api.RestoreRequest, at located) (func(*pb.TableRecord) bool, error) {
	here := func(url string) bool { return slices.Contains(requestURLs(r), url) }
	restored := map[uint64]bool{} // by job
	var added []string
	rn.Read(func(v *health.View) {
		for _, job := range v.Jobs() {
			restored[job.Number] = job.Request != nil && job.Request.Prefix == r.Prefix && slices.ContainsFunc(job.URLs(), here)
			if id := cmp.Or(job.Backup.GetStanding().GetNewest().GetId(), job.Point); id != "" && job.Backup != nil && !r.DiscardWrites {
				added = append(added, id)
			}
		}
	})
	points := manifest.OpenPoints(ctx, rn.manifestRequest(r, at))
	defer points.Close()
	listed, err := tablesAt(ctx, points, at.point, r.Prefix)
	if err != nil {
		return nil, err
	}
	var backedUp map[string]backup.Table
	for _, id := range slices.Backward(slices.Sorted(slices.Values(added))) {
		if backedUp, err = tablesAt(ctx, points, id, ""); err == nil {
			break
		} else if !damagedOrGone(err) {
			return nil, err
		}
	}
	return func(t *pb.TableRecord) bool {
		wasRestored := restored[t.Job] && t.Name == cmp.Or(t.RestoredName, t.Name)
		return t.Standby == 0 && listed[t.Name].Name == "" && !wasRestored && backedUp[t.Name].SourceID != t.Id
	}, nil
}

func tablesAt(ctx context.Context, points *manifest.Points, id, prefix string) (map[string]backup.Table, error) {
	b, err := points.Open(ctx, id)
	if err != nil {
		return nil, err
	}
	tables, err := tablesByName(ctx, b, prefix)
	if err != nil {
		return nil, err
	}
	return tables, nil
}

// findOwn sets the follower's isOwn.
func (f *follower) findOwn(ctx context.Context) error {
	at, err := f.look(ctx)
	if err == nil {
		f.isOwn, err = f.ownTables(ctx, f.job.Request, at)
	}
	return err
}

// describeUnlisted names the selected live tables that the newest point lacks, and says what becomes of them.
func (s *submission) describeUnlisted(ctx context.Context) (warnings []string, _ error) {
	selected, err := backup.Selection{Include: s.r.Tables, Exclude: s.r.Exclude}.Matcher()
	if err != nil {
		return nil, err
	}
	listed := map[string]bool{}
	for _, t := range s.m.Tables {
		listed[t.Name] = true
	}
	var unlisted []*pb.TableRecord
	for t := range s.Layout().TablesIn(keys.TablesSpan(0, math.MaxInt64)) {
		if name, under := strings.CutPrefix(t.Name, s.r.Prefix); under && selected(name) && !listed[name] && t.Shown() == pb.TableRecord_READY {
			unlisted = append(unlisted, t)
		}
	}
	if len(unlisted) == 0 {
		return nil, nil
	}
	isOwn, err := s.ownTables(ctx, s.r, s.found)
	if err != nil {
		return nil, err
	}
	var stay, leave []string
	for _, t := range unlisted {
		if isOwn(t) {
			stay = append(stay, t.Name)
		} else {
			leave = append(leave, t.Name)
		}
	}
	if len(stay) > 0 {
		warnings = append(warnings, "these tables stay as they are, since the newest point lacks them and they are not known to be the repository's: "+units.Some(stay))
	}
	if len(leave) > 0 {
		warnings = append(warnings, "these tables go when the standby applies its first point, which lacks them: "+units.Some(leave))
	}
	return warnings, nil
}
