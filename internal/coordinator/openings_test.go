package coordinator

import (
	"slices"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/coordinator/backupjob"
	"github.com/longshore-db/longshore/internal/coordinator/balance"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/decide"
	"github.com/longshore-db/longshore/internal/pb"
)

func TestATableWaitsForACutAndFailsOneThatItOpensIn(t *testing.T) {
	l := newTestLeader(t)
	l.decider = &decide.Decider{View: l.view, Balancer: balance.New(), Clock: time.Now}
	_, shards := l.publishGroup()
	plan, err := backupjob.NewPlan(l.view.Layout(), &pb.BackupRecord{Request: &api.BackupRequest{AllowPartial: true}})
	if err != nil {
		t.Fatal(err)
	}
	opens := func() bool {
		first, _ := l.decide(l.decider)
		second, _ := l.decide(l.decider)
		return slices.ContainsFunc(append(first, second...), func(c *pb.Command) bool { return c.GetReportTables() != nil })
	}
	release := l.holdOpenings(t.Context())
	for _, s := range shards {
		l.hearStored(s, catalog.Copies)
	}
	if opens() {
		t.Error("a table opens during the attempt")
	}
	if release(); !opens() {
		t.Error("no table opens after the attempt")
	}
	if l.turn(); plan.Stands(l.view.Layout()) == nil {
		t.Error("the plan stands without tables that have opened")
	}
}
