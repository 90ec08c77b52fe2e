package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

const (
	heldSeconds     = "held_seconds"
	readOverWritten = "shards_read_over_written"
	pointAge        = "point_age_seconds"
	writesLost      = "write_rate_lost_share"
)

func addStanding(add adder) {
	s := capped(150, 0, gen.TinyTables(140_000, 0))
	s.TinyShards, s.after = true, (*run).addPointsEveryMinute
	add("layers/every", "a point a minute on 140,000 shards, with writes to 1% of them", s,
		atMost(heldSeconds, 0.1), atMost(readOverWritten, 1.05), atMost(pointAge, 90), atMost(writesLost, 0.15))
}

// counting puts rising numbers under one key of every hundredth table, as fast as a few writers can.
type counting struct {
	*run
	numbers []atomic.Int64 // the last that was acknowledged
	puts    atomic.Int64
}

const (
	countedShare    = 100
	countedKey      = "count"
	countingWriters = 32
)

func (c *counting) table(i int) string { return c.backup.Dataset.TableName(i * countedShare) }

func (c *counting) write(ctx context.Context, writer int) {
	for ctx.Err() == nil && writer < len(c.numbers) {
		for i := writer; i < len(c.numbers) && ctx.Err() == nil; i += countingWriters {
			if c.Client.Put(c.ctx, c.table(i), []byte(countedKey), fmt.Append(nil, c.numbers[i].Load()+1)) == nil {
				c.numbers[i].Add(1)
				c.puts.Add(1)
			}
		}
	}
}

// rateDuring returns the puts a second while do runs.
func (c *counting) rateDuring(do func()) float64 {
	before, began := c.puts.Load(), time.Now()
	do()
	return float64(c.puts.Load()-before) / time.Since(began).Seconds()
}

// addPointsEveryMinute measures two minutes of a standing backup beside writers, and those writers alone before and after.
func (r *run) addPointsEveryMinute() error {
	const alone = 15 * time.Second
	c := &counting{run: r, numbers: make([]atomic.Int64, (r.backup.Dataset.Tables+countedShare-1)/countedShare)}
	writing, stop := context.WithCancel(r.ctx)
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop()
	for writer := range countingWriters {
		writers.Go(func() { c.write(writing, writer) })
	}
	parallel.Sleep(r.ctx, alone)
	before := c.rateDuring(func() { parallel.Sleep(r.ctx, alone) })

	r.options.Logf("Adding a full point, and then one a minute.")
	job, err := r.Admin.Backup(r.ctx, &api.BackupRequest{Url: r.UploadURL(repositoryName), Repository: true, EveryMs: time.Minute.Milliseconds()})
	next := func() { job, err = c.awaitPoint(job, err) }
	next()
	r.set("first_point_seconds", job.GetSeconds())
	r.set("first_held_seconds", job.GetHeldSeconds())
	if err == nil {
		err = r.restartLeadingCoordinator()
	}
	next()
	least, usage := make([]int64, len(c.numbers)), r.readUsage()
	beside := c.rateDuring(func() {
		next()
		for i := range least {
			least[i] = c.numbers[i].Load()
		}
		next()
	})
	if err != nil {
		return err
	}
	r.set("coordinator_cpu_seconds_a_minute", between(usage, r.readUsage(), r.Cluster.Coordinators()).mostCPU/2)
	r.set("point_added_mb", float64(job.AddedBytes)/mb)
	if err := r.cancelJob(job.Id); err != nil {
		return err
	}
	after := c.rateDuring(func() { parallel.Sleep(r.ctx, alone) })
	r.options.Logf("The writers made %.0f puts a second before the points, %.0f beside them and %.0f after.", before, beside, after)
	r.set("writes_a_second", beside)
	r.set(writesLost, 1-2*beside/(before+after))
	stop()
	writers.Wait()
	r.note(c.check(job.Point, least))
	for i := range c.numbers { // the row's last check expects the restored pairs
		err = cmp.Or(err, r.Client.Delete(r.ctx, c.table(i), []byte(countedKey)))
	}
	return err
}

func (r *run) restartLeadingCoordinator() error {
	name, err := r.LeadingCoordinator(r.ctx)
	if err != nil {
		return err
	}
	return cmp.Or(r.Cluster.Kill(name), r.Cluster.Start(name))
}

// awaitPoint returns a standing job once it has one more point, and records the worst figures of its points.
func (c *counting) awaitPoint(last *api.Job, err error) (*api.Job, error) {
	job, err := c.nextPoint(last, err)
	if err != nil {
		return job, err
	}
	age := time.Since(time.UnixMilli(job.AsOfUnixMs)).Seconds()
	c.options.Logf("Point %d read %d shards, held writes for %.3f s, and was stored after %.1f s.", job.Points, job.ShardsRead, job.HeldSeconds, age)
	if c.setWorst(heldSeconds, job.HeldSeconds); job.Points > 1 {
		c.setWorst(pointSeconds, age)
		c.setWorst(readOverWritten, float64(job.ShardsRead)/float64(len(c.numbers)))
	}
	if job.Points > 2 {
		c.setWorst(pointAge, time.Since(time.UnixMilli(last.AsOfUnixMs)).Seconds())
	}
	return job, nil
}

// check reads a point's manifest, and fails unless each number in the point lies between least and the last one written.
func (c *counting) check(point string, least []int64) error {
	store, err := objstore.Open(c.ctx, c.UploadDir(repositoryName), objstore.Options{})
	if err != nil {
		return err
	}
	defer store.Close()
	b, err := repository.Open(c.ctx, objstore.Retrying(store), nil, point)
	if err != nil {
		return err
	}
	tables, err := b.Tables(c.ctx, backup.Selection{})
	if err != nil {
		return err
	}
	for i := range least {
		// The totals of a table's other pairs are known, so the rest give the number away.
		at, _ := slices.BinarySearchFunc(tables, c.table(i), func(t backup.Table, name string) int { return cmp.Compare(t.Name, name) })
		var others backup.Totals
		for n := range c.backup.Dataset.Keys(i * countedShare) {
			others.AddPair(c.backup.Dataset.Pair(i*countedShare, n))
		}
		found := false
		for n := least[i]; n <= c.numbers[i].Load()+1 && at < len(tables) && !found; n++ {
			totals := others
			totals.AddPair([]byte(countedKey), strconv.AppendInt(nil, n, 10))
			found = totals == tables[at].Totals
		}
		if !found {
			return fmt.Errorf("point %s lacks the writes up to %d of table %s", point, least[i], c.table(i))
		}
	}
	return b.InUse(c.ctx, tables, func(backup.Extent) error { return nil })
}
