package manifest

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/repository"
	"github.com/longshore-db/longshore/internal/storage/repository/repositorytest"
)

func TestAReplicaAnswersForALaterTimeOnlyBesideItsOriginal(t *testing.T) {
	main, replica, owner := t.TempDir(), t.TempDir(), repositorytest.Owner
	store, err := objstore.Open(t.Context(), main, objstore.Options{})
	must(t, err)
	defer store.Close()
	owner.URL = main
	id, err := repositorytest.AddBy(t.Context(), objstore.Retrying(store), owner, repositorytest.Tables{"t": {"key": "value"}})
	must(t, err)
	must(t, os.CopyFS(replica, os.DirFS(main)))
	time.Sleep(2 * time.Millisecond)
	choice := repository.Choice{AsOf: time.Now()}
	check := func(urls ...string) error {
		found := Identify(t.Context(), urls, objstore.Options{}, nil, choice)
		must(t, found[0].Err)
		return CheckChoice(t.Context(), found, objstore.Options{}, nil, backup.Selection{}, false)
	}
	must(t, check(replica, main))
	_, planned := Load(t.Context(), Request{URL: replica, Point: choice})
	for _, err := range []error{check(replica), planned} {
		if err == nil || !strings.Contains(err.Error(), "--point "+id) {
			t.Errorf("the replica alone gave %v", err)
		}
	}
}

func TestAForgedMirrorHidesNoLaterPoint(t *testing.T) {
	for _, forged := range []string{"main", "lagging"} {
		dirs, key := map[string]string{"main": t.TempDir(), "lagging": t.TempDir()}, backup.NewKey()
		store, err := objstore.Open(t.Context(), dirs["main"], objstore.Options{})
		must(t, err)
		add := func() string {
			id, err := repositorytest.Add(t.Context(), objstore.Retrying(store), key, repositorytest.Tables{"t": {"key": "value"}}, 1<<20)
			must(t, err)
			return id
		}
		first := add()
		must(t, os.CopyFS(dirs["lagging"], os.DirFS(dirs["main"])))
		second := add()
		must(t, store.Close())

		entries, _ := filepath.Glob(filepath.Join(dirs["main"], "history", "*.json"))
		stored, err := os.ReadFile(entries[len(entries)-1])
		must(t, err)
		var e struct {
			History map[string]any `json:"history"`
		}
		must(t, json.Unmarshal(stored, &e))
		e.History["newest"], e.History["aside"] = first, []string{second}
		e.History["terms"].([]any)[0].(map[string]any)["entries"] = 99
		text, err := json.Marshal(e.History)
		must(t, err)
		must(t, os.WriteFile(filepath.Join(dirs[forged], "history", "000000000099.json"), fmt.Appendf(nil, `{"history":%s,"sha256":"%x"}`, text, sha256.Sum256(text)), 0o600))

		found := Identify(t.Context(), []string{dirs["lagging"], dirs["main"]}, objstore.Options{}, key, repository.Choice{})
		if err := CheckChoice(t.Context(), found, objstore.Options{}, key, backup.Selection{}, false); err == nil || !strings.Contains(err.Error(), "--point "+second) {
			t.Errorf("with an entry added to %s, the choice is %s: %v", forged, chosenPoint(found), err)
		}
	}
}
