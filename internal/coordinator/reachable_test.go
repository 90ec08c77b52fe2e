package coordinator

import (
	"maps"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/internal/pb"
)

func TestTestersComeFromEveryOtherZone(t *testing.T) {
	for zones, want := range map[string]map[string]int{
		"aaaaaaaabbbbbbbbbbbbbbbbcc": {"b": 4, "c": 2}, // a zone that is cut off cannot vouch for itself
		"aaaaaaaabbbbbbbb":           {"a": 3, "b": 3}, // but with two, neither is known to be at fault
		"aa":                         {"a": 2},
	} {
		var others []*pb.Hello
		for zone := range strings.SplitSeq(zones, "") {
			others = append(others, &pb.Hello{Zone: zone})
		}
		got := map[string]int{}
		for _, tester := range chooseTesters(others, "a") {
			got[tester.Zone]++
		}
		if !maps.Equal(got, want) {
			t.Errorf("of nodes in the zones %s, a node in a is tested by %v; want %v", zones, got, want)
		}
	}
}
