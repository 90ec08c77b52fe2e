package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/internal/process/local"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

const (
	pointSeconds     = "point_seconds"
	pointDiskShare   = "point_disk_share"
	shardsCompared   = "shards_compared"
	lastPointSeconds = "last_point_seconds"
)

const (
	// scatteredRate is the writes a second for each node.
	scatteredRate = 200
	// A disk's time is worked out from a node's reads, as if it had these caps and no page cache.
	targetIOPS     = 3000
	targetDiskRate = 55 << 20
)

func addScattered(add adder) {
	s := capped(6, 0, gen.FixedFiles(12, 24*gb, 32*mb, 0))
	s.Zones, s.Work, s.script = 3, Backup, (*run).addScatteredPoints
	add("points/scattered", "a point a minute beside 200 scattered writes a second for each node, through restarts, and a last one after a freeze", s,
		atMost(pointSeconds, 15), atMost(pointDiskShare, 0.15), atMost(pointAge, 90), atMost(shardsCompared, 0), atMost(lastPointSeconds, 8))
}

// standBy starts a standing backup, and returns once it has a first point.
func (r *run) standBy(every time.Duration) (job *api.Job, err error) {
	job, err = r.Admin.Backup(r.ctx, &api.BackupRequest{Url: r.UploadURL(repositoryName), Repository: true, EveryMs: every.Milliseconds()})
	return r.nextPoint(job, err)
}

// nextPoint returns a standing job once it has one more point, unless err is set.
func (r *run) nextPoint(last *api.Job, err error) (*api.Job, error) {
	ctx, cancel := context.WithTimeout(r.ctx, timeoutBase+time.Minute)
	defer cancel()
	job := last
	for err == nil && job.Points == last.Points {
		if parallel.Sleep(ctx, pollInterval); job.Ended() {
			return job, fmt.Errorf("the standing backup has ended: %s", describe(job))
		}
		phase := job.Phase
		if job, err = r.Admin.GetJob(ctx, &api.GetJobRequest{Id: last.Id}); err == nil && job.Points == 0 && job.Phase != phase {
			r.options.Logf("The first point is in its %s phase after %.1f s.", job.Phase, job.Seconds)
		}
	}
	return job, err
}

func (r *run) cancelJob(id string) error {
	_, err := r.Admin.ControlJob(r.ctx, &api.ControlJobRequest{Id: id, Action: api.ControlJobRequest_ACTION_CANCEL})
	return err
}

func (r *run) setWorst(figure string, value float64) { r.set(figure, max(r.Figures[figure], value)) }

// addScatteredPoints measures three steady points, one after each kind of restart, and a single backup after a freeze. It then restores that.
func (r *run) addScatteredPoints(*api.RestoreRequest) error {
	const steadyPoints = 3
	r.options.Logf("Restoring the tables, and taking a full point, untimed.")
	if err := r.restoreUntimed(&api.RestoreRequest{Url: r.backup.URL}); err != nil {
		return err
	}
	job, err := r.standBy(time.Minute)
	writing, stop := context.WithCancel(r.ctx)
	var writer sync.WaitGroup
	defer writer.Wait()
	defer stop()
	writer.Go(func() { r.scatter(writing) })
	next := func(after string) {
		last := job
		if job, err = r.nextPoint(job, err); err == nil {
			seconds := time.Since(time.UnixMilli(job.AsOfUnixMs)).Seconds()
			r.options.Logf("After %s, point %d read %d shards, compared %d, added %d bytes and took %.1f s.", after, job.Points, job.ShardsRead, job.ShardsCompared, job.AddedBytes, seconds)
			r.setWorst(pointSeconds, seconds)
			r.setWorst(shardsCompared, float64(job.ShardsCompared))
			r.setWorst(pointAge, time.Since(time.UnixMilli(last.AsOfUnixMs)).Seconds())
		}
	}
	next("the first")
	r.set(pointAge, 0) // the first point's age includes its own copying
	for range steadyPoints {
		parallel.Sleep(r.ctx, time.Until(time.Now().Truncate(time.Minute).Add(time.Minute-pollInterval)))
		before := r.readUsage()
		next("steady writes")
		r.notePointCosts(before, r.readUsage())
	}
	err = cmp.Or(err, r.noteManifest(job))
	zone := r.Cluster.Nodes()[0].Zone
	for _, restart := range []struct {
		what  string
		which func(local.Process) bool
	}{
		{"a node's restart", func(p local.Process) bool { return p == r.Cluster.Nodes()[1] }},
		{"a zone's restart", func(p local.Process) bool { return p.Zone == zone }},
	} {
		for _, p := range r.Cluster.Processes() {
			if restart.which(p) {
				err = cmp.Or(err, r.Cluster.Kill(p.Name), r.Cluster.Start(p.Name))
			}
		}
		next(restart.what)
	}
	err = cmp.Or(err, r.restartLeadingCoordinator())
	if next("the leader's restart"); err != nil {
		return err
	}
	return r.addLastPoint(job, stop)
}

// notePointCosts records the most that a node has read from just before a point until its end.
func (r *run) notePointCosts(before, after reading) {
	for _, p := range r.Cluster.Nodes() {
		from, to := before.costs[p.Name], after.costs[p.Name]
		calls, bytes := float64(to.readCalls-from.readCalls), float64(to.readBytes-from.readBytes)
		r.setWorst("point_reads", calls)
		r.setWorst("point_read_mb", bytes/mb)
		r.setWorst("point_node_cpu_seconds", to.cpu-from.cpu)
		r.setWorst(pointDiskShare, max(calls/targetIOPS, bytes/targetDiskRate)/time.Minute.Seconds())
	}
}

// noteManifest records the size of the pages that a job's newest point has added.
func (r *run) noteManifest(job *api.Job) error {
	store, err := objstore.Open(r.ctx, r.UploadDir(repositoryName), objstore.Options{})
	if err != nil || job == nil {
		return err
	}
	const folderDigits = 8 // that end a point's id
	var size int64
	err = objstore.Retrying(store).List(r.ctx, "pages", func(e objstore.Entry) {
		if strings.HasPrefix(e.Name, "pages/"+job.Point[len(job.Point)-folderDigits:]) {
			size += e.Size
		}
	})
	r.set("point_manifest_mb", float64(size)/mb)
	r.set("point_added_mb", float64(job.AddedBytes)/mb)
	return errors.Join(err, store.Close())
}

// addLastPoint times what a planned move waits for, and checks that point.
func (r *run) addLastPoint(standing *api.Job, stopWriting func()) error {
	parallel.Sleep(r.ctx, 10*time.Second)
	if _, err := r.Admin.Freeze(r.ctx, &api.FreezeRequest{}); err != nil {
		return err
	}
	stopWriting()
	err := r.timeJob(func(ctx context.Context, each func(*api.Job)) (*api.Job, error) {
		return r.follow(ctx, r.submitPoint, each)
	})
	r.set(lastPointSeconds, r.Seconds)
	if err = cmp.Or(err, r.cancelJob(standing.Id)); err == nil {
		_, err = r.Admin.Freeze(r.ctx, &api.FreezeRequest{Unfreeze: true})
	}
	if err == nil {
		r.note(cmp.Or(r.restoreUntimed(&api.RestoreRequest{Url: r.UploadURL(repositoryName), Prefix: copyPrefix}), r.compareCopy()))
	}
	return err
}
