package restores

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/jobs"
	"github.com/longshore-db/longshore/internal/coordinator/jobs/parts"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/diff"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

// The tables that a standby has adopted may be the last copy of their writes. It gives them up only for a backup that has those
// writes, and that can be read now. What that backup shares with the newest point need not be read, since the tables keep it.

// checkBytes is about how much of a backup a node reads in one call, within checkTimeout unless the job has a rate limit.
const (
	checkBytes   = 32 << 20
	checkTimeout = 2 * time.Minute
	// After slowCheck, the node's path to the store is tested.
	slowCheck = 3 * time.Second
)

// A saving is a backup that may have all the writes to a cluster's tables.
type saving struct {
	request *api.RestoreRequest
	point   string
	// digest is set if the cluster was frozen for the backup, and still is. Otherwise the tables must be compared with it.
	digest []byte
	// prefix is what the tables' names have before those in the backup.
	prefix string
}

// unsaved marks a check that has shown that no backup stands in for the tables, unlike one that could not be made.
type unsaved struct{ error }

func showsUnsaved(err error) bool { return errors.As(err, new(unsaved)) || damagedOrGone(err) }

// checkSaved says why the writes to some tables are not known to be saved, or is nil.
func (f *follower) checkSaved(ctx context.Context, tables []*pb.TableRecord) error {
	var points []saving
	var frozen *pb.FrozenBackup
	f.Read(func(v *health.View) {
		frozen = v.FrozenBackup()
		for _, job := range v.Jobs() {
			if newest := job.Backup.GetStanding().GetNewest(); newest != nil {
				points = append(points, saving{request: f.job.Request, point: newest.Id})
			} else if job.Point != "" && job.State == pb.JobRecord_SUCCEEDED && job.Standby == 0 && !job.Request.GetVerifyOnly() {
				points = append(points, saving{request: f.job.Request, point: job.Point, prefix: job.Request.GetPrefix()})
			}
		}
	})
	var why error = unsaved{errors.New("the repository has no point of this cluster's tables")}
	if frozen != nil {
		request := &api.RestoreRequest{Url: frozen.Url, Plaintext: frozen.Plaintext, RateLimit: f.job.RateLimit, Token: f.job.Request.Token}
		if why = f.checkSaving(ctx, saving{request: request, point: frozen.Point, digest: frozen.Digest}, tables); why == nil {
			return nil
		}
		why = fmt.Errorf("the backup that this cluster took while frozen cannot stand in for its tables: %w", why)
	}
	slices.SortFunc(points, func(a, b saving) int { return strings.Compare(b.point, a.point) })
	for _, s := range points {
		switch err := f.checkSaving(ctx, s, tables); {
		case errors.Is(err, repository.ErrNoPoint):
		case err != nil && !showsUnsaved(why): // the frozen backup may yet do
			return why
		default:
			return err
		}
	}
	return why
}

func (f *follower) checkSaving(ctx context.Context, s saving, live []*pb.TableRecord) error {
	found, err := f.locateChoice(ctx, s.request, repository.Choice{ID: s.point})
	if err != nil {
		return err
	} else if s.digest != nil && !bytes.Equal(s.digest, found.digest) {
		return unsaved{errors.New("another backup has taken its place")}
	}
	defer f.releaseHolds(s.request, found.urls, 0)
	return f.openComparison(ctx, s.request, found, restoreHold(s.request), func(c *comparison) error {
		saved, err := tablesByName(ctx, c.want, s.prefix)
		if err != nil {
			return err
		}
		slices.SortFunc(live, func(a, b *pb.TableRecord) int { return strings.Compare(saved[a.Name].Name, saved[b.Name].Name) })
		ranges := make([]diff.Range, len(live))
		for i, t := range live {
			ranges[i].Want = saved[t.Name]
		}
		if s.digest == nil {
			if err := f.checkSame(ctx, c, ranges, live); err != nil {
				return err
			}
		}
		return f.checkReadable(ctx, c, ranges)
	})
}

func tablesByName(ctx context.Context, b *backup.Backup, prefix string) (map[string]backup.Table, error) {
	tables, err := b.Tables(ctx, backup.Selection{})
	named := map[string]backup.Table{}
	for _, t := range tables {
		named[prefix+t.Name] = t
	}
	if errors.Is(err, backup.ErrNoMatch) {
		return named, nil
	}
	return named, err
}

