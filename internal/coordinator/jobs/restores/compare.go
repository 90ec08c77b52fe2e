package restores

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/jobs"
	"github.com/longshore-db/longshore/internal/coordinator/jobs/parts"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/plan/manifest"
	"github.com/longshore-db/longshore/internal/storage/diff"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

// A comparison is a backup that live tables are being compared with.
type comparison struct {
	found  located
	want   *backup.Backup
	source *pb.BackupSource
	// newest, unless it is nil, is the last point of the cluster's standing backup to the same repository. Replicas know
	// which keys have been written since its cut.
	newest *backup.Backup
	cut    uint64
}

// openComparison calls use with the backup that a request has found. Unless hold is zero, it may take that for another point, and the caller releases it.
func (rn *Runner) openComparison(ctx context.Context, r *api.RestoreRequest, found located, hold repository.Hold, use func(*comparison) error) error {
	request, c := rn.manifestRequest(r, found), &comparison{found: found}
	var url string
	var point *pb.AddedPoint
	rn.Update(func(v *health.View) {
		share := max(r.RateLimit/int64(max(len(v.Usable()), 1)), 1)
		c.source = &pb.BackupSource{Urls: found.urls, Key: request.Key.ObjectKey(), RateLimit: min(r.RateLimit, share)}
		for _, job := range v.RunningBackups() {
			if b := job.Backup; b.Standing.GetBaseline() != 0 && slices.Contains(found.urls, b.Request.Url) {
				url, point, c.cut = b.Request.Url, b.Standing.Newest, b.Standing.Baseline
			}
		}
		v.ComparedCuts = append(v.ComparedCuts, c.cut)
	})
	defer rn.Update(func(v *health.View) {
		at := slices.Index(v.ComparedCuts, c.cut)
		v.ComparedCuts = slices.Delete(v.ComparedCuts, at, at+1)
	})
	return manifest.Open(ctx, request, func(want *backup.Backup, open manifest.Opener) error {
		if c.want = want; point == nil {
			return use(c)
		}
		newest, err := open(url, point.Id, point.Digest)
		if err == nil && point.Id != found.point && hold.Kind != "" {
			err = rn.holdAt(ctx, hold, newest, []string{url}, holdTimeout)[0]
		}
		if err == nil {
			c.newest = newest
		} else {
			rn.Log.Info("a comparison cannot use the newest point, and will read every pair", "error", err)
		}
		return use(c)
	})
}

// pathsTo returns the nodes' paths to a backup.
func (rn *Runner) pathsTo(at located) jobs.StorePaths {
	return rn.PathsToBackup(at.urls, at.digest, at.point)
}

// parts yields the parts for some ranges, which are in order. live has the table of each, or nil to compare it with no pairs.
func (c *comparison) parts(ctx context.Context, ranges []diff.Range, live []*pb.TableRecord) iter.Seq2[parts.Part, error] {
	return func(yield func(parts.Part, error) bool) {
		newest, cut := c.newest, c.cut
		ranges := slices.Clone(ranges)
		var had []backup.Table
		if newest != nil && len(ranges) > 0 {
			had, _ = newest.TablesBetween(ctx, ranges[0].Want.Name, ranges[len(ranges)-1].Want.Name) // they only save work
		}
		for i := range ranges {
			r := &ranges[i]
			at, found := slices.BinarySearchFunc(had, r.Want.Name, func(t backup.Table, name string) int { return cmp.Compare(t.Name, name) })
			if r.Was = (backup.Table{}); found && live[i] != nil && had[at].SourceID == live[i].Id {
				r.Was = had[at]
			}
		}
		for pair, err := range diff.Walk(ctx, c.want, newest, ranges) {
			part := parts.Part{Pair: pair}
			if err == nil {
				if part.Table, part.Version = live[pair.Range].GetId(), live[pair.Range].GetVersion(); ranges[pair.Range].Was.Name != "" {
					part.Baseline = cut
				}
			}
			if !yield(part, err) {
				return
			}
		}
	}
}
