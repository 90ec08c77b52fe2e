package backup_test

import (
	"errors"
	"fmt"
	"reflect"
	"testing"
	"testing/synctest"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/backup/backuptest"
)

func TestReadingAheadFetchesEachPageOnceAndHidesNoLoss(t *testing.T) {
	store, want := &backuptest.Memory{}, map[string]map[string]string{"a": {"1": "x", "2": "y"}, "b": {"3": "z"}}
	b := backuptest.Write(t, store, want, 1)
	walk := func() error {
		ahead, stop := b.ReadAhead(t.Context())
		defer stop()
		tables, err := ahead.Tables(t.Context(), backup.Selection{})
		if err != nil {
			t.Fatal(err)
		}
		return ahead.Files(t.Context(), tables, func(int, backup.File) error { return nil })
	}
	before := store.Gets()
	if err := walk(); err != nil || store.Gets()-before != len(b.Pages()) {
		t.Errorf("%d pages took %d requests: %v", len(b.Pages()), store.Gets()-before, err)
	}
	ahead, stop := b.ReadAhead(t.Context())
	for range 2 {
		if got := backuptest.Contents(t, ahead); !reflect.DeepEqual(got, want) {
			t.Errorf("the backup holds %v", got)
		}
	}
	stop()
	store.Remove(b.Pages()[len(b.Pages())-1])
	tables, err := b.Tables(t.Context(), backup.Selection{})
	if err != nil {
		t.Fatal(err)
	}
	usual := b.Files(t.Context(), tables, func(int, backup.File) error { return nil })
	if err := walk(); !errors.Is(err, backup.ErrInvalid) || err.Error() != fmt.Sprint(usual) {
		t.Errorf("a missing page gave %v, and without reading ahead %v", err, usual)
	}
}

func TestReadingAheadFetchesAPageBeforeItIsAskedFor(t *testing.T) {
	store := &backuptest.Memory{}
	b := backuptest.Write(t, store, map[string]map[string]string{"a": {"1": "x"}}, 1)
	before := store.Gets()
	synctest.Test(t, func(t *testing.T) {
		_, stop := b.ReadAhead(t.Context())
		defer stop()
		if synctest.Wait(); store.Gets() != before+1 {
			t.Errorf("%d pages were fetched", store.Gets()-before)
		}
	})
}
