package directory

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
)

func TestAListingThatMayLackAJobsTablesIsUnavailable(t *testing.T) {
	r := newRig(t)
	r.set(api.TableReady, "old", "new/ready")
	r.change(func() { r.claiming, r.claimants = []string{"new/"}, []uint64{7} })
	for patterns, whole := range map[string]bool{"": false, "n*": false, "old new/x": false, "o*": true, "old new/ready": true} {
		names, err := r.list(&api.ListTablesRequest{Patterns: strings.Fields(patterns)}, func() {})
		if whole != (err == nil) || !whole && api.ReasonOf(err) != api.Reason_REASON_UNAVAILABLE {
			t.Errorf("listing %q gave %v, %v", patterns, names, err)
		}
	}
}

func TestAWaitFailsIfAJobIsCancelledBeforeItListsItsTables(t *testing.T) {
	r := newRig(t)
	r.set(api.TableReady, "new/ready")
	r.change(func() { r.claiming, r.claimants = []string{"new/"}, []uint64{7} })
	request := &api.WaitTablesRequest{Patterns: []string{"new/*"}, Awaited: &api.TableSet{}}
	first, err := r.atNode.WaitTables(t.Context(), request)
	if err != nil || first.Awaited == nil {
		t.Fatalf("the first call gave %v, %v", first, err)
	}
	r.change(func() { r.claiming, r.claimants, r.abandoned = nil, nil, []uint64{7} })
	if _, err := r.atNode.WaitTables(t.Context(), request); err != nil {
		t.Errorf("a wait that began after the cancel gave %v", err)
	}
	request.Awaited = &api.TableSet{Bounds: first.Awaited.Bounds} // all that programs built for earlier releases send back
	if _, err := r.atNode.WaitTables(t.Context(), request); api.ReasonOf(err) != api.Reason_REASON_RESTORE_FAILED {
		t.Errorf("the wait ended with %v", err)
	}
}

func TestAWildcardThatTheScopeNarrowsToNamesStillFailsWithACancelledJob(t *testing.T) {
	r := newRig(t)
	r.set(api.TableReady, "new/ready")
	r.change(func() { r.claiming, r.claimants = []string{"new/"}, []uint64{7} })
	request := &api.WaitTablesRequest{Patterns: []string{"*"}, Awaited: &api.TableSet{}}
	r.limitTo("new/ready")
	if reply, err := r.atNode.WaitTables(t.Context(), request); err != nil || reply.Awaited != nil {
		t.Fatalf("a wait whose only table is ready gave %v, %v", reply, err)
	}

	r.limitTo("new/ready", "new/unlisted")
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	first, err := r.atNode.WaitTables(ctx, request)
	if err != nil || first.Awaited == nil {
		t.Fatalf("the first call gave %v, %v", first, err)
	}
	r.change(func() { r.claiming, r.claimants, r.abandoned = nil, nil, []uint64{7} })
	request.Awaited = first.Awaited
	if _, err := r.atNode.WaitTables(ctx, request); api.ReasonOf(err) != api.Reason_REASON_RESTORE_FAILED {
		t.Errorf("the wait ended with %v", err)
	}
}
