package whole_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/internal/transport/rpc"
	"github.com/longshore-db/longshore/test/whole"
)

// newCrowdedSite returns six nodes with so many shards, each of one table, that the slow sweep needs a while.
func newCrowdedSite(w *whole.World, shards int) *site {
	s := &site{Cluster: w.NewCluster("main", 6)}
	s.url, s.data = w.Store.Generate("b", gen.Config{
		Tables: shards, Files: int64(shards), Bytes: int64(shards) << 11, UniformTables: true, UniformFiles: true, Seed: w.Seed,
	})
	s.client = s.Client(client.WithTimeout(time.Minute))
	_, err := s.Admin.Restore(s.Context(), &api.RestoreRequest{Id: "job", Url: s.url, ShardSize: 1, Policy: &api.Policy{AllowSmallShards: true}})
	s.Must(err)
	s.Run("job", "wait", "job")
	time.Sleep(15 * time.Second)
	return s
}

func (s *site) shards() (shards []*api.Shard) {
	stream, err := s.Admin.ListShards(s.Context(), &api.ListShardsRequest{})
	s.Must(err)
	s.Must(rpc.Receive(stream, func(page *api.ListShardsResponse) { shards = append(shards, page.Shards...) }))
	return shards
}

// sleepers returns how many shards are asleep, and fails unless all serve.
func (s *site) sleepers() (count int) {
	for _, shard := range s.shards() {
		if strings.Contains(shard.Note, "copying to") {
			continue // a move wakes it, and it may then be electing
		} else if shard.State != "serving" || shard.Leader == "" {
			s.Fatalf("at %v: %v", s.Record.Now(), shard)
		} else if shard.Asleep {
			count++
		}
	}
	return count
}

func (s *site) restart() {
	s.Machines().Each((*whole.Machine).CutPower)
	s.Machines().Each((*whole.Machine).Start)
	time.Sleep(4 * time.Second)
}

func TestShardsSleepThroughARestartUntilSomethingNeedsThem(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		const shards = 360
		s := newCrowdedSite(w, shards)
		for _, need := range []func(){
			func() { s.Holds(s.data, "") },
			func() { s.Run("verify") },
			func() { s.Run("backup", "--repo", w.Store.URL("repo")) },
			func() { s.write(1) },
		} {
			s.restart()
			status, err := s.Admin.Status(w.Context(), &api.StatusRequest{})
			w.Must(err)
			if asleep := s.sleepers(); asleep < shards/2 || status.SleepingShards < shards/2 || len(status.Problems) > 0 {
				w.Fatalf("%d shards are listed as asleep, and status counts %d, with the problems %v", asleep, status.SleepingShards, status.Problems)
			}
			began := time.Now()
			need()
			time.Sleep(100 * time.Millisecond) // for the reports
			if took, asleep := time.Since(began), s.sleepers(); asleep > 0 || took > 5*time.Second {
				w.Fatalf("after %v, %d shards still sleep", took, asleep)
			}
			// A shard does not sleep if it has commands to apply again. The next sync of each log stores that it has none.
			time.Sleep(15 * time.Second)
			s.write(20)
		}
		// No shard is listed as electing while the slow sweep wakes it.
		s.restart()
		for began := time.Now(); s.sleepers() > 0; time.Sleep(100 * time.Millisecond) {
			if time.Since(began) > time.Minute {
				w.Fatalf("the slow sweep does not end")
			}
		}
	})
}

// Its machine refuses connections, so nobody needs to wait for silence.
func TestAKilledNodesShardsServeAgainWithinASecond(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s := newCrowdedSite(w, 60)
		s.write(1)
		began := time.Now()
		s.Nodes()[0].Kill()
		if s.write(1); time.Since(began) > time.Second {
			w.Fatalf("the writes took %v", time.Since(began))
		}
	})
}

func TestASleepingShardThatLosesItsQuorumIsUnavailable(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s := newCrowdedSite(w, 360)
		s.restart()
		first, second := s.Nodes()[0], s.Nodes()[1]
		first.CutPower()
		time.Sleep(4 * time.Second)
		if s.sleepers() == 0 {
			w.Fatalf("no shard sleeps")
		}
		second.CutPower()
		time.Sleep(15 * time.Second)
		stopped := 0
		for _, shard := range s.shards() {
			lacksQuorum := slices.Contains(shard.Replicas, first.Name) && slices.Contains(shard.Replicas, second.Name)
			if lacksQuorum {
				stopped++
			}
			if lacksQuorum != (shard.State == "unavailable") || lacksQuorum && shard.Asleep {
				w.Fatalf("without %s and %s: %v", first, second, shard)
			}
		}
		if stopped == 0 {
			w.Fatalf("no shard has both %s and %s", first, second)
		}
	})
}
