package manifest

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/lab/emulator"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/objstore/objstoretest"
	"github.com/longshore-db/longshore/internal/storage/repository"
	"github.com/longshore-db/longshore/internal/storage/repository/repositorytest"
)

func addPoint(t *testing.T, dir string) string {
	store, err := objstore.Open(t.Context(), dir, objstore.Options{})
	must(t, err)
	id, err := repositorytest.Add(t.Context(), objstore.Retrying(store), nil, repositorytest.Tables{"t": {"key": "value"}}, 1<<20)
	must(t, errors.Join(err, store.Close()))
	return id
}

func TestAMirrorGivesNoOlderOrUnrelatedPoint(t *testing.T) {
	main, lagging, unrelated, empty := t.TempDir(), t.TempDir(), t.TempDir(), t.TempDir()
	addPoint(t, main)
	must(t, os.CopyFS(lagging, os.DirFS(main)))
	newest := addPoint(t, main)
	addPoint(t, unrelated) // by the same cluster
	identify := func(urls ...string) []Identity {
		return Identify(t.Context(), urls, objstore.Options{}, nil, repository.Choice{})
	}
	refuses := func(found []Identity, want string) {
		t.Helper()
		if err := CheckChoice(t.Context(), found, objstore.Options{}, nil, backup.Selection{}, false); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("the check gave %v, want %q", err, want)
		}
	}
	objstoretest.SetEnv(t)
	bucket := objstoretest.Emulator(t, emulator.Config{}).Gateway(t, "b", func(*http.Request) objstoretest.Answer { return nil })
	found := identify(lagging, main, bucket)
	if must(t, CheckChoice(t.Context(), found, objstore.Options{}, nil, backup.Selection{}, false)); found[0].Err == nil || found[1].Err != nil {
		t.Errorf("the locations are %+v", found)
	}
	refuses(identify(empty, lagging), "may have a newer point")
	addPoint(t, bucket)
	store, err := objstore.Open(t.Context(), bucket, objstore.Options{})
	must(t, errors.Join(err, store.Delete(t.Context(), backup.RootName), store.Close()))
	refuses(identify(bucket, lagging), "may have a newer point")
	refuses(identify(main, unrelated), "is not a copy of")
	refuses(identify(unrelated, lagging, main), "is not a copy of")
	refuses(append(identify(lagging), Identity{URL: main, Err: errLaggard}), "may have a newer point")
	must(t, os.WriteFile(filepath.Join(main, "points", newest+".json"), []byte("rot"), 0o600))
	refuses(identify(main, lagging), "may have a newer point")
}

func TestAMirrorGivesNoPointThatWasGivenUpBeforeItsDate(t *testing.T) {
	main, lagging := t.TempDir(), t.TempDir()
	store, err := objstore.Open(t.Context(), main, objstore.Options{})
	must(t, err)
	defer store.Close()
	add := func(ahead time.Duration) string {
		id, err := repositorytest.AddAs(t.Context(), objstore.Retrying(store), repositorytest.Owner, ahead, repositorytest.Tables{"t": {"key": "value"}})
		must(t, err)
		return id
	}
	misdated := add(-time.Hour) // the clock is three hours behind when it is right
	must(t, errors.Join(os.CopyFS(lagging, os.DirFS(main)), os.Remove(filepath.Join(main, "points", misdated+".json"))))
	right := add(-3 * time.Hour)
	add(0)
	found := Identify(t.Context(), []string{main, lagging}, objstore.Options{}, nil, repository.Choice{AsOf: repository.TimeOf(misdated)})
	if must(t, CheckChoice(t.Context(), found, objstore.Options{}, nil, backup.Selection{}, false)); found[0].Err != nil || found[0].point != right || found[1].Err == nil {
		t.Errorf("the locations are %+v", found)
	}
}

func TestAMirrorAnswersForATimeOnlyWhatItsRootsShow(t *testing.T) {
	main, lagging, longer := t.TempDir(), t.TempDir(), t.TempDir()
	first := addPoint(t, main)
	must(t, os.CopyFS(lagging, os.DirFS(main)))
	time.Sleep(2 * time.Millisecond)
	second := addPoint(t, main)
	must(t, os.CopyFS(longer, os.DirFS(main)))
	addPoint(t, main)
	must(t, os.Remove(filepath.Join(main, "points", second+".json")))
	choose := func(asOf time.Time, urls ...string) (string, error) {
		found := Identify(t.Context(), urls, objstore.Options{}, nil, repository.Choice{AsOf: asOf})
		return chosenPoint(found), CheckChoice(t.Context(), found, objstore.Options{}, nil, backup.Selection{}, false)
	}
	if id, err := choose(repository.TimeOf(second), lagging, main); err == nil {
		t.Errorf("a copy that lags gave %s", id)
	}
	if id, err := choose(repository.TimeOf(second).Add(-time.Millisecond), main, lagging, longer); id != first || err != nil {
		t.Errorf("with a copy that has the next root, the choice gave %s and %v", id, err)
	}
}
