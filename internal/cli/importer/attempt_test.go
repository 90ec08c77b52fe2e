package importer

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/backup/backuptest"
	"github.com/longshore-db/longshore/internal/storage/finalize"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

// An interrupted store asks before each change whether it may go ahead.
type interrupted struct {
	objstore.RetryingStore
	before func(verb, name string) error
}

func (s interrupted) Put(ctx context.Context, name string, body io.ReadSeeker) error {
	if err := s.before("put", name); err != nil {
		return err
	}
	return s.RetryingStore.Put(ctx, name, body)
}

func (s interrupted) PutNew(ctx context.Context, name string, body io.ReadSeeker) error {
	if err := s.before("put", name); err != nil {
		return err
	}
	return s.RetryingStore.PutNew(ctx, name, body)
}

func (s interrupted) PutNewIf(ctx context.Context, name string, body io.ReadSeeker, check func() error) error {
	if err := s.before("put", name); err != nil {
		return err
	}
	return s.RetryingStore.PutNewIf(ctx, name, body, check)
}

func (s interrupted) Delete(ctx context.Context, name string) error {
	if err := s.before("delete", name); err != nil {
		return err
	}
	return s.RetryingStore.Delete(ctx, name)
}

func (s interrupted) Sweep(ctx context.Context, folder string, keep func(string) bool) error {
	if err := s.before("delete", folder); err != nil {
		return err
	}
	return s.RetryingStore.Sweep(ctx, folder, keep)
}

func openFolder(t *testing.T) (objstore.RetryingStore, string) {
	dir := t.TempDir()
	store, err := objstore.Open(t.Context(), dir, objstore.Options{})
	if err != nil {
		t.Fatal(err)
	}
	return objstore.Retrying(store), dir
}

// attempts returns the folders of the attempts that have left anything in dir.
func attempts(dir string) []string {
	found, _ := fs.Glob(os.DirFS(dir), "*/*")
	return found
}

// importUntil is an import that is killed at the first write of a name that contains at.
func importUntil(t *testing.T, store objstore.RetryingStore, text, at string) {
	t.Helper()
	var dead atomic.Bool
	errKilled := errors.New("killed")
	_, err := Import(t.Context(), stream(strings.NewReader(text)), interrupted{store, func(verb, name string) error {
		if verb == "put" && strings.Contains(name, at) || dead.Load() {
			dead.Store(true)
			return errKilled
		}
		return nil
	}}, Options{FileSize: 50})
	if !errors.Is(err, errKilled) {
		t.Fatalf("the import that was killed at %s gave %v", at, err)
	}
}

func mustImport(t *testing.T, store Store, text string) {
	t.Helper()
	if _, err := Import(t.Context(), stream(strings.NewReader(text)), store, Options{FileSize: 50, Warn: func(err error) { t.Error(err) }}); err != nil {
		t.Error(err)
	}
}

func TestARerunDeletesWhatKilledImportsLeft(t *testing.T) {
	store, dir := openFolder(t)
	want, text := shuffled(4, 40)
	importUntil(t, store, text, "0000003.sst")
	importUntil(t, store, text, "/files")
	killed := attempts(dir)
	if err := os.WriteFile(filepath.Join(dir, killed[0], objstore.TempPrefix+"x"), nil, 0o600); err != nil || len(killed) < 2 {
		t.Fatalf("the killed imports left %v: %v", killed, err)
	}
	mustImport(t, store, text)
	if left := attempts(dir); len(left) != 2 || !reflect.DeepEqual(backuptest.Read(t, store), want) {
		t.Errorf("the rerun left %v of %v, or a wrong backup", left, killed)
	}
}

func TestARerunKeepsAllThatNoImportMarkedUnfinished(t *testing.T) {
	store, dir := openFolder(t)
	want, text := shuffled(5, 40)
	root, aside := filepath.Join(dir, backup.RootName), filepath.Join(dir, "aside.json")
	mustImport(t, store, text)
	others := []string{backup.DataName(backup.NewID(), 0), "data/notes/1", markName("notes")}
	err := os.Rename(root, aside)
	for _, name := range others {
		err = errors.Join(err, store.Put(t.Context(), name, strings.NewReader("x")))
	}
	mustImport(t, store, text)
	for _, name := range others {
		_, missing := os.Stat(filepath.Join(dir, name))
		err = errors.Join(err, missing)
	}
	if err = errors.Join(err, os.Rename(aside, root)); err != nil || !reflect.DeepEqual(backuptest.Read(t, store), want) {
		t.Errorf("the backup whose root was set aside was harmed, or another's file: %v", err)
	}
}

