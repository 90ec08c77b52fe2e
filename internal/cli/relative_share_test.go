package cli

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/internal/base/mounts"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

func TestARelativePathMayLeadIntoNoEmptyFolderButTheWorkingOne(t *testing.T) {
	dir := t.TempDir()
	if err := errors.Join(os.Mkdir(dir+"/share", 0o700), os.Mkdir(dir+"/work", 0o700)); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		from, to string
		refused  bool
	}{
		{"", "share/monday", true}, {"", "./share", true}, {"/work", "../share/monday", true},
		{"/work", "monday", false}, {"/work", "./monday/", false}, {"/work", ".", false}, {"", "new/monday", false},
	} {
		t.Chdir(dir + c.from)
		env := &environment{stderr: new(strings.Builder)}
		err := env.withDestination(t.Context(), c.to, func(objstore.RetryingStore, string) error { return nil })
		if errors.Is(err, mounts.ErrUnmounted) != c.refused || !c.refused && err != nil {
			t.Errorf("%s from %q gave %v", c.to, c.from, err)
		}
	}
}
