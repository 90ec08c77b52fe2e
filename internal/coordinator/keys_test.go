package coordinator

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/backup"
)

func TestACoordinatorRemembersItsKeyBeforeTheCatalogCan(t *testing.T) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	for run, key := range []*backup.Key{nil, backup.NewKey(), nil} {
		l := newTestLeader(t)
		l.BackupKey = key
		if l.hadKey, err = markKey(db, key != nil); err != nil {
			t.Fatal(err)
		}
		l.prepareJobs()
		if err := l.host.CheckHasKey(); (err != nil) != (run == 2) {
			t.Errorf("run %d gives %v", run, err)
		}
	}
}
