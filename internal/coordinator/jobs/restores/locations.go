package restores

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/jobs"
	"github.com/longshore-db/longshore/internal/coordinator/restore"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/plan/manifest"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

// A backup is identified by its root's digest, so a restore may read it from several locations. Whatever is read
// from any of them is checked against that digest. The checks here only catch an operator's mistake early.

// requestURLs returns the locations that a request names.
func requestURLs(r *api.RestoreRequest) []string { return slices.Concat([]string{r.Url}, r.Mirrors) }

// normalizeLocations checks a request's URLs, and leaves each once, in its canonical spelling.
func normalizeLocations(r *api.RestoreRequest) (err error) {
	urls := requestURLs(r)
	for i, url := range urls {
		if urls[i], err = jobs.NormalizeURL(url); err != nil {
			return err
		}
	}
	if urls, err = catalog.MergeLocations(urls); err == nil {
		r.Url, r.Mirrors = urls[0], urls[1:]
	}
	return err
}

// located says where a backup can be read.
type located struct {
	urls   []string
	digest []byte
	point  string                 // its id, if it is a recovery point
	root   *backup.Backup         // as in manifest.Identity
	only   func(name string) bool // as in manifest.Request
	// followed says that a standby has begun with an earlier point, so its patterns need no longer all match.
	followed bool
	planner  uint32 // the plan.Version that its job began with, or zero for a new job
	// home is where the repository's owner adds points, if atHome is set. Otherwise it is the first of urls, which may all lag.
	home       manifest.Identity
	atHome     bool
	unreadable []string            // a sentence for each location that is left out of urls
	failed     []manifest.Identity // those locations
	suspects   *suspects           // gets whatever seems damaged as the backup is read, unless it is nil
}

// locateBackup finds the backup that a request means. If its locations are copies that have the point of an
// unfinished job which it repeats, that is the point, though they may have newer ones.
func (rn *Runner) locateBackup(ctx context.Context, r *api.RestoreRequest) (located, error) {
	found, err := rn.locateChoice(ctx, r, rn.choosePoint(r))
	if err != nil || found.point == "" {
		return found, err
	}
	candidates := jobs.Get(rn, func(v *health.View) []*pb.JobRecord {
		repeated, _ := findJob(v, r, found.digest)
		return slices.DeleteFunc(v.Jobs(), func(job *pb.JobRecord) bool {
			return repeated != nil || job.Point == "" || !mayRepeat(job, r) || !sameChoice(job.Request, r)
		})
	})
	for _, job := range candidates {
		if older, err := rn.locateChoice(ctx, r, repository.Choice{ID: job.Point}); err == nil && bytes.Equal(older.digest, job.Digest) {
			return older, nil
		}
	}
	return found, nil
}

// locateChoice finds which of a request's locations can be read. It fails if none can, or if two hold different backups.
func (rn *Runner) locateChoice(ctx context.Context, r *api.RestoreRequest, choice repository.Choice) (located, error) {
	var added string
	var takeOvers map[string]string
	rn.Read(func(v *health.View) { added, takeOvers = lastAdded(v, requestURLs(r), choice.AsOf) }) // first, since a backup may be adding another
	identities := rn.identify(ctx, r, choice)
	found, err := rn.locateAmong(ctx, r, choice, identities, false)
	switch {
	case err != nil || choice.AsOf.IsZero():
		return found, err
	case !slices.ContainsFunc(identities, func(at manifest.Identity) bool { return at.Settles(added) && !rn.mayHaveLeft(ctx, at, takeOvers) }):
		return located{}, fmt.Errorf("%w for that time: this cluster has since added a point there that the history lacks, or has taken over another URL, "+
			"so the repository may have been put back or moved; pass --point %s for the last that is there", repository.ErrNoPoint, found.point)
	case rn.hasReplacedOwner(found):
		return located{}, fmt.Errorf("point %s may be from the wrong cluster: this one was promoted in its place, and may have served at that time; "+
			"if that cluster had the right data, pass --point %[1]s", found.point)
	}
	return found, nil
}