func TestAnImportThatIsOvertakenFailsAndLeavesNothing(t *testing.T) {
	want, winning := shuffled(6, 40)
	_, losing := shuffled(7, 40)
	for _, at := range []string{"0000003.sst", "/files", backup.RootName} {
		store, dir := openFolder(t)
		overtake := sync.OnceFunc(func() { mustImport(t, store, winning) })
		_, err := Import(t.Context(), stream(strings.NewReader(losing)), interrupted{store, func(_, name string) error {
			if strings.Contains(name, at) {
				overtake()
			}
			return nil
		}}, Options{FileSize: 50})
		if left := attempts(dir); !errors.Is(err, backup.ErrExists) || len(left) != 2 || !reflect.DeepEqual(backuptest.Read(t, store), want) {
			t.Errorf("overtaken at %s, it gave %v and left %v, or harmed the winner", at, err, left)
		}
	}
}

func TestAnImportWhoseFilesWereSweptSendsNoRoot(t *testing.T) {
	store, dir := openFolder(t)
	_, text := shuffled(8, 40)
	root := filepath.Join(dir, backup.RootName)
	overtake := sync.OnceValue(func() error {
		mustImport(t, store, text)
		return os.Remove(root)
	})
	_, err := Import(t.Context(), stream(strings.NewReader(text)), interrupted{store, func(_, name string) error {
		if strings.Contains(name, "/files") || strings.Contains(name, "/tables") {
			return overtake()
		}
		return nil
	}}, Options{FileSize: 50})
	if _, missing := os.Stat(root); err == nil || missing == nil {
		t.Errorf("it gave %v, and a root without files: %t", err, missing == nil)
	}
}

func TestAStoreThatForbidsDeletingTakesABackupAndNamesWhatIsLeft(t *testing.T) {
	store, dir := openFolder(t)
	want, text := shuffled(9, 40)
	importUntil(t, store, text, "0000003.sst")
	killed := attempts(dir)[0]
	var warning error
	_, err := Import(t.Context(), stream(strings.NewReader(text)), interrupted{store, func(verb, _ string) error {
		if verb == "delete" {
			return objstore.ErrDenied
		}
		return nil
	}}, Options{Warn: func(err error) { warning = err }})
	if err != nil || warning == nil || strings.Count(warning.Error(), "data/") != 1 || !strings.Contains(warning.Error(), killed) {
		t.Errorf("it gave %v, and warned of %v, not of %s alone", err, warning, killed)
	}
	if !reflect.DeepEqual(backuptest.Read(t, store), want) {
		t.Error("the backup differs from the input")
	}
}

func TestABackupMadeWithoutTheRightToDeleteIsNoLeftover(t *testing.T) {
	store, dir := openFolder(t)
	_, text := shuffled(5, 40)
	mustImport(t, interrupted{store, func(verb, _ string) error {
		if verb == "delete" {
			return objstore.ErrDenied
		}
		return nil
	}}, text)
	if err := os.Rename(filepath.Join(dir, backup.RootName), filepath.Join(dir, "aside.json")); err != nil {
		t.Fatal(err)
	}
	mustImport(t, store, text)
	if left := attempts(dir); len(left) != 4 {
		t.Errorf("of two finished backups, only %s is left", strings.Join(left, " "))
	}
}

func TestABackupMadeWithoutTheRightToDeleteOrOverwriteIsNoLeftover(t *testing.T) {
	store, dir := openFolder(t)
	want, text := shuffled(5, 40)
	var markWrites atomic.Int32
	mustImport(t, interrupted{store, func(verb, name string) error {
		// The mark's first two writes are the test of conditional writes.
		if verb == "delete" || markPattern.MatchString(name) && markWrites.Add(1) > 2 {
			return objstore.ErrDenied
		}
		return nil
	}}, text)
	root, aside := filepath.Join(dir, backup.RootName), filepath.Join(dir, "aside.json")
	err := os.Rename(root, aside)
	mustImport(t, store, text)
	if err = errors.Join(err, os.Rename(aside, root)); err != nil || !reflect.DeepEqual(backuptest.Read(t, store), want) {
		t.Errorf("the backup whose root was set aside was harmed: %v", err)
	}
}

