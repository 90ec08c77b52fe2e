package formats

import (
	"archive/zip"
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/longshore-db/longshore/backup/backuptest"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

// In this set, a cluster with one revoked name made four points. A copy with --take-over gave "main" the history of
// the first three, and could not bring the second. "later" has the history of all four.
func TestASavedHistoryKeepsItsGapAndItsTakeOver(t *testing.T) {
	const second = "20270109-171519.409-acfebf91"
	dir, archive := t.TempDir(), value(zip.OpenReader("testdata/taken-over/version-3.zip"))
	value(0, errors.Join(os.CopyFS(dir, archive), archive.Close()))
	main, _ := openRepository(t, dir, "main")
	later, _ := openRepository(t, dir, "later")
	if newest := value(repository.Choose(t.Context(), main, nil, repository.Choice{})); newest.Point.Parent != second || len(newest.Revoked) != 1 {
		t.Errorf("the newest point is %+v, and counts the revocations %v", newest.Point, newest.Revoked)
	}
	if _, err := repository.Choose(t.Context(), main, nil, repository.Choice{AsOf: repository.TimeOf(second)}); !errors.Is(err, repository.ErrNoPoint) {
		t.Errorf("a time in the gap gave %v", err)
	}
	if _, err := repository.Copy(t.Context(), later, main, nil); !errors.Is(err, repository.ErrDiverged) {
		t.Errorf("a copy of the rejected history gave %v", err)
	}
}

// Real clusters made these sets, with a point after each write. In "main", a made two points, b took over and made two,
// and a took the repository back and made two. "west" was a copy with one point of a, to which b added two. A copy with
// --take-over then brought two more of a, from the same time, and a plain one brought its last.
func TestSavedTakeOversKeepEachOwnersLastPointAndGiveNoWrongOne(t *testing.T) {
	for _, set := range []string{"owners-3.zip", "owners-4.zip"} {
		dir, archive := t.TempDir(), value(zip.OpenReader("testdata/taken-over/"+set))
		value(0, errors.Join(os.CopyFS(dir, archive), archive.Close()))
		for name, want := range map[string]struct{ chosen, kept []int }{"main": {[]int{4, 5}, []int{1, 3, 5}}, "west": {[]int{5}, []int{2, 5}}} {
			after := time.Millisecond
			if set == "owners-3.zip" { // it settles only exact times, and none after a copy's take-over
				if after = 0; name == "west" {
					want.chosen = nil
				}
			}
			store, _ := openRepository(t, dir, name)
			ids := value(repository.IDs(t.Context(), store))
			for i := 1; i < len(ids); i++ { // the formats differ on the time just after the last shared point
				found, err := repository.Find(t.Context(), store, nil, repository.Choice{AsOf: repository.TimeOf(ids[i]).Add(after)})
				if (err == nil) != slices.Contains(want.chosen, i) || err == nil && found.ID != ids[i] {
					t.Errorf("in %s of %s, the time of point %d gave %s and %v", name, set, i, found.ID, err)
				}
			}
			value(repository.Prune(t.Context(), store, nil, repository.PruneOptions{}))
			value(repository.Prune(t.Context(), store, nil, repository.PruneOptions{}))
			var kept []int
			for _, id := range value(repository.IDs(t.Context(), store)) {
				kept = append(kept, slices.Index(ids, id))
				backuptest.Contents(t, value(repository.Open(t.Context(), store, nil, id)))
			}
			if !slices.Equal(kept, want.kept) {
				t.Errorf("prunes of %s in %s kept the points %v, want %v", name, set, kept, want.kept)
			}
		}
	}
}
