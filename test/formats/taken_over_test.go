package formats

import (
	"archive/zip"
	"errors"
	"os"
	"testing"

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
