package problems

import (
	"slices"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
)

func TestAZoneCannotBeLostUntilWitnessesAreSpreadAgain(t *testing.T) {
	// The witnesses are those of node a1, and then of a coordinator in its zone.
	for _, test := range []struct{ name, witnesses, away, want string }{
		{"spread", "a2 b1 b2 c1 c2", "", ""},
		{"a dead witness", "a2 b1 b2 c1 c2", "c1", "b"},
		{"a change that is under way", "a2 b1 b2 c2 c3 a2 b1 b2 c1 c2", "c1", "b"},
		{"replaced", "a2 b1 b2 c2 c3", "c1", ""},
		{"a zone is away", "a2 b1 b2 c1 c2 c3", "b1 b2", "c"},
		{"it is back but for one", "a2 b1 b2 c1 c2 c3", "b1", "c"},
		{"it is back", "a2 b1 b2 c1 c2 c3", "", ""},
		{"a dead witness in its own zone", "a2 b1 b2 c1 c2", "a2", "b c"},
		{"its own zone takes it along", "a2 b1 b2 c1 c2", "b1 c1", "b c"},
	} {
		for _, process := range []string{"a1", "coordinator"} {
			f := Facts{View: newView(), Coordinators: []*api.Node{{Name: "coordinator", Zone: "a", Live: true}}}
			if witnesses := strings.Fields(test.witnesses); process == "a1" {
				f.Take(process, &pb.Report{Witnesses: witnesses})
			} else {
				f.CoordinatorWitnesses = map[string]health.Reliance{process: {Known: true, Witnesses: witnesses}}
			}
			for name := range strings.FieldsSeq(test.away) {
				f.Disconnect(name)
			}
			all := List(f)
			p := all[slices.IndexFunc(all, func(p *api.Problem) bool { return p.Kind == "zone_needed" })]
			if got := strings.Join(p.Subjects, " "); got != test.want || got != "" && !strings.Contains(p.Summary, "needed by "+process) {
				t.Errorf("%s, for %s: want the zones %q, got %q", test.name, process, test.want, p.Summary)
			}
		}
	}
}

func TestAZoneThatTheCatalogNeedsIsListed(t *testing.T) {
	all := List(Facts{View: newView(), Keepers: Keepers{NeededZones: []string{"c"}}})
	p := all[slices.IndexFunc(all, func(p *api.Problem) bool { return p.Kind == "zone_needed" })]
	if !slices.Equal(p.Subjects, []string{"c"}) || !strings.Contains(p.Summary, "needed by the catalog") {
		t.Errorf("the problem is %v", p)
	}
}
