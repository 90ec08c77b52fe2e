package health

import (
	"slices"
	"testing"

	"github.com/longshore-db/longshore/internal/pb"
)

func TestWhatRulesANodeOutOfEachDuty(t *testing.T) {
	disk := func(report *pb.DiskReport) func(*View) {
		return func(v *View) { v.Take("a", &pb.Report{Disk: report}) }
	}
	full := disk(&pb.DiskReport{State: pb.DiskReport_FULL})
	leave := func(v *View) { v.Disconnect("a") }
	maintain := func(v *View) {
		v.command(&pb.Command{Kind: &pb.Command_Maintain{Maintain: &pb.Maintain{Name: "a", UntilMs: 1000}}})
	}
	duties := map[string]Duty{
		"replicas": ToTakeReplicas, "extra": ToTakeExtraWork, "lead": ToLead, "puts": ToStorePuts,
		"stay": ToStayUp, "stand in": ToStandIn, "repair": ToVoteInRepair,
	}
	whileAway := []string{"replicas", "extra", "stay", "stand in", "repair"}
	for name, c := range map[string]struct {
		cause func(*View)
		unfit []string
	}{
		"nothing":            {func(*View) {}, nil},
		"no session":         {leave, whileAway},
		"one restart":        {func(v *View) { leave(v); v.Connect("a") }, nil},
		"two restarts":       {func(v *View) { leave(v); v.Connect("a"); leave(v); v.Connect("a") }, []string{"extra"}},
		"a full disk":        {full, []string{"lead", "puts"}},
		"full and then away": {func(v *View) { full(v); leave(v) }, append([]string{"lead"}, whileAway...)},
		"full and back":      {func(v *View) { full(v); leave(v); v.Connect("a") }, []string{"lead", "puts"}},
		"a frozen disk":      {disk(&pb.DiskReport{State: pb.DiskReport_FROZEN}), append([]string{"puts"}, whileAway...)},
		"a read-only disk":   {disk(&pb.DiskReport{State: pb.DiskReport_READ_ONLY}), append([]string{"puts"}, whileAway...)},
		"a silent disk":      {disk(&pb.DiskReport{Unresponsive: true}), []string{"stand in", "repair"}},
		"a failed test":      {func(v *View) { v.Discount([]string{"a"}) }, []string{"stand in", "repair"}},
		"that test undone":   {func(v *View) { v.Discount([]string{"a"})() }, nil},
		"maintenance":        {maintain, []string{"stay", "stand in", "repair"}},
		"told to stay":       {func(v *View) { maintain(v); v.Status("a").ToldToStay = true }, []string{"stay", "stand in"}},
	} {
		v := witnessedView()
		c.cause(v)
		for word, duty := range duties {
			if fit := v.NodeVerdict("a").Fit(duty); fit == slices.Contains(c.unfit, word) {
				t.Errorf("%s: being fit for %q is %v", name, word, fit)
			}
		}
	}
}
