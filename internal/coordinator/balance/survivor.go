package balance

import (
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
)

// fitSurvivor deals with a salvaged shard whose survivor has missed splits, and so holds keys up to end.
// The shard takes back the neighbours that have no other copy. It waits while giving up the rest could lose a last copy.
func fitSurvivor(v *health.View, s *pb.Shard, end []byte) *pb.Command {
	fit := &pb.FitSurvivor{At: catalog.At(s)}
	beyond := keys.Span{Start: s.End, End: end}
	taking := true
	for next := range v.ShardsIn(beyond) {
		last := v.LastCopy(next)
		// One that an operator can recover waits for that order. Its own disks may only be unmounted.
		givenUp := next.Survivor != nil || v.Lost(next) && last == nil && v.KeptCopy(next) == ""
		copyless := givenUp && (last == nil || v.Report(next, last).GetParent() == s.Id)
		// One that has since merged reaches past the survivor, whose node must have the rest of its tables too.
		grown := string(next.End) > string(end)
		taking = taking && copyless && next.Freeze == nil && next.Absorb == nil && (!grown || last != nil)
		if taking {
			fit.Neighbours, fit.Gather = append(fit.Neighbours, catalog.At(next)), grown
		} else if !v.Availability(next).Serves() {
			v.Touch(s.Id) // to look again
			return nil
		}
	}
	return &pb.Command{Kind: &pb.Command_FitSurvivor{FitSurvivor: fit}}
}
