package formats

import (
	"archive/zip"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/backup/backuptest"
	"github.com/longshore-db/longshore/internal/cli/importer"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/repository"
	"github.com/longshore-db/longshore/internal/storage/repository/repositorytest"
)

var saveSmallSets = flag.String("save-small-sets", "", "keep what the tests of this file write as testdata/KIND/`NAME`.zip, which must not exist")

// checkNewAndSaved checks the set that write makes, and then each saved one of its kind.
func checkNewAndSaved(t *testing.T, kind string, write, check func(dir string)) {
	dir := t.TempDir()
	if write(dir); *saveSmallSets != "" {
		file := value(os.OpenFile(filepath.Join("testdata", kind, *saveSmallSets+".zip"), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644))
		archive := zip.NewWriter(file)
		value(0, errors.Join(archive.AddFS(os.DirFS(dir)), archive.Close(), file.Close()))
	}
	check(dir)
	sets := value(filepath.Glob(filepath.Join("testdata", kind, "*.zip")))
	if len(sets) == 0 {
		t.Fatalf("testdata has no %s", kind)
	}
	for _, path := range sets {
		dir, archive := t.TempDir(), value(zip.OpenReader(path))
		value(0, errors.Join(os.CopyFS(dir, archive), archive.Close()))
		check(dir)
	}
}

// Each set has two of three parts of a plain import, and of an encrypted one.
func TestSavedPartsOfAnImportJoinWithANewOne(t *testing.T) {
	storePart := func(dir, name string, number int) (importer.Store, importer.Options) {
		store, key := openRepository(t, dir, name)
		file := filepath.Join(t.TempDir(), "rows.csv")
		value(0, os.WriteFile(file, fmt.Appendf(nil, "id,city\nb%d,Oslo\n", number), 0o600))
		listing := value(importer.List(t.Context(), []string{file}, nil))
		defer listing.Close()
		o := importer.Options{Table: "ports", Key: key}
		o.Columns.Key, o.Columns.Value = []string{"id"}, "city"
		value(importer.ImportPart(t.Context(), listing.Inputs, store.(objstore.RetryingStore), importer.Part{Number: number, Of: 3, OwnInput: true}, o))
		return store.(objstore.RetryingStore), o
	}
	checkNewAndSaved(t, "receipts", func(dir string) {
		for name := range savedKeys {
			storePart(dir, name, 1)
			storePart(dir, name, 3)
		}
	}, func(dir string) {
		for name := range savedKeys {
			store, o := storePart(dir, name, 2)
			got := backuptest.Contents(t, value(importer.Join(t.Context(), store, o)).Backup)
			if want := map[string]string{"b1": "Oslo", "b2": "Oslo", "b3": "Oslo"}; len(got) != 1 || !maps.Equal(got["ports"], want) {
				t.Errorf("the %s import has %v", name, got)
			}
		}
	})
}

// "ahead" is a copy of a repository with two points, which then lost its history and was taken over from "vault", a copy with one.
// Only an entry that came back from there tells "vault" that the second point was given up.
func TestASavedTakeOverOfALostHistoryStillRejectsItsPoints(t *testing.T) {
	open := func(dir, name string) repository.Store {
		store, _ := openRepository(t, dir, name)
		return store
	}
	checkNewAndSaved(t, "lost-history", func(dir string) {
		other := t.TempDir()
		main, vault := open(other, "main"), open(dir, "vault")
		for i, to := range []repository.Store{vault, open(dir, "ahead")} {
			value(repositorytest.AddBy(t.Context(), main, repositorytest.Owner, repositorytest.Tables{"t": {"k": fmt.Sprint(i)}}))
			value(repository.Copy(t.Context(), main, to, nil))
		}
		value(0, os.RemoveAll(filepath.Join(other, "main", "history")))
		value(repository.CopyWith(t.Context(), vault, main, nil, repository.CopyOptions{TakeOver: true}))
		value(repository.Copy(t.Context(), main, vault, nil))
	}, func(dir string) {
		vault := open(dir, "vault")
		if _, err := repository.Copy(t.Context(), open(dir, "ahead"), vault, nil); !errors.Is(err, repository.ErrDiverged) {
			t.Errorf("a copy of the lost history gave %v", err)
		}
		if got := backuptest.Contents(t, value(repository.Choose(t.Context(), vault, nil, repository.Choice{}))); got["t"]["k"] != "0" {
			t.Errorf("the newest point has %v", got)
		}
	})
}

// The set's cluster added a point, went on from a recovered shard, and added another.
func TestASavedRecoveryIsNotCountedAgain(t *testing.T) {
	add := func(store repository.Store, recovered uint64) {
		author := repositorytest.Owner
		author.Recovered = recovered
		value(repositorytest.AddBy(t.Context(), store, author, repositorytest.Tables{"t": {"k": fmt.Sprint(recovered)}}))
	}
	checkNewAndSaved(t, "recovered", func(dir string) {
		store, _ := openRepository(t, dir, "main")
		add(store, 0)
		add(store, 7)
	}, func(dir string) {
		store, _ := openRepository(t, dir, "main")
		ids := value(repository.IDs(t.Context(), store))
		add(store, 7)
		for range 2 {
			value(repository.Prune(t.Context(), store, nil, repository.PruneOptions{}))
		}
		if kept := value(repository.IDs(t.Context(), store)); len(kept) != 2 || kept[0] != ids[0] || kept[1] == ids[1] {
			t.Errorf("a prune of %q and a new point kept %q; want the last before the recovery, and the newest", ids, kept)
		}
	})
}

// The set's second cluster had served since before the first one's last point, took the repository over, and has added none.
func TestASavedOverlapOutlastsItsTakeOver(t *testing.T) {
	checkNewAndSaved(t, "overlap", func(dir string) {
		store, _ := openRepository(t, dir, "main")
		heir := repositorytest.Owner
		heir.Cluster, heir.Terms = "heir", new(repository.Terms)
		value(repositorytest.AddBy(t.Context(), store, repositorytest.Owner, repositorytest.Tables{"t": {"k": "stray"}}))
		value(0, heir.TakeOver(t.Context(), store, nil, ""))
		time.Sleep(2 * time.Millisecond) // a time is only as fine as that
	}, func(dir string) {
		store, _ := openRepository(t, dir, "main")
		if _, err := repository.Find(t.Context(), store, nil, repository.Choice{AsOf: time.Now()}); err == nil || !strings.Contains(err.Error(), "wrong cluster") {
			t.Errorf("a time after the take-over gave %v", err)
		}
	})
}
