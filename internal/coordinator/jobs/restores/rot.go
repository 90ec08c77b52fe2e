package restores

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/jobs"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/plan/manifest"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

// A comparison, or a reading of a manifest, turns to a mirror as soon as one location fails it. What one machine has seen
// proves nothing, so it is only kept as a suspicion. That is judged afterwards, when no table is closed for it.

const (
	// judgeTimeout bounds the judging of all of a reading's suspicions, but for the time that their downloads need.
	judgeTimeout = 2 * time.Minute
	// slowestJudge is the bytes a second that those downloads are given time for, unless a limit is lower.
	slowestJudge = 256 << 10
	// A node finds an extent damaged once it has had the same wrong bytes so many times in a row.
	rotAnswers = 3
	// So many nodes are asked about an extent, and rotWitnesses of them must find it damaged.
	rotJudges    = 5
	rotWitnesses = 2
)

// RotWarning says that a location has proven damaged.
func RotWarning(url string) string { return "it has found damaged files in the copy at " + url }

// suspects has the first suspicion that each machine has had of each point at each location. It is safe for concurrent use.
type suspects struct {
	mu       sync.Mutex
	heard    map[[3]string]bool
	unjudged []manifest.Suspicion
}

// add keeps a node's suspicion, or with no node the leader's. It does nothing if s is nil.
func (s *suspects) add(node string, found manifest.Suspicion) {
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.heard == nil {
		s.heard = map[[3]string]bool{}
	}
	if key := [3]string{node, found.URL, found.Point}; !s.heard[key] {
		s.heard[key], s.unjudged = true, append(s.unjudged, found)
	}
}

func (s *suspects) take() (unjudged []manifest.Suspicion) {
	s.mu.Lock()
	defer s.mu.Unlock()
	unjudged, s.unjudged = s.unjudged, nil
	return unjudged
}

// noteSuspects keeps those of a node's response.
func (c *comparison) noteSuspects(node string, response *pb.CompareResponse) {
	for _, s := range response.Suspects {
		of := c.newest
		if s.Wanted {
			of = c.want
		}
		if of == nil || s.Mirror < 0 || int(s.Mirror) >= len(c.found.urls) {
			continue
		}
		found := manifest.Suspicion{URL: c.found.urls[s.Mirror], Digest: of.Digest[:], Extent: repository.ExtentOf(s.Extent)}
		if of.Point != nil {
			found.Point = of.Point.ID
		}
		c.found.suspects.add(node, found)
	}
}

// judgeSuspects records in a job the rot that it has met, once it changes no more tables in place.
func (rn *Runner) judgeSuspects(r *run) {
	if jobs.Get(rn, func(*health.View) bool { return catalog.Rewinding(r.job) && r.job.State == pb.JobRecord_RUNNING }) {
		return
	}
	limit := jobs.Get(rn, func(*health.View) int64 { return r.job.RateLimit })
	for _, rot := range rn.proveRot(rn.Context(), rn.request(r.job), limit, r.suspects.take()) {
		rn.noteRot(r.job, rot)
	}
}

// reportRot judges the suspects of a command that has no job. It records any rot with the cluster's backup there, and returns warnings.
func (rn *Runner) reportRot(ctx context.Context, r *api.RestoreRequest, at located) (warnings []string) {
	for _, failed := range at.failed {
		if at.point != "" && errors.Is(failed.Err, backup.ErrInvalid) {
			at.suspects.add("", manifest.Suspicion{URL: failed.URL, Point: at.point, Extent: repository.RootExtent(at.root)})
		}
	}
	for _, rot := range rn.proveRot(ctx, r, r.RateLimit, at.suspects.take()) {
		warnings = append(warnings, RotWarning(rot.URL))
		if job := jobs.Get(rn, func(v *health.View) *pb.JobRecord { return backupOf(v, rot) }); job != nil {
			rn.noteRot(job, rot)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(warnings)))
}

// backupOf returns the last job that has stored a damaged backup, or added to its repository, or nil.
// No other point reads a point's root, so a damaged one counts only if that point is the last good one.
func backupOf(v *health.View, rot manifest.Suspicion) *pb.JobRecord {
	if rot.Digest == nil && rot.Point != v.LastGoodPoint(rot.URL) {
		return nil
	}
	for _, job := range slices.Backward(v.Jobs()) {
		if job.Backup != nil && job.Backup.Request.Url == rot.URL && (rot.Point != "" || bytes.Equal(job.Digest, rot.Digest)) {
			return job
		}
	}
	return nil
}

