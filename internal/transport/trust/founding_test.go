package trust_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/transport/trust"
	"github.com/longshore-db/longshore/internal/transport/trust/trusttest"
)

func TestThePermitToFound(t *testing.T) {
	root := t.TempDir()
	authority, early, late, other := filepath.Join(root, "a"), filepath.Join(root, "early"), filepath.Join(root, "late"), filepath.Join(root, "other")
	do := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	load := func(dir string) *trust.Folder {
		t.Helper()
		folder, err := trust.Load(dir)
		do(err)
		return folder
	}
	began := time.Now()
	check := func(what, dir string, want bool) {
		t.Helper()
		if got := load(dir).MayFound(began); got != want {
			t.Errorf("%s may found: %v", what, got)
		}
	}
	do(trust.Init(authority, []string{"127.0.0.1:1"}))
	do(trust.Issue(authority, trust.Node, early))
	check("a new folder", early, true)

	load(authority).NoteFounded()
	check("a folder that has heard of a catalog", authority, false)
	do(trust.Issue(authority, trust.Node, late))
	check("a folder issued from that", late, false)

	do(trust.Init(other, []string{"127.0.0.1:1"}))
	do(os.Rename(filepath.Join(authority, trust.FoundedFile), filepath.Join(other, trust.FoundedFile)))
	check("a folder with another authority's note", other, true)

	trusttest.Age(t, 2*trust.FoundingPeriod, authority, early)
	do(trust.Issue(authority, trust.Node, early))
	check("an old authority's renewed folder", early, false)
}

func TestAFolderThatCannotBeWrittenRemembersAFoundingWhileItIsHeld(t *testing.T) {
	folders := trusttest.Folders(t)
	if err := os.RemoveAll(folders.NodeDir); err != nil {
		t.Fatal(err)
	}
	if folders.Node.NoteFounded(); folders.Node.MayFound(time.Now()) {
		t.Error("the folder still permits founding")
	}
}
