package replication

import (
	"slices"
	"strings"
	"testing"
)

// Zone a has returned without one of its nodes, and so far only a3 has answered.
func TestAHostKeepsTheSilentWitnessThatIsNotAbsent(t *testing.T) {
	var all []Candidate
	for name := range strings.FieldsSeq("a1 a2 a3 b1 b2 c1 c2") {
		all = append(all, Candidate{Name: name, Address: name, Zone: name[:1]})
	}
	usable := func(name string) bool { return name != "a1" && name != "a2" }
	current := func(name string) bool { return name != "a3" }
	for _, dead := range []string{"a1", "a2"} {
		chosen := chooseWitnesses("c", ShortlistWithSubstitutes(all[6], all, []string{dead}), usable, current)
		if len(chosen) != witnessCount || slices.ContainsFunc(chosen, func(c Candidate) bool { return c.Name == dead }) {
			t.Errorf("without %s, it chose %v", dead, chosen)
		}
	}
}
