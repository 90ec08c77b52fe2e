package health

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
)

// witnessedView has the live nodes a to h. Those up to f witness each other, and g and h have those from b on.
func witnessedView() *View {
	v := New(catalog.New(), time.Unix(0, 0))
	v.Watch(v)
	names := strings.Split("abcdefgh", "")
	for _, name := range names {
		v.command(&pb.Command{Kind: &pb.Command_Register{Register: &pb.NodeRecord{Name: name}}})
		v.Connect(name)
		others := slices.DeleteFunc(slices.Clone(names[:6]), func(other string) bool { return other == name })
		v.Take(name, &pb.Report{Witnesses: others[len(others)-5:]})
	}
	return v
}

func (v *View) command(c *pb.Command) { v.Apply(v.Revision()+1, &pb.Batch{Commands: []*pb.Command{c}}) }

func TestTheCatalogsWitnessesAreNotAllMaintainedTogether(t *testing.T) {
	v := witnessedView()
	coordinators := map[string]Reliance{"coordinator": {Known: true, Witnesses: strings.Split("abcde", "")}}
	for _, n := range v.Nodes() {
		v.Take(n.Name, &pb.Report{}) // only the coordinator has witnesses
	}
	v.Disconnect("a")
	if shards, others := v.AtRiskWithout("b", coordinators); shards > 0 {
		t.Errorf("the second witness must wait for %v", others)
	}
	v.command(&pb.Command{Kind: &pb.Command_Maintain{Maintain: &pb.Maintain{Name: "b", UntilMs: 1000}}})
	if shards, others := v.AtRiskWithout("c", coordinators); shards != 1 || !slices.Equal(others, []string{"a", "b"}) {
		t.Errorf("without the third witness, %d groups are at risk, for lack of %v", shards, others)
	}
	if shards, others := v.AtRiskWithout("f", coordinators); shards > 0 {
		t.Errorf("a node that is no witness must wait for %v", others)
	}
	// During a change, the former witnesses count too.
	coordinators["coordinator"] = Reliance{Known: true, Witnesses: strings.Split("defgh"+"abcde", "")}
	if shards, _ := v.AtRiskWithout("c", coordinators); shards != 1 {
		t.Error("the third of the former witnesses may stop")
	}
}

func TestAnAbsentProcessStillReliesOnItsWitnesses(t *testing.T) {
	v := witnessedView()
	v.Disconnect("b")
	if got := v.RelyingOn("a", nil); !slices.Equal(got, strings.Split("bcdef", "")) {
		t.Errorf("%v rely on a", got)
	}
	if got := v.RelyingOn("h", nil); got != nil {
		t.Errorf("%v rely on h", got)
	}
	// A new leader has not heard from those that are away.
	v = New(v.Catalog, v.Now)
	for _, name := range strings.Split("acdefgh", "") {
		v.Connect(name)
		v.Take(name, &pb.Report{})
	}
	if got := v.RelyingOn("h", map[string]Reliance{"away": {}, "live": {Known: true}}); !slices.Equal(got, []string{"away", "b"}) {
		t.Errorf("%v may rely on h", got)
	}
}

func TestADrainAndMaintenanceDoNotShareOutTheWitnesses(t *testing.T) {
	v := witnessedView()
	coordinators := map[string]Reliance{"coordinator": {Known: true, Witnesses: strings.Split("abcde", "")}}
	maintain := func(name string, until int64) {
		v.command(&pb.Command{Kind: &pb.Command_Maintain{Maintain: &pb.Maintain{Name: name, UntilMs: until}}})
	}
	maintain("a", 1000)
	if got := v.MaintainedRelyingOn("c", coordinators); got != nil {
		t.Errorf("with one under maintenance, a drain waits for %v", got)
	}
	maintain("b", 1000)
	if got := v.MaintainedRelyingOn("c", coordinators); !slices.Equal(got, []string{"a", "b"}) {
		t.Errorf("with two under maintenance, a drain waits for %v", got)
	}
	if got := v.MaintainedRelyingOn("h", coordinators); got != nil {
		t.Errorf("the drain of a node that is no witness waits for %v", got)
	}
}

func TestTheWitnessesOfAnEmptyNodeCountToo(t *testing.T) {
	v := witnessedView()
	for _, name := range []string{"a", "b"} {
		v.command(&pb.Command{Kind: &pb.Command_Maintain{Maintain: &pb.Maintain{Name: name, UntilMs: 1000}}})
	}
	if shards, others := v.AtRiskWithout("c", nil); shards == 0 || !slices.Equal(others, []string{"a", "b"}) {
		t.Errorf("without a third witness of d, e and f, %d groups are at risk, for lack of %v", shards, others)
	}
}