// lastAdded returns ids that the history at some URLs must have reached, unless it was put back or the repository has moved:
// that of the last point which the cluster remembers storing there, if any, and by other URL that of the last take-over until a time.
func lastAdded(v *health.View, urls []string, until time.Time) (id string, takeOvers map[string]string) {
	takeOvers = map[string]string{}
	for _, job := range v.Jobs() {
		b, submitted := job.Backup, time.UnixMilli(job.SubmittedMs)
		switch {
		case b == nil:
		case slices.Contains(urls, b.Request.Url) && job.State == pb.JobRecord_SUCCEEDED:
			id = max(id, job.Point)
		case slices.Contains(urls, b.Request.Url):
			id = max(id, b.Standing.GetNewest().GetId())
		case b.Request.TakeOver && submitted.Before(until):
			takeOvers[b.Request.Url] = max(takeOvers[b.Request.Url], repository.PointID(submitted.Add(-time.Millisecond), b.Folder))
		}
	}
	return id, takeOvers
}

// otherHistoryTimeout is how long a restore waits for the history at a URL that it does not name.
const otherHistoryTimeout = 10 * time.Second

// mayHaveLeft reports whether a location's history ends before one of the take-overs, of what is not shown to be another repository.
func (rn *Runner) mayHaveLeft(ctx context.Context, at manifest.Identity, takeOvers map[string]string) bool {
	ctx, cancel := context.WithTimeout(ctx, otherHistoryTimeout)
	defer cancel()
	for url, id := range takeOvers {
		if at.Settles(id) {
			continue
		}
		var other *repository.State
		err := jobs.UseStore(ctx, url, objstore.Options{Dial: rn.Dial, Existing: "."}, func(store objstore.RetryingStore) (err error) {
			other, err = repository.ReadState(ctx, repository.Recent(store))
			return err
		})
		if err != nil || !at.IsUnrelated(other) {
			return true
		}
	}
	return false
}

// hasReplacedOwner reports whether this cluster was promoted in place of that of a point, in a way that has not reached the repository.
// Each promotion counts until the history shows this cluster after it, or a standby has taken the place of its tables.
func (rn *Runner) hasReplacedOwner(at located) bool {
	own, source := rn.clusterID(), at.root.Point.Cluster
	return source != own && jobs.Get(rn, func(v *health.View) bool {
		return slices.ContainsFunc(v.Jobs(), func(job *pb.JobRecord) bool {
			return v.PromotionStands(job) && job.Following.Source == source && !at.home.HasOwnedSince(own, job.Point)
		})
	})
}

func (rn *Runner) identify(ctx context.Context, r *api.RestoreRequest, choice repository.Choice, bookmarks ...*repository.Bookmarks) []manifest.Identity {
	return manifest.Identify(ctx, requestURLs(r), objstore.Options{Dial: rn.Dial}, rn.KeyFor(r.Plaintext), choice, bookmarks...)
}

func (rn *Runner) locateAmong(ctx context.Context, r *api.RestoreRequest, choice repository.Choice, identities []manifest.Identity, followed bool) (found located, _ error) {
	var firstErr error
	found.followed = followed
	found.home, found.atHome = manifest.Home(identities)
	options, key := objstore.Options{Dial: rn.Dial}, rn.KeyFor(r.Plaintext)
	if choice.ID == "" {
		if err := manifest.CheckChoice(ctx, identities, options, key, backup.Selection{Include: r.Tables, Exclude: r.Exclude, Lenient: followed}, r.Follow); err != nil {
			return located{}, err
		}
	}
	for _, at := range identities {
		switch {
		case at.Err != nil:
			firstErr, found.failed = cmp.Or(firstErr, at.Err), append(found.failed, at)
			found.unreadable = append(found.unreadable, pb.Sendable(fmt.Sprintf("cannot read the backup at %s: %v", objstore.Typed(at.URL), at.Err)))
		case found.digest != nil && !bytes.Equal(at.Backup.Digest[:], found.digest):
			return located{}, fmt.Errorf("%s holds a different backup than %s: its digest is %x, not %x; a mirror must be an exact copy",
				objstore.Typed(at.URL), objstore.Typed(found.urls[0]), at.Backup.Digest[:], found.digest)
		default:
			if found.urls == nil && !found.atHome {
				found.home = at
			}
			found.urls, found.digest, found.root = append(found.urls, at.URL), at.Backup.Digest[:], at.Backup
		}
	}
	if found.digest == nil {
		return located{}, firstErr
	}
	if found.root.Point != nil {
		found.point = found.root.Point.ID
	}
	return found, nil
}

