package health

import (
	"fmt"
	"slices"
	"strings"

	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
)

// MissingWitnesses names the silent witnesses of a node that is present and has too few left.
func (v *View) MissingWitnesses(node string) []string {
	if n := v.nodes[node]; n.present() {
		return n.missingWitnesses
	}
	return nil
}

func (v *View) takeMissingWitnesses(node string, missing []string) {
	if n := v.nodes[node]; !slices.Equal(n.missingWitnesses, missing) {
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
	if r == nil || !v.Down(s) {
		return ""
	}
	return fmt.Sprintf("%s waits for its witnesses %s (for one that will never return, run `longshore recover --gone NAME`)",
		r.Node, strings.Join(v.MissingWitnesses(r.Node), ", "))
}
