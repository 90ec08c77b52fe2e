package backupjob

import (
	"slices"
	"testing"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/pb"
)

func TestOnlyATableThatHasOpenedCountsAsRestored(t *testing.T) {
	point := []backup.Table{{Name: "orders", Totals: backup.Totals{Keys: 1}}}
	for name, test := range map[string]struct {
		table    *pb.TableRecord
		restored bool
	}{
		"ready":         {&pb.TableRecord{Job: 1, State: pb.TableRecord_READY}, true},
		"being renamed": {&pb.TableRecord{Job: 1, State: pb.TableRecord_RENAMING}, true},
		"created":       {&pb.TableRecord{State: pb.TableRecord_READY}, false},
		"loading":       {&pb.TableRecord{Job: 1, State: pb.TableRecord_RESTORING}, false},
		"unreported":    {&pb.TableRecord{Job: 1, State: pb.TableRecord_READY, Unreported: true}, false},
		"failed":        {&pb.TableRecord{Job: 1, State: pb.TableRecord_FAILED}, false},
	} {
		test.table.Name, test.table.Keys = "orders", 1
		if lacking := notRestoredAmong(point, slices.Values([]*pb.TableRecord{test.table})); (len(lacking) == 0) != test.restored {
			t.Errorf("with a table that is %s, the cluster lacks %q", name, lacking)
		}
	}
}
