package bench

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

func addPointShards(add adder) {
	s := capped(150, 0, gen.TinyTables(148_000, 0))
	s.TinyShards, s.Work, s.script = true, Backup, (*run).addPointsOfAllShards
	add("points/shards", "points for which each of 148,000 shards has been written, and a last one after a freeze", s,
		atMost(pointSeconds, 15), atMost(shardsCompared, 0), atMost(lastPointSeconds, 8))
}

// writeEveryTable puts one key in each table.
func (r *run) writeEveryTable(round int) error {
	writes, ctx := errgroup.WithContext(r.ctx)
	writes.SetLimit(parallelWrites)
	for t := range r.backup.Dataset.Tables {
		writes.Go(func() error {
			return r.Client.Put(ctx, r.backup.Dataset.TableName(t), []byte(countedKey), fmt.Append(nil, round))
		})
	}
	return writes.Wait()
}

// addPointsOfAllShards times what grows with the number of shards. One machine cannot take 150 nodes' writes, so they come between the points.
func (r *run) addPointsOfAllShards(request *api.RestoreRequest) error {
	const rounds = 2
	r.options.Logf("Restoring the tables, and taking a full point, untimed.")
	if err := r.await(r.submitRestore(request)); err != nil {
		return err
	}
	standing, err := r.standBy(365 * 24 * time.Hour)
	for round := 0; round < rounds && err == nil && len(r.Problems) == 0; round++ {
		if err = r.writeEveryTable(round); err == nil && round == rounds-1 {
			_, err = r.Admin.Freeze(r.ctx, &api.FreezeRequest{Now: true})
		}
		parallel.Sleep(r.ctx, 3*time.Second) // for the shards to fall asleep
		before := r.readUsage()
		err = cmp.Or(err, r.timeJob(func(ctx context.Context, each func(*api.Job)) (*api.Job, error) {
			return r.follow(ctx, r.submitPoint, each)
		}))
		after := r.readUsage()
		job, asking := r.Admin.GetJob(r.ctx, &api.GetJobRequest{Id: standing.Id})
		if err = cmp.Or(err, asking); err != nil {
			return err
		}
		leader, node := between(before, after, r.Cluster.Coordinators()).mostCPU, between(before, after, r.Cluster.Nodes()).mostCPU
		r.options.Logf("A point read %d shards, compared %d, and took %.1f s, with %.1f CPU-seconds of the leader and %.1f of a node.", job.ShardsRead, job.ShardsCompared, r.Seconds, leader, node)
		r.setWorst([]string{pointSeconds, lastPointSeconds}[(round+1)/rounds], r.Seconds)
		r.setWorst(shardsCompared, float64(job.ShardsCompared))
		r.setWorst("point_leader_cpu_seconds", leader)
		r.setWorst("point_node_cpu_seconds", node)
		err = r.noteManifest(job)
	}
	if err == nil {
		r.note(r.checkNewestPoint(fmt.Append(nil, rounds-1)))
	}
	return err
}

// checkNewestPoint fails unless every table has its own pairs, and a value under the written key.
func (r *run) checkNewestPoint(value []byte) error {
	store, err := objstore.Open(r.ctx, r.UploadDir(repositoryName), objstore.Options{})
	if err != nil {
		return err
	}
	defer store.Close()
	ids, err := repository.IDs(r.ctx, objstore.Retrying(store))
	if err != nil {
		return err
	}
	b, err := repository.Open(r.ctx, objstore.Retrying(store), nil, ids[len(ids)-1])
	if err != nil {
		return err
	}
	var want backup.Totals
	for t := range r.backup.Dataset.Tables {
		for key, value := range r.backup.Dataset.Pairs(t) {
			want.AddPair(key, value)
		}
		want.AddPair([]byte(countedKey), value)
	}
	tables, err := b.Tables(r.ctx, backup.Selection{})
	if err == nil && b.Summary.Totals != want {
		return fmt.Errorf("point %s lacks writes", b.Point.ID)
	}
	return cmp.Or(err, b.InUse(r.ctx, tables, func(backup.Extent) error { return nil }))
}
