package simulation

import (
	"slices"
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/coordinator/balance"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/version"
)

func TestAFinishedShardIsLoadedAgainOnlyIfItIsAsItWasSealed(t *testing.T) {
	for name, c := range map[string]struct {
		version uint32
		before  func(*world, *pb.JobRecord)
		loads   bool
	}{
		"untouched":          {version.Newest, func(*world, *pb.JobRecord) {}, true},
		"cluster version 6":  {6, func(*world, *pb.JobRecord) {}, false},
		"its job has ended":  {version.Newest, func(w *world, job *pb.JobRecord) { w.finish(job) }, false},
		"a table is dropped": {version.Newest, dropSecondTable, false},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorldAt(t, c.version, 1, 6, 3)
			job := w.submit("a", []int64{1 << 20, 1 << 20, 1 << 30})
			first := func() *pb.Shard { return slices.Collect(w.catalog.ShardsFrom(nil))[0] }
			w.until("the small tables open", func() bool { return job.TablesDone == 2 && !w.catalog.Reporting(job) })
			c.before(w, job)
			s, round := first(), balance.NewRound(w.view)
			to := round.Best(s, s.Replicas[0], func(*balance.Target) float64 { return 0 })
			w.must(&pb.Command{Kind: &pb.Command_Move{Move: &pb.Move{At: catalog.At(s), Replica: s.Replicas[0].Id, To: to.Name, FromBackup: true}}})
			if s = first(); s.HasLate() != c.loads || c.loads && (s.Content.Files == 0 || len(s.Content.Tables) == 0) {
				t.Errorf("after the move the record is %v", s)
			}
			w.checkCheckpoint()
		})
	}
}

func TestAnOpenTablesRepairReadsTheBackupOnlyIfTheStoreIsNotTheLimit(t *testing.T) {
	for limit, want := range map[pb.JobReport_Limit]bool{
		pb.JobReport_DISK: true, pb.JobReport_PROCESSOR: true,
		pb.JobReport_STORE: false, pb.JobReport_LINK: false, pb.JobReport_NONE: false,
	} {
		w := newWorld(t, 1, 6, 3)
		for _, n := range w.nodes {
			n.limit, n.speed = limit, 64<<10
		}
		job := w.submit("a", []int64{1 << 20, 1 << 20, 1 << 30})
		w.until("the small tables open", func() bool { return job.TablesDone == 2 && !w.catalog.Reporting(job) })
		s, round := slices.Collect(w.catalog.ShardsFrom(nil))[0], balance.NewRound(w.view)
		round.Move(s, s.Replicas[0], round.Best(s, s.Replicas[0], func(*balance.Target) float64 { return 0 }), pb.Move_REPAIR)
		if got := round.Commands[0].GetMove().FromBackup; got != want {
			t.Errorf("with the limit %v, FromBackup is %v", limit, got)
		}
	}
}

func dropSecondTable(w *world, _ *pb.JobRecord) {
	if err := w.change(api.ChangeTableRequest_ACTION_DROP, "a/0000001", ""); err != nil {
		w.t.Fatal(err)
	}
	w.until("the drop settle", func() bool { return w.every(func(s *pb.Shard) bool { return len(s.Fences) == 0 }) })
}
