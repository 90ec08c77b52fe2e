package health

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/replication"
)

// MissingWitnesses names the silent witnesses of a node that is present and has too few left.
func (v *View) MissingWitnesses(node string) []string {
	if n := v.Status(node); n.present() {
		return n.missingWitnesses
	}
	return nil
}

func (v *View) takeMissingWitnesses(node string, missing []string) {
	if n := v.Status(node); !slices.Equal(n.missingWitnesses, missing) {
		n.missingWitnesses = missing
		v.touchAll(node)
	}
}

// unwitnessed returns the first running member of a shard whose disk has too few witnesses, or nil. The shard then needs
// a majority without that member's vote, both to commit and to confirm a read.
func (v *View) unwitnessed(s *pb.Shard) *pb.Replica {
	for _, r := range s.Members() {
		if len(v.MissingWitnesses(r.Node)) > 0 && v.Runs(s, r) {
			return r
		}
	}
	return nil
}

// decides reports whether so many of a shard's members are enough for it to commit.
func (v *View) decides(s *pb.Shard, members int) bool {
	if v.unwitnessed(s) != nil {
		members--
	} else if v.ledAlone(s) {
		return true
	}
	return members > catalog.Copies/2
}

// witnessNote says which witnesses a shard waits for, or is "".
func (v *View) witnessNote(s *pb.Shard) string {
	r := v.unwitnessed(s)
	if r == nil || v.Availability(s) != Down {
		return ""
	}
	return fmt.Sprintf("%s waits for its witnesses %s (for one that will never return, run `longshore recover --gone NAME`)",
		r.Node, strings.Join(v.MissingWitnesses(r.Node), ", "))
}

// AbsentCandidates names, in order, the nodes that may be offered as witnesses and are away, or have only just returned.
func (v *View) AbsentCandidates() (names []string) {
	for _, n := range v.Nodes() {
		if verdict := v.verdictOn(n); !verdict.Fit(ToTakeExtraWork) && !verdict.Is(NodeRetired) {
			names = append(names, n.Name)
		}
	}
	slices.Sort(names)
	return names
}

// ZonesNeededAsWitnesses returns the zones whose loss would leave running processes with too few witnesses, each
// with the names of those processes in order. It is empty with under three zones, where no zone can be lost in any case.
func (v *View) ZonesNeededAsWitnesses(coordinators map[string]Reliance) map[string][]string {
	processes, zones := map[string]Reliance{}, map[string]bool{}
	maps.Copy(processes, coordinators)
	for _, n := range v.Nodes() {
		verdict := v.verdictOn(n)
		if verdict.Is(NodeRetired) {
			continue
		}
		if zones[n.Zone] = true; !verdict.Is(nodeAway) {
			processes[n.Name] = v.Status(n.Name).reliance
		}
	}
	if len(zones) < catalog.Copies {
		return nil
	}
	needed := map[string][]string{}
	for _, name := range slices.Sorted(maps.Keys(processes)) {
		for zone := range v.zonesNeededBy(processes[name].Witnesses) {
			needed[zone] = append(needed[zone], name)
		}
	}
	return needed
}

// zonesNeededBy returns the zones that hold a present witness of a disk, and without which it would have too few.
func (v *View) zonesNeededBy(witnesses []string) map[string]bool {
	present := func(name string) bool { return v.Node(name) != nil && v.Status(name).present() }
	gone := func(name string) bool { return v.Node(name).GetState() == pb.NodeRecord_GONE }
	zones := map[string]bool{}
	for _, witness := range witnesses {
		zone := v.Node(witness).GetZone()
		lost := func(name string) bool { return !present(name) || v.Node(name).Zone == zone }
		if zone != "" && present(witness) && len(replication.Lacking(witnesses, gone, lost)) > 0 {
			zones[zone] = true
		}
	}
	return zones
}
