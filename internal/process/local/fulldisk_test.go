package local

import (
	"os"
	"path/filepath"
	"testing"
)

// A full disk has no room for a new copy of the layout.
func TestOpeningAnUnchangedClusterWritesNoLayout(t *testing.T) {
	dir := t.TempDir()
	open := func() os.FileInfo {
		if _, err := Open(dir, Options{}); err != nil {
			t.Fatal(err)
		}
		info, err := os.Stat(filepath.Join(dir, layoutFile))
		if err != nil {
			t.Fatal(err)
		}
		return info
	}
	if first, second := open(), open(); !os.SameFile(first, second) {
		t.Error("the layout was written again")
	}
}
