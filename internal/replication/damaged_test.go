package replication

import (
	"testing"

	"github.com/longshore-db/longshore/internal/base/slowtest"
)

func TestTheLeadStaysWithASoundMember(t *testing.T) {
	slowtest.SkipIfShort(t)
	playScript(t, 3, func(w *world, r *simRecord) {
		members := w.leaderFirst(r)
		r.edit(func(want *Want) { want.Leader = w.machineOf(r, want.Members[0]).handle.Status().Leader.ID })
		for _, step := range []struct {
			damaged [3]bool
			leader  int
		}{{[3]bool{true, true, false}, 2}, {[3]bool{true, false, true}, 1}, {[3]bool{true, true, true}, 0}, {[3]bool{true, false, true}, 1}, {leader: 0}} {
			for i, n := range members {
				n.process.damaged = step.damaged[i]
			}
			w.runFor(servesWithin)
			term := w.machineOf(r, r.want.Members[0]).handle.Status().Term
			w.runFor(servesWithin)
			if status := w.machineOf(r, r.want.Members[0]).handle.Status(); status.Leader.Node != members[step.leader].name || status.Term != term {
				w.failf("with %v damaged, term %d is followed by %+v", step.damaged, term, status)
			}
		}
	})
}