// checkResumeFrom normalizes the URL that a request to resume names, if any, and fails unless the nodes can read the job's backup there.
func (rn *Runner) checkResumeFrom(ctx context.Context, job *pb.JobRecord, r *api.ControlJobRequest) (warnings []string, err error) {
	if r.From == "" || rn.Answer(r.Token) != nil {
		return nil, nil
	}
	if r.From, err = jobs.NormalizeURL(r.From); err != nil {
		return nil, api.Errorf(api.Reason_REASON_INVALID, "%v", err)
	}
	request, urls := rn.request(job), []string{r.From}
	at := manifest.Identify(ctx, urls, objstore.Options{Dial: rn.Dial}, rn.KeyFor(request.Plaintext), repository.Choice{ID: job.Point})[0]
	switch {
	case at.Err != nil:
		return nil, fmt.Errorf("cannot read the backup at %s, so job %s is unchanged: %w", objstore.Typed(r.From), job.Id, at.Err)
	case !bytes.Equal(at.Backup.Digest[:], job.Digest):
		return nil, fmt.Errorf("%s holds a different backup than job %s restores: its digest is %x, not %x; the job is unchanged",
			objstore.Typed(r.From), job.Id, at.Backup.Digest, job.Digest)
	}
	if err := rn.Informed(ctx); err != nil {
		return nil, err
	}
	if err := rn.checkAccess(ctx, request, located{urls: urls, digest: job.Digest, point: job.Point}); err != nil {
		return nil, err
	}
	if warnings, err = rn.holdAtAdded(ctx, request, at.Backup, urls, urls, r.WithoutHold); err != nil {
		return nil, err
	}
	more, err := rn.adoptRevocationsAt(ctx, request, located{urls: urls, root: at.Backup}, r.AllowMissingRevocations)
	return append(warnings, more...), err
}

// resume returns the commands that let a restore go on, from another location unless that is empty.
func resume(v *health.View, job *pb.JobRecord, from string) ([]*pb.Command, error) {
	cancelled := job.State == pb.JobRecord_CANCELLED
	if cancelled && from != "" && v.NeedsBackup(job) { // it stays cancelled, and its late replicas get the copy
		return []*pb.Command{{Kind: &pb.Command_AddLocations{AddLocations: &pb.AddLocations{Job: job.Number, Urls: []string{from}}}}}, nil
	}
	commands, err := restore.Resume(v, job)
	if err != nil || from == "" || cancelled {
		return commands, err
	}
	move, err := readFirst(job, from)
	return append(move, commands...), err
}

// readFirst returns the command that has a job try urls before its other locations, or none if it does.
func readFirst(job *pb.JobRecord, urls ...string) ([]*pb.Command, error) {
	if merged, err := catalog.MergeLocations(urls, job.URLs()); err != nil || slices.Equal(merged, job.URLs()) {
		return nil, err
	}
	return []*pb.Command{{Kind: &pb.Command_AddLocations{AddLocations: &pb.AddLocations{Job: job.Number, Urls: urls}}}}, nil
}

// checkAccess fails unless enough nodes can read a backup at one of its URLs. Nodes that cannot will copy from their peers,
// so a majority is enough, unless the request forbids that. A dry run reports every such node, while there is time to mend it.
func (rn *Runner) checkAccess(ctx context.Context, r *api.RestoreRequest, at located) (firstErr error) {
	for _, url := range at.urls {
		err := rn.CheckAccess(ctx, &pb.Probe{Url: url, Digest: at.digest, Point: at.point}, r.Source != api.Source_SOURCE_STORE && !r.DryRun)
		if err == nil {
			return nil
		}
		firstErr = cmp.Or(firstErr, err)
	}
	return firstErr
}

func (rn *Runner) request(job *pb.JobRecord) *api.RestoreRequest {
	return jobs.Get(rn, func(*health.View) *api.RestoreRequest { return job.Request })
}
