package importer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/storage/finalize"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

const cleanUpLimit = time.Minute

// An attempt is one import's use of the store. Its mark is stored before any of its other objects
// and deleted before its root is sent, so no root has ever named the objects of a marked attempt.
// If the store keeps the mark, a second object, which needs no right to delete or overwrite, cancels it.
// Once another's root has landed, none ever can, even if their writer is still running.
type attempt struct {
	Store
	id         string
	key        *backup.Key
	dataFolder string   // holds every file that its root names
	parts      []string // the attempts that stored those files, if it is a join
	toLearn    string   // tells the user how to learn an unknown outcome
	begun      bool     // it may have stored its mark
	rootSent   bool     // or, for a part, its receipt
}

func newAttempt(store Store, key *backup.Key) *attempt {
	id := backup.NewID()
	return &attempt{Store: store, id: id, key: key, dataFolder: "data/" + id, toLearn: "`longshore inspect --check` says whether a whole backup is there"}
}

// markName is not "unfinished-import", since the first release could leave that mark beside a finished backup.
func markName(id string) string { return "pages/" + id + "/import-under-way" }

func cancelName(id string) string { return "pages/" + id + "/root-sent" }

const idPattern = "([0-9a-f]{16})"

var (
	markPattern   = regexp.MustCompile("^" + markName(idPattern) + "$")
	cancelPattern = regexp.MustCompile("^" + cancelName(idPattern) + "$")
)

// begin stores the mark, unless it has, in a way that also shows whether the store could keep one root from replacing another.
func (a *attempt) begin(ctx context.Context) error {
	if a.begun {
		return nil
	}
	a.begun = true
	return backup.CheckConditional(ctx, a.Store, markName(a.id))
}

// PutNew is how the manifest's writer sends the root.
func (a *attempt) PutNew(ctx context.Context, _ string, body io.ReadSeeker) error {
	root, err := io.ReadAll(body)
	if err != nil {
		return err
	}
	_, err = finalize.Root(ctx, a, root, a.key, a.dataFolder)
	return err
}

// PutNewIf sends the root. The mark stays until check has passed, so a later import deletes what a failed check leaves.
func (a *attempt) PutNewIf(ctx context.Context, name string, body io.ReadSeeker, check func() error) error {
	return a.Store.PutNewIf(ctx, name, body, func() error {
		if err := check(); err != nil || a.rootSent {
			return err
		}
		err := a.unmark(ctx)
		a.rootSent = err == nil
		return err
	})
}

// unmark puts the attempt's objects out of the reach of other imports.
func (a *attempt) unmark(ctx context.Context) error {
	// Without the mark, a winner is deleting the files, and its root may have been removed since.
	if err := a.findMark(ctx); err != nil {
		return fmt.Errorf("this import's files are being deleted, or cannot be read: %w", err)
	}
	// A store that forbids deleting can still take a backup.
	if err := a.Delete(ctx, markName(a.id)); err != nil && !errors.Is(err, objstore.ErrDenied) {
		return err
	}
	if errors.Is(a.findMark(ctx), fs.ErrNotExist) {
		return nil
	}
	return a.Put(ctx, cancelName(a.id), strings.NewReader("sent"))
}

func (a *attempt) findMark(ctx context.Context) error {
	mark, err := a.Get(ctx, markName(a.id))
	if err == nil {
		_ = mark.Close() // only its presence matters
	}
	return err
}

// fail deletes the attempt's objects unless its root may have landed, and returns what to report.
func (a *attempt) fail(ctx context.Context, cause error) error {
	if !a.begun {
		return cause
	}
	if a.rootSent && !errors.Is(cause, backup.ErrExists) {
		return fmt.Errorf("outcome unknown: %w; %s", cause, a.toLearn)
	}
	// A winner's sweep can break this attempt's writes, which would hide the real cause.
	if (errors.Is(cause, fs.ErrNotExist) || errors.Is(cause, finalize.ErrIncomplete)) && errors.Is(backup.CheckAbsent(ctx, a), backup.ErrExists) {
		cause = backup.ErrExists
	}
	return errors.Join(cause, a.discard(ctx))
}

// discard deletes the attempt's objects even if ctx has ended. If that fails, the mark stays for a later import.
func (a *attempt) discard(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanUpLimit)
	defer cancel()
	err := sweep(ctx, a.Store, a.id)
	if errors.Is(err, objstore.ErrNoBucket) && !objstore.FolderGone(err) { // nothing remains without a bucket, but a share may come back
		return nil
	}
	return err
}

// sweepUnfinished deletes the objects of every marked attempt but the winners, whose files the root that has landed names.
func sweepUnfinished(ctx context.Context, store Store, winners []string) error {
	var ids []string
	cancelled := map[string]bool{}
	for _, id := range winners {
		cancelled[id] = true
	}
	err := store.List(ctx, "pages", func(e objstore.Entry) {
		if found := cancelPattern.FindStringSubmatch(e.Name); found != nil {
			cancelled[found[1]] = true
		} else if found := markPattern.FindStringSubmatch(e.Name); found != nil && e.Size > 0 { // an empty mark is none
			ids = append(ids, found[1])
		}
	})
	if err != nil {
		return fmt.Errorf("look for the files of earlier imports: %w", err)
	}
	for _, id := range slices.DeleteFunc(ids, func(id string) bool { return cancelled[id] }) {
		// The mark goes first, which stops a writer that is still running from sending its root.
		if failed := store.Delete(ctx, markName(id)); failed != nil {
			err = errors.Join(err, leftBehind(id, failed))
		} else {
			err = errors.Join(err, sweep(ctx, store, id))
		}
	}
	return err
}

// sweep deletes an attempt's data files, and then its pages and mark.
func sweep(ctx context.Context, store Store, id string) error {
	for _, folder := range []string{"data/", "pages/"} {
		if err := store.Sweep(ctx, folder+id, func(string) bool { return false }); err != nil {
			return leftBehind(id, err)
		}
	}
	return nil
}

func leftBehind(id string, cause error) error {
	return fmt.Errorf("unused files may remain under data/%s and pages/%[1]s: %w", id, cause)
}
