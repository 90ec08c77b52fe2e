package simulation

import (
	"errors"
	"testing"

	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/restore"
	"github.com/longshore-db/longshore/internal/pb"
)

// Commands that the catalog refused as stale would have the operator's command try again for ever.
func TestAFailedRestoreIsNotResumedOnAFrozenCluster(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 6, 3)
	w.damaged[0] = true
	job := w.submit("a", []int64{4 << 20, 4 << 20})
	w.finish(job)
	freeze := func(frozen bool) {
		w.must(&pb.Command{Kind: &pb.Command_SetFrozen{SetFrozen: &pb.SetFrozen{Frozen: frozen}}})
	}
	freeze(true)
	if _, err := restore.Resume(w.view, job); !errors.Is(err, catalog.ErrFrozen) {
		t.Errorf("resuming gave %v", err)
	}
	freeze(false)
}