// checkSame stops at the first difference between some tables and their ranges in a point.
func (f *follower) checkSame(ctx context.Context, c *comparison, ranges []diff.Range, live []*pb.TableRecord) error {
	names := map[uint64]string{}
	for _, t := range live {
		if names[t.Id] = t.Name; t.Doubt == pb.Doubt_DOUBT_RELOAD {
			return unsaved{fmt.Errorf("table %q has a shard with no whole copy, so it cannot be compared with the last point that this cluster had", t.Name)}
		}
	}
	work := compareWork(f.pathsTo(c.found), &pb.CompareRequest{Source: c.source, CountOnly: true})
	work.Take = func(part *parts.Part, _ string, reply *pb.CompareResponse) ([]byte, error) {
		f.moved("", reply.DownloadedBytes)
		if result := diff.ResultOf(reply.Result); result.Writes() > 0 {
			return nil, unsaved{fmt.Errorf("table %q has writes that are not in point %s, the last that this cluster had", names[part.Table], c.found.point)}
		}
		return reply.Next, nil
	}
	work.Failed = func(part *parts.Part, err error, lasted time.Duration) error {
		return f.comparisonFailed(names[part.Table], err, lasted)
	}
	return parts.Run(ctx, f, c.parts(ctx, ranges, live), work)
}

// checkReadable has the nodes read all that a backup has in some ranges, and that the repository's newest point does not.
func (f *follower) checkReadable(ctx context.Context, c *comparison, ranges []diff.Range) error {
	at, err := f.look(ctx)
	if err != nil {
		return err
	}
	points := f.openPoints(ctx, at)
	defer points.Close()
	newest, err := points.Open(ctx, at.point)
	if err != nil {
		return err
	}
	shared, err := tablesByName(ctx, newest, "")
	if err != nil {
		return err
	}
	for i := range ranges {
		ranges[i].Was = shared[ranges[i].Want.Name]
	}
	group, ctx := parallel.WithContext(ctx)
	group.SetLimit(max(1, len(jobs.Get(f, (*health.View).Usable))))
	request, size, turn := &pb.CheckRequest{Source: c.source}, int64(0), 0
	flush := func() {
		full, first := request, turn
		group.Go(func() error { return f.check(ctx, f.pathsTo(c.found), full, first) })
		request, size, turn = &pb.CheckRequest{Source: c.source}, 0, turn+1
	}
	for pair, err := range diff.Walk(ctx, c.want, newest, ranges) {
		if err != nil {
			return errors.Join(group.Wait(), err)
		}
		for _, e := range pair.Unshared() {
			const perExtent = 4 << 10 // which bounds their number
			if request.Extents, size = append(request.Extents, repository.ExtentMessage(e)), size+e.Size+perExtent; size >= checkBytes {
				flush()
			}
		}
	}
	flush()
	return group.Wait()
}

// check asks one node after another to read some of a backup. One node alone does not show damage, since its mount may be at fault.
func (f *follower) check(ctx context.Context, paths jobs.StorePaths, request *pb.CheckRequest, turn int) error {
	failures := map[string]error{}
	var last error
	damaged := 0
	for range stageTries {
		nodes := slices.DeleteFunc(parts.Readers(jobs.Get(f, (*health.View).Usable), paths.Broken()), func(n *pb.NodeRecord) bool { return failures[n.Name] != nil })
		if len(nodes) == 0 {
			break
		}
		node := nodes[turn%len(nodes)].Name
		f.hindered("it waits for the store, to read the backup that has its tables' writes")
		if last = f.checkAt(ctx, paths, request, node); last == nil {
			f.moved("", 0)
			return nil
		}
		if failures[node] = last; status.Code(last) == codes.DataLoss {
			damaged++
		}
		if damaged == 2 {
			return unsaved{errors.New(status.Convert(last).Message())}
		}
	}
	if last == nil {
		return errors.New("no node can read the backup")
	}
	return errors.New(status.Convert(last).Message())
}

// checkAt has one node read some of a backup. It gives the node up once its path is found to be broken.
func (f *follower) checkAt(ctx context.Context, paths jobs.StorePaths, request *pb.CheckRequest, node string) error {
	ctx, conn, end := f.Reach(ctx, node)
	defer end()
	ctx, giveUp := context.WithCancelCause(ctx)
	var watching parallel.Tasks
	defer watching.Wait()
	defer giveUp(nil)
	watching.Go(func() {
		for began := time.Now(); parallel.Sleep(ctx, slowCheck); paths.Suspect(node, 0) {
			if slices.Contains(paths.Broken(), node) && len(request.Source.Urls) == 1 { // a mirror may serve it
				giveUp(fmt.Errorf("%s cannot reach the store", node))
			} else if request.Source.RateLimit == 0 && time.Since(began) >= checkTimeout {
				giveUp(fmt.Errorf("%s has not read it within %v", node, checkTimeout))
			}
		}
	})
	if _, err := pb.NewComparisonsClient(conn).Check(ctx, request); err != nil {
		return causeOf(ctx, err)
	}
	return nil
}
