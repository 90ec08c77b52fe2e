package coordinator

import "testing"

func TestOnlyASecondUseOfItsOwnPermitStopsACatalog(t *testing.T) {
	for _, permit := range []uint16{0, 7} {
		own, rival, ordered, unrelated := newClusterID(permit, onPermit), newClusterID(permit, onPermit), newClusterID(permit, onOrder), newClusterID(permit+1, onPermit)
		for _, c := range []struct {
			why        string
			own, other uint64
			want       bool
		}{
			{"both relied on the permit", own, rival, true},
			{"the other was ordered", own, ordered, true},
			{"this one was ordered", ordered, rival, false},
			{"its own node", own, own, false},
			{"an empty node", own, 0, false},
			{"a folder of an unrelated cluster", own, unrelated, false},
			{"a catalog of an earlier release, or with new credentials", unrelated, rival, false},
		} {
			if got := foundedTwice(permit, c.own, c.other); got != c.want {
				t.Errorf("%s, with permit %d: %v", c.why, permit, got)
			}
		}
	}
}
