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
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/internal/process/local"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/transport/rpc"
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
	s := capped(6, 0, gen.Config{Bytes: 1440 * gb, Tables: 2560, Files: 44_000, Thin: true})
	s.Zones, s.Memory, s.Metered, s.Work, s.script = 3, denseMemory, true, Backup, (*run).addScatteredPoints
	add("points/scattered", "a point a minute of 720 GB on each node, beside 200 scattered writes a second for each node, through restarts, and a last one after a freeze", s,
		atMost(pointSeconds, 15), atMost(pointDiskShare, 0.15), atMost(pointAge, 90), atMost(shardsCompared, 0), atMost(lastPointSeconds, 8))
}

// standBy starts a standing backup, and returns once it has a first point.
func (r *run) standBy(every time.Duration) (job *api.Job, err error) {
	job, err = r.Admin.Backup(r.ctx, &api.BackupRequest{Url: r.UploadURL(repositoryName), Repository: true, EveryMs: every.Milliseconds()})
	return r.nextPoint(job, err)
}

// nextPoint returns a standing job once it has one more point, unless err is set.
func (r *run) nextPoint(last *api.Job, err error) (*api.Job, error) {
	limit := timeoutBase + time.Minute
	if last.GetPoints() == 0 { // the first stores everything
		limit = timeoutFloors * timeoutBase
	}
	ctx, cancel := context.WithTimeout(r.ctx, limit)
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

// addScatteredPoints measures three steady points, one after each kind of restart, and a single backup after a freeze. It then checks that.
func (r *run) addScatteredPoints(request *api.RestoreRequest) error {
	const steadyPoints = 3
	r.options.Logf("Restoring the tables, and taking a full point, untimed.")
	if err := r.await(r.submitRestore(request)); err != nil {
		return err
	}
	job, err := r.standBy(time.Minute)
	r.CapDisks(targetDiskRate, targetIOPS)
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
	samples := []nodeSample{r.sample()}
	for range steadyPoints {
		next("steady writes")
		samples = append(samples, r.sample())
	}
	r.notePointCosts("all_", samples, nodeSample{}, nodeSample{})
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
	if err := r.addLastPoint(job, stop); err != nil {
		return err
	}
	// Nodes read for the next point all the time, so the clients' own traffic shows only once there is no standing backup.
	r.CapDisks(targetDiskRate, targetIOPS)
	alone, cancel := context.WithTimeout(r.ctx, time.Minute)
	defer cancel()
	before := r.sample()
	r.scatter(alone)
	r.notePointCosts("point_", samples, before, r.sample())
	return nil
}

// A nodeSample is what the nodes and their disks have done by some time.
type nodeSample struct {
	at    time.Time
	disks []diskWork
	usage reading
}

func (r *run) sample() nodeSample { return nodeSample{time.Now(), r.diskTraffic(), r.readUsage()} }

// notePointCosts records the most that a node has done between two samples, beyond what it did at the rate from one idle sample to another, if any.
func (r *run) notePointCosts(prefix string, samples []nodeSample, idleFrom, idleTo nodeSample) {
	for n, after := range samples[1:] {
		before := samples[n]
		for i := range after.disks {
			work := after.disks[i].since(before.disks[i])
			if idleTo.disks != nil {
				usual, share := idleTo.disks[i].since(idleFrom.disks[i]), after.at.Sub(before.at).Seconds()/idleTo.at.Sub(idleFrom.at).Seconds()
				work = work.since(diskWork{int64(share * float64(usual.bytes)), int64(share * float64(usual.operations))})
			}
			r.setWorst(prefix+"disk_operations", float64(work.operations))
			r.setWorst(prefix+"disk_mb", float64(work.bytes)/mb)
			r.setWorst(prefix+"disk_share", work.seconds()/time.Minute.Seconds())
		}
		r.setWorst("point_node_cpu_seconds", between(before.usage, after.usage, r.Cluster.Nodes()).mostCPU)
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
	if r.CapDisks(0, 0); err == nil {
		r.note(r.checkPointIsLive())
	}
	return err
}

// checkPointIsLive has the nodes read the newest point back, and fails unless its totals are those of the live tables.
func (r *run) checkPointIsLive() error {
	r.options.Logf("Reading the last point and the live tables back. The figures so far: %v", r.Figures)
	job, err := r.follow(r.ctx, r.submitRestore(&api.RestoreRequest{Url: r.UploadURL(repositoryName), VerifyOnly: true}), func(*api.Job) {})
	if err != nil {
		return err
	}
	var live backup.Totals
	stream, err := r.Admin.Verify(r.ctx, &api.VerifyRequest{})
	if err == nil {
		err = rpc.Receive(stream, func(page *api.VerifyResponse) {
			for _, t := range page.Tables {
				live.Add(backup.Totals{Keys: t.Keys, Bytes: t.Bytes, Checksum: t.Checksum})
			}
		})
	}
	if err == nil && (live.Keys != job.KeysVerified || live.Checksum != job.Checksum) {
		return errors.New("the last point differs from the live tables")
	}
	return err
}
