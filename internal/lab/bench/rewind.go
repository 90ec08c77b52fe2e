package bench

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/internal/plan"
)

// These figures compare a rollback with loading three copies of its tables beside the old ones, at the disks' full rate.
const (
	writesOverReload    = "writes_over_reload"
	roomOverReload      = "room_over_reload"
	downloadsOverReload = "downloads_over_reload"
	timeOverReload      = "time_over_reload"
	pauseSeconds        = "pause_seconds"
)

const (
	damagedShare = 0.01
	// tenantBytes is the mean size of the target's tenants.
	tenantBytes = 1800 * mb
)

// addRewinds adds the rows on rolling tables back after 1% of their keys have been changed.
func addRewinds(add adder) {
	s := capped(6, 0, gen.Config{Bytes: 1440 * gb, Tables: 80_000, TenantTables: 4, Files: 120_000, Thin: true})
	s.Zones, s.Memory, s.Metered, s.script = 3, denseMemory, true, rewind{tenant: true}.run
	add("rewind/tenant", "roll back 1% of one of 20,000 tenants, on nearly full disks, while the others are used", s,
		atMost(pauseSeconds, 3), atMost(p99OverUsual, 1.5), atMost(clientErrors, 0))
	s.Data, s.script = gen.Config{Bytes: 360 * gb, Tables: 1, Files: 11_000, Thin: true}, rewind{}.run
	small := []Goal{atMost(writesOverReload, 0.1), atMost(roomOverReload, 0.1)}
	add("rewind/uniform", "roll back 1% of the keys of a table of 360 GB", s, append(small, atMost(downloadsOverReload, 1.01/replicas))...)
	s.script = rewind{clustered: true}.run
	add("rewind/clustered", "the same in one range, beside a standing backup", s, append(small, atMost(downloadsOverReload, 0.05), atMost(timeOverReload, 0.05))...)
}

// A rewind says what to damage.
type rewind struct{ tenant, clustered bool }

func (how rewind) run(r *run, restore *api.RestoreRequest) error {
	d := r.backup.Dataset
	r.options.Logf("Restoring the tables, untimed.")
	if err := r.await(r.submitRestore(restore)); err != nil {
		return err
	}
	request := proto.CloneOf(restore)
	request.Id, request.Replace = "rollback", true
	damaged, stored := func(int) bool { return true }, float64(r.Bytes)
	if how.tenant {
		var first int
		first, stored = r.typicalTenant()
		damaged = func(t int) bool { return t/d.TenantTables == first/d.TenantTables }
		request.Tables, request.GroupBy = []string{plan.GroupName(d.TableName(first), gen.TenantSeparator) + "*"}, gen.TenantSeparator
	} else {
		request.MaxPauseMs = time.Hour.Milliseconds()
	}
	var standing *api.Job
	var err error
	if how.clustered {
		standing, err = r.standBy(time.Minute)
		request.Url, request.Point = r.UploadURL(repositoryName), standing.GetPoint()
	}
	r.options.Logf("Changing 1%% of the keys of %.0f MB.", stored/mb)
	if err := cmp.Or(err, r.damage(damaged, how.clustered)); err != nil {
		return err
	} else if how.clustered {
		if _, err := r.nextPoint(standing, nil); err != nil {
			return err
		}
	}
	r.CapDisks(targetDiskRate, targetIOPS)
	if r.note(r.timeRewind(request, damaged, stored)); len(r.Problems) == 0 {
		r.options.Logf("Reading every key back.")
		r.CapDisks(0, 0)
		r.note(cmp.Or(r.ReadBack(r.ctx, r.backup, ""), r.VerifyReplicas(r.ctx, r.backup, "")))
	}
	return nil
}

// typicalTenant returns the first table, and about the stored bytes, of the tenant whose size is nearest to tenantBytes.
func (r *run) typicalTenant() (first int, stored float64) {
	d := r.backup.Dataset
	_, pairs := pairAt(d)
	for t := 0; t < d.Tables; t += d.TenantTables {
		var bytes float64
		for i := t; i < min(t+d.TenantTables, d.Tables); i++ {
			bytes += float64(r.Bytes) * float64(d.Keys(i)) / float64(pairs)
		}
		if math.Abs(bytes-tenantBytes) < math.Abs(stored-tenantBytes) {
			first, stored = t, bytes
		}
	}
	return first, stored
}

