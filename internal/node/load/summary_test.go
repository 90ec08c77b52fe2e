package load

import (
	"bytes"
	"strings"
	"testing"
)

func TestEveryReplicaKeepsItsFilesSummaries(t *testing.T) {
	w := newWorld(t)
	s := w.shard(1, 1, 3, 40)
	for _, n := range []*node{w.node(1), w.node(2)} {
		n.load(s)
		view, err := n.seal(s).View()
		must(t, err)
		files, listed := view.UnchangedFiles(t.Context(), view.Span()), w.tables[1][0].Files
		if len(files) != len(listed) {
			t.Fatalf("%d files are unchanged", len(files))
		}
		for i, f := range files {
			if f.Summary == nil || f.Summary.Totals != listed[i].Totals.Plain() || !bytes.Equal(f.Summary.SHA256[:], listed[i].Sha256) {
				t.Errorf("file %d has the summary %v", i, f.Summary)
			}
			must(t, f.Read(t.Context(), make([]byte, f.Size)))
		}
		view.Close()
	}
}

// A later backup would repeat such totals, and could not be restored once one of the two files had changed.
func TestWrongTotalsOfFilesAreFoundEvenIfTheyCancelOut(t *testing.T) {
	w := newWorld(t)
	s := w.shard(1, 2, 3, 40)
	files := w.tables[1][1].Files
	files[1].Totals, files[2].Totals = files[2].Totals, files[1].Totals
	n := w.node(1)
	n.load(s)
	if damage := n.outcome(s).Damage; len(damage) != 1 || damage[0].Table != 101 || !strings.Contains(damage[0].Reason, files[1].Name) {
		t.Errorf("the damage is %v", damage)
	}
}
