package formats

import (
	"testing"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/storage/repository"
	"github.com/longshore-db/longshore/internal/storage/repository/repositorytest"
)

// The set's second cluster took the repository over with both tables, and has since dropped one.
func TestASavedTermNamesItsHomeAndItsWholeTakeOver(t *testing.T) {
	const home = "s3://backups/main?profile=east"
	checkNewAndSaved(t, "home", func(dir string) {
		store, _ := openRepository(t, dir, "main")
		heir := repositorytest.Owner
		heir.Cluster, heir.URL, heir.Terms, heir.Follows = "heir", home, new(repository.Terms), true
		value(repositorytest.AddBy(t.Context(), store, repositorytest.Owner, repositorytest.Tables{"kept": {"k": "v"}, "dropped": {"k": "v"}}))
		value(0, heir.TakeOver(t.Context(), store, nil, ""))
		value(repositorytest.AddBy(t.Context(), store, heir, repositorytest.Tables{"kept": {"k": "v"}}))
	}, func(dir string) {
		store, _ := openRepository(t, dir, "main")
		found := value(repository.Find(t.Context(), store, nil, repository.Choice{URL: home}))
		if other := found.State.HomeAt("s3://backups/main", nil); found.Home != repository.IsHome || other != repository.NotHome {
			t.Errorf("the owner's URL gives %v, and another profile %v", found.Home, other)
		}
		value(0, found.State.CheckHandOvers(t.Context(), store, nil, found.ID, backup.Selection{}))
	})
}