// damage changes damagedShare of the keys of some tables: eight in ten are updates, one is an insert and one a deletion.
func (r *run) damage(chosen func(table int) bool, clustered bool) error {
	const writers = 16
	d := r.backup.Dataset
	all, ctx := errgroup.WithContext(r.ctx)
	for n := range int64(writers) {
		all.Go(func() (err error) {
			w, random := r.Client.NewWriter(ctx), rand.New(rand.NewPCG(r.Seed, uint64(4+n)))
			for t := range d.Tables {
				count := int64(damagedShare * float64(d.Keys(t)))
				for i := n * count / writers; chosen(t) && i < (n+1)*count/writers && err == nil; i++ {
					position := d.Keys(t)/2 + i
					if !clustered {
						position = int64((float64(i) + random.Float64()) / damagedShare)
					}
					key, _ := d.Pair(t, position)
					switch _, value := d.Pair(t, random.Int64()); i % 10 {
					case 0:
						err = w.Delete(d.TableName(t), key)
					case 1:
						err = w.Put(d.TableName(t), append(key, '+'), value)
					default:
						err = w.Put(d.TableName(t), key, value)
					}
				}
			}
			return cmp.Or(err, w.Flush())
		})
	}
	return all.Wait()
}

// timeRewind times a rollback while clients read the damaged tables, and use any others.
func (r *run) timeRewind(request *api.RestoreRequest, damaged func(table int) bool, stored float64) error {
	d := r.backup.Dataset
	others := workload{client: r.Client, dataset: d, rate: scatteredRate * r.Nodes, usable: func(t int) bool { return !damaged(t) }}
	var usual, seen latencies
	if request.GroupBy != "" {
		others.runFor(r.ctx, referenceTime) // fills the caches
		usual = others.runFor(r.ctx, referenceTime)
	}
	running, stop := context.WithCancel(r.ctx)
	defer stop()
	var beside sync.WaitGroup
	var longest time.Duration
	var room int64
	beside.Go(func() {
		if request.GroupBy != "" {
			seen = others.run(r.ctx, running)
		}
	})
	beside.Go(func() { longest = r.longestWait(running, damaged) })
	beside.Go(func() {
		for first := r.diskUsed(); parallel.Sleep(running, diskInterval/2); {
			room = max(room, r.diskUsed()-first)
		}
	})
	profiled := r.profile(new(api.ListNodesResponse))
	began, written, downloaded, usage := time.Now(), r.diskWrites(), r.Meter.Stats().Bytes, r.readUsage()
	job, err := r.follow(r.ctx, r.submitRestore(request), func(*api.Job) {})
	r.Seconds = time.Since(began).Seconds()
	r.set(downloadsOverReload, float64(r.Meter.Stats().Bytes-downloaded)/(replicas*stored))
	r.set("node_cpu_seconds_per_gb", between(usage, r.readUsage(), r.Cluster.Nodes()).cpu/(stored/gb))
	parallel.Sleep(r.ctx, 2*time.Second) // the writes settle
	stop()
	beside.Wait()
	reload := replicas * stored / float64(r.Nodes) / targetDiskRate
	r.set(timeOverReload, r.Seconds/reload)
	r.set("open_over_reload", job.GetReadySeconds()/reload)
	if written = r.diskWrites() - written; written < job.GetInPlace().GetWriteBytes() {
		err = errors.Join(err, errors.New("the disks' meters have missed writes"))
	}
	r.set(writesOverReload, float64(written)/(replicas*stored))
	r.set(roomOverReload, float64(room)/(replicas*stored))
	r.set(pauseSeconds, longest.Seconds())
	r.set("closed_seconds", job.GetInPlace().GetLongestPauseSeconds())
	r.set("patch_mb", float64(job.GetInPlace().GetWriteBytes())/mb)
	if request.GroupBy != "" {
		r.set(p99OverUsual, float64(seen.p99())/float64(usual.p99()))
		r.set("usual_p99_ms", milliseconds(usual.p99()))
		r.set(clientErrors, float64(seen.errors))
	}
	return errors.Join(err, seen.wrong, profiled())
}

// longestWait reads a key of one of some tables again and again until ctx ends, and returns the longest time between two answers.
func (r *run) longestWait(ctx context.Context, chosen func(table int) bool) (longest time.Duration) {
	d, t := r.backup.Dataset, 0
	for !chosen(t) {
		t++
	}
	key, _ := d.Pair(t, 0)
	for last := time.Now(); parallel.Sleep(ctx, 10*time.Millisecond); {
		if _, err := r.Client.GetMany(ctx, d.TableName(t), [][]byte{key}); err == nil {
			longest, last = max(longest, time.Since(last)), time.Now()
		}
	}
	return longest
}

func (r *run) diskWrites() (bytes int64) {
	for _, disk := range r.Disks {
		bytes += disk.Written.Load()
	}
	return bytes
}
