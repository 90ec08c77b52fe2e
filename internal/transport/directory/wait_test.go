package directory

import (
	"context"
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/pb"
)

// endings are ways in which the restoring tables t/b, t/c and t/d end between two snapshots. t/a was ready.
var endings = map[string]struct {
	happen func(*rig)
	want   api.Reason
}{
	"all open": {func(r *rig) { r.setLocked(api.TableReady, "t/b", "t/c", "t/d") }, api.Reason_REASON_UNSPECIFIED},
	"all open, and an older table is dropped": {func(r *rig) {
		r.setLocked(api.TableReady, "t/b", "t/c", "t/d")
		r.setLocked("", "t/a")
	}, api.Reason_REASON_UNSPECIFIED},
	"the first opens, and the rest are cancelled": {func(r *rig) {
		r.setLocked(api.TableReady, "t/b")
		r.setLocked("", "t/c", "t/d")
	}, api.Reason_REASON_RESTORE_FAILED},
	"the last opens, and the rest are cancelled": {func(r *rig) {
		r.setLocked(api.TableReady, "t/d")
		r.setLocked("", "t/b", "t/c")
	}, api.Reason_REASON_RESTORE_FAILED},
	"only the middle one is cancelled": {func(r *rig) {
		r.setLocked(api.TableReady, "t/b", "t/d")
		r.setLocked("", "t/c")
	}, api.Reason_REASON_RESTORE_FAILED},
	"one is cancelled, and a recovered table has its id": {func(r *rig) {
		r.pending = append(r.pending, &pb.ListedTable{Table: &api.Table{Name: "t/recovered", Id: r.ids["t/c"], State: api.TableReady, Created: true}})
		r.setLocked(api.TableReady, "t/b", "t/d")
		r.setLocked("", "t/c")
	}, api.Reason_REASON_RESTORE_FAILED},
	"all are cancelled, and new tables take their names": {func(r *rig) {
		r.setLocked("", "t/b", "t/c", "t/d")
		r.setLocked(api.TableReady, "t/b", "t/c", "t/d")
	}, api.Reason_REASON_RESTORE_FAILED},
}

func TestAWaitSucceedsOnlyIfEveryTableThatItSawRestoringOpens(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, ending := range endings {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.set(api.TableReady, "t/a")
			r.set(api.TableRestoring, "t/b", "t/c", "t/d")
			outcome := r.wait("t/*")
			r.stillWaiting(outcome)
			r.change(func() { ending.happen(r) })
			if err := <-outcome; api.ReasonOf(err) != ending.want || (err == nil) != (ending.want == 0) {
				t.Errorf("got %v, want %v", err, ending.want)
			}
		})
	}
}

func TestAWaitRemembersItsTablesBetweenCalls(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, ending := range endings {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.set(api.TableReady, "t/a")
			request := &api.WaitTablesRequest{Patterns: []string{"t/*"}, Awaited: &api.TableSet{}}
			for _, batch := range [][]string{{"t/b"}, {"t/c", "t/d"}} {
				r.set(api.TableRestoring, batch...)
				response, err := r.atNode.WaitTables(t.Context(), request)
				if request.Awaited = response.GetAwaited(); request.Awaited == nil {
					t.Fatalf("the caller was not told of %q: %v, %v", batch, response, err)
				}
			}

			// With nothing new to tell, a call waits.
			ctx, disconnect := context.WithCancel(t.Context())
			outcome := make(chan error, 1)
			go func() { _, err := r.atNode.WaitTables(ctx, request); outcome <- err }()
			r.stillWaiting(outcome)
			disconnect()
			if err := <-outcome; err == nil {
				t.Fatal("a call that was cut off succeeded")
			}

			r.change(func() { ending.happen(r) })
			response, err := r.atNode.WaitTables(t.Context(), request)
			if api.ReasonOf(err) != ending.want || (err == nil) != (ending.want == 0) || response.GetAwaited() != nil {
				t.Errorf("got %v, %v; want %v", response, err, ending.want)
			}
		})
	}
}

func TestAMalformedAwaitedSetIsRefused(t *testing.T) {
	r := newRig(t)
	for _, bounds := range [][]uint64{{1}, {2, 1}, {1, 2, 2, 3}} {
		_, err := r.atNode.WaitTables(t.Context(), &api.WaitTablesRequest{Patterns: []string{"*"}, Awaited: &api.TableSet{Bounds: bounds}})
		if api.ReasonOf(err) != api.Reason_REASON_INVALID {
			t.Errorf("%v gave %v", bounds, err)
		}
	}
}

func TestIDSetsMatchBitMasks(t *testing.T) {
	const size = 8
	var sets []idSet
	for mask := range 1 << size {
		var ids []uint64
		for id := size - 1; id >= 0; id-- {
			if mask>>id&1 == 1 {
				ids = append(ids, uint64(id))
			}
		}
		sets = append(sets, newIDSet(ids))
	}
	for a := range sets {
		for b := range sets {
			if want := b&^a == 0; !sets[a].valid() || sets[a].contains(sets[b]) != want {
				t.Fatalf("%v contains %v: want %v", sets[a], sets[b], want)
			}
		}
	}
}
