package route

import "testing"

func TestARouteThatArrivesMidwayDividesNoKeyGroup(t *testing.T) {
	var items []item
	for i, key := range []string{"{{a}}1", "{{a}}2", "{{a}}3", "{{b}}1", "{{b}}2"} {
		items = append(items, item{[]byte(key), uint32(i)})
	}
	var cached *route
	routed, unrouted := divide(items, func([]byte) *route {
		found := cached
		cached = new(route)
		return found
	})
	if len(unrouted) != 3 || len(routed) != 1 || len(routed[0]) != 2 {
		t.Errorf("the parts are %v and %v, want one for each group", routed, unrouted)
	}
}
