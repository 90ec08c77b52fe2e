package directory

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/transport/rpc"
	"github.com/longshore-db/longshore/internal/transport/trust"
)

func TestAListingOfManyPatternsIsWholeAndLeavesNoDebt(t *testing.T) {
	r := newRig(t)
	var names []string
	for i := range 3 * pageTables {
		names = append(names, fmt.Sprintf("t%04d", i))
	}
	r.set(api.TableReady, names...)
	calls := r.node.calls[trust.Client]
	calls.mu.Lock()
	calls.rate = 10
	calls.mu.Unlock()
	listed, err := r.list(&api.ListTablesRequest{Patterns: slices.Repeat(names, 100)}, func() {})
	if err != nil || !slices.Equal(listed, names) {
		t.Errorf("%d tables were listed, %v", len(listed), err)
	}
	if err := calls.spend(time.Now(), func() int { return 1 }); err != nil {
		t.Errorf("the next call: %v", err)
	}
}

func TestACostlySelectionHoldsUpNoPlainOne(t *testing.T) {
	r := newRig(t)
	r.set(api.TableReady, "t")
	r.node.costly[trust.Client] <- struct{}{}
	costly := r.wait(slices.Repeat([]string{"t*"}, plainCost)...)
	if err := <-r.wait("t*"); err != nil || len(costly) > 0 {
		t.Errorf("a plain wait gave %v, and %d costly ones ended out of turn", err, len(costly))
	}
	<-r.node.costly[trust.Client]
	if err := <-costly; err != nil {
		t.Error(err)
	}
}

func TestACostlySelectionStopsBetweenPatterns(t *testing.T) {
	r := newRig(t)
	r.set(api.TableReady, strings.Repeat("x", 512))
	// Matching these against that one name would take most of a minute.
	var patterns []string
	for i := range 1000 {
		patterns = append(patterns, strings.NewReplacer("0", "x", "1", `\x`).Replace(fmt.Sprintf("%010b", i))+strings.Repeat("*", 4000)+"[y]")
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	ended := make(chan error, 1)
	go func() {
		stream, err := r.atNode.ListTables(ctx, &api.ListTablesRequest{Patterns: patterns})
		if err == nil {
			_, err = stream.Recv()
		}
		ended <- err
	}()
	for r.fetches.Load() == 0 || len(r.node.costly[trust.Client]) == 0 {
		time.Sleep(time.Millisecond)
	}
	for range 3 {
		if err := <-r.wait(slices.Repeat([]string{"x*"}, plainCost)...); err != nil || len(ended) > 0 {
			t.Errorf("another costly call gave %v, after %d long ones had ended", err, len(ended))
		}
	}
}

// Each wait counts as the largest request, so that these would fill any budget.
func TestLongWaitsHoldUpNoOthers(t *testing.T) {
	slowtest.SkipIfShort(t)
	r := newRig(t)
	r.set(api.TableReady, "ready")
	var outcomes []<-chan error
	waitingOrRefused := func() (count int) {
		for _, outcome := range outcomes {
			count += len(outcome)
		}
		r.node.brief.mu.Lock()
		defer r.node.brief.mu.Unlock()
		return count + r.node.brief.watchers
	}
	for range 7 {
		outcomes = append(outcomes, r.wait(slices.Repeat([]string{"later"}, 82_000)...))
		for waitingOrRefused() < len(outcomes) {
			time.Sleep(time.Millisecond)
		}
	}
	err := rpc.ErrBusy
	for try := 0; try < 10 && RetryAfter(err) > 0; try++ { // the last of them may not have begun to wait yet
		err = <-r.wait(slices.Repeat([]string{"ready"}, 82_000)...)
	}
	if err != nil {
		t.Error(err)
	}
}