func (rn *Runner) noteRot(job *pb.JobRecord, rot manifest.Suspicion) {
	if rn.Versions.InUse() < catalog.DamageVersion {
		return
	}
	note := &pb.NoteRot{Job: job.Number, Urls: []string{rot.URL}, Point: rot.Point}
	if err := rn.Propose(&pb.Command{Kind: &pb.Command_NoteRot{NoteRot: note}}); err != nil {
		rn.Log.Warn("the damage of a backup could not be recorded", "error", err)
	}
}

// proveRot returns one true suspicion for each point and location that has any. Its nodes together keep to a rate limit, unless that is zero.
func (rn *Runner) proveRot(ctx context.Context, r *api.RestoreRequest, limit int64, all []manifest.Suspicion) (proven []manifest.Suspicion) {
	if len(all) == 0 {
		return nil
	}
	nodes := jobs.Get(rn, (*health.View).Usable)
	judges := make([]string, min(len(nodes), rotJudges))
	for i := range judges {
		judges[i] = nodes[i*len(nodes)/len(judges)].Name
	}
	share := min(limit, max(limit/int64(max(len(judges), 1)), 1))
	ctx, cancel := context.WithTimeout(ctx, timeToJudge(all, share))
	defer cancel()
	key := rn.KeyFor(r.Plaintext)
	for _, s := range all {
		known := slices.ContainsFunc(proven, func(p manifest.Suspicion) bool { return p.URL == s.URL && p.Point == s.Point })
		if !known && rn.nodesFindDamaged(ctx, judges, share, s, key) && rn.stillServes(ctx, s, key) {
			rn.Log.Warn("a backup is damaged", "url", objstore.Typed(s.URL), "object", s.Extent.Name)
			proven = append(proven, s)
		}
	}
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		rn.Log.Warn("a backup may be damaged, but the store was too slow to confirm it", "url", objstore.Typed(r.Url))
	}
	return proven
}

// timeToJudge allows for downloading one extent of each point and location, with a node's share of a rate limit or with none.
func timeToJudge(all []manifest.Suspicion, share int64) time.Duration {
	const most = 24 * time.Hour
	largest := map[[2]string]int64{}
	for _, s := range all {
		key := [2]string{s.URL, s.Point}
		largest[key] = max(largest[key], s.Extent.Size)
	}
	var seconds float64
	for _, size := range largest {
		seconds += rotAnswers * float64(size) / float64(min(cmp.Or(share, slowestJudge), slowestJudge))
	}
	return judgeTimeout + time.Duration(min(2*seconds, most.Seconds()))*time.Second
}

// nodesFindDamaged has some nodes read an extent at one location. It reports whether enough find it damaged, and none whole.
func (rn *Runner) nodesFindDamaged(ctx context.Context, judges []string, share int64, s manifest.Suspicion, key *backup.Key) bool {
	source := &pb.BackupSource{Urls: []string{s.URL}, RateLimit: share}
	request := &pb.CheckRequest{Source: source, Extents: []*pb.File{repository.ExtentMessage(s.Extent)}, SameAnswers: rotAnswers}
	if s.Digest != nil { // a root's extent is that of its stored bytes
		request.Source.Key = key.ObjectKey()
	}
	answers := make([]error, len(judges))
	ctx, enough := context.WithCancel(ctx)
	defer enough()
	var asking parallel.Tasks
	var damaged atomic.Int32
	for i := range answers {
		asking.Go(func() {
			ctx, conn, end := rn.Reach(ctx, judges[i])
			defer end()
			if _, answers[i] = pb.NewComparisonsClient(conn).Check(ctx, request); status.Code(answers[i]) == codes.DataLoss {
				damaged.Add(1)
			}
			if answers[i] == nil || damaged.Load() >= rotWitnesses {
				enough()
			}
		})
	}
	asking.Wait()
	return damaged.Load() >= rotWitnesses && !slices.Contains(answers, nil)
}

// stillServes reports whether a location has the suspect backup's root, or if that is the suspect, its repository's history.
// A gateway's page, an unmounted share and a copy that lacks the point all look like damage, but for that.
func (rn *Runner) stillServes(ctx context.Context, s manifest.Suspicion, key *backup.Key) bool {
	if s.Digest == nil {
		return manifest.Identify(ctx, []string{s.URL}, objstore.Options{Dial: rn.Dial}, key, repository.Choice{})[0].ShowedHistory()
	}
	pinned := manifest.Request{URL: s.URL, Digest: s.Digest, Point: repository.Choice{ID: s.Point}, Key: key, Dial: rn.Dial}
	return manifest.Open(ctx, pinned, func(*backup.Backup, manifest.Opener) error { return nil }) == nil
}
