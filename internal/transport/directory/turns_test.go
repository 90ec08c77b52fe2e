package directory

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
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