func TestTheFirstReleasesMarkMakesNoBackupALeftover(t *testing.T) {
	store, dir := openFolder(t)
	want, text := shuffled(5, 40)
	mustImport(t, store, text)
	pages, err := filepath.Glob(filepath.Join(dir, "pages", "*"))
	root, aside := filepath.Join(dir, backup.RootName), filepath.Join(dir, "aside.json")
	err = errors.Join(err, os.WriteFile(filepath.Join(pages[0], "unfinished-import"), []byte("x"), 0o600), os.Rename(root, aside))
	mustImport(t, store, text)
	if err = errors.Join(err, os.Rename(aside, root)); err != nil || !reflect.DeepEqual(backuptest.Read(t, store), want) {
		t.Errorf("the backup whose root was set aside was harmed: %v", err)
	}
}

// An unlisted store fails every listing with err.
type unlisted struct {
	interrupted
	err error
}

func (s unlisted) List(context.Context, string, func(objstore.Entry)) error { return s.err }
func (s unlisted) Sweep(context.Context, string, func(string) bool) error   { return s.err }

func TestAnImportThatMayNotListStillChecksItsFiles(t *testing.T) {
	want, text := shuffled(8, 40)
	for _, lose := range []bool{false, true} {
		store, dir := openFolder(t)
		_, err := Import(t.Context(), stream(strings.NewReader(text)), unlisted{interrupted{store, func(_, name string) error {
			if lose && name == backup.RootName {
				return store.Delete(t.Context(), backup.DataName(filepath.Base(attempts(dir)[0]), 0))
			}
			return nil
		}}, objstore.ErrDenied}, Options{FileSize: 50})
		if lose && !errors.Is(err, finalize.ErrIncomplete) || !lose && (err != nil || !reflect.DeepEqual(backuptest.Read(t, store), want)) {
			t.Errorf("with a file lost: %v; the import gave %v, or a wrong backup", lose, err)
		}
	}
}

func TestAnImportIntoAMissingBucketSaysOnlyThat(t *testing.T) {
	store, _ := openFolder(t)
	_, text := shuffled(9, 40)
	missing := unlisted{interrupted{store, func(string, string) error { return objstore.ErrNoBucket }}, objstore.ErrNoBucket}
	_, err := Import(t.Context(), stream(strings.NewReader(text)), missing, Options{})
	if !errors.Is(err, objstore.ErrNoBucket) || strings.Contains(err.Error(), "conditional") || strings.Contains(err.Error(), "unused files") {
		t.Errorf("the import gave %v", err)
	}
}

func TestARerunDeletesWhatAFailedCheckLeft(t *testing.T) {
	store, dir := openFolder(t)
	_, text := shuffled(9, 40)
	errDown := errors.New("down")
	down := unlisted{interrupted{store, func(string, string) error { return nil }}, errDown}
	if _, err := Import(t.Context(), stream(strings.NewReader(text)), down, Options{FileSize: 50}); !errors.Is(err, errDown) {
		t.Fatalf("the import gave %v", err)
	}
	mustImport(t, store, text)
	if left := attempts(dir); len(left) != 2 {
		t.Errorf("the rerun left %v", left)
	}
}

// A secretive store denies missing objects, as S3 does to a caller who may not list.
type secretive struct{ objstore.RetryingStore }

func (s secretive) Get(ctx context.Context, name string) (io.ReadCloser, error) {
	body, err := s.RetryingStore.Get(ctx, name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, objstore.ErrDenied
	}
	return body, err
}

func TestAnImportThatCannotSeeAMissingRootNamesItsRightsAndStoresNothing(t *testing.T) {
	store, dir := openFolder(t)
	_, text := shuffled(8, 40)
	_, err := Import(t.Context(), stream(strings.NewReader(text)), secretive{store}, Options{})
	if !errors.Is(err, objstore.ErrDenied) || !strings.Contains(err.Error(), "needs s3:GetObject and s3:ListBucket") || len(attempts(dir)) > 0 {
		t.Errorf("the import gave %v, and left %v", err, attempts(dir))
	}
}
