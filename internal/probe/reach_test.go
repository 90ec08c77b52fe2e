package probe_test

import (
	"errors"
	"testing"

	"github.com/longshore-db/longshore/internal/lab/emulator"
	"github.com/longshore-db/longshore/internal/objstore"
	"github.com/longshore-db/longshore/internal/objstore/objstoretest"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/probe"
)

// A pass clears the suspicion that the node's failed uploads have raised. An order with no digest is a backup's.
func TestAPathThatTakesNoUploadsFailsABackupsTest(t *testing.T) {
	objstoretest.SetEnv(t)
	store := objstoretest.Emulator(t, emulator.Config{})
	order := &pb.Probe{Url: store.URL, PatienceMs: 30_000}
	if err := probe.Reach(t.Context(), order, nil); err != nil {
		t.Fatalf("a sound path gives %v", err)
	}
	store.SetFaults(emulator.Faults{ReadOnly: true})
	if err := probe.Reach(t.Context(), order, nil); !errors.Is(err, objstore.ErrDenied) {
		t.Errorf("a path on which every upload is denied gives %v", err)
	}
}
