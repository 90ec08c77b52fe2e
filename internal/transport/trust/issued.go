package trust

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// IssuedFile lists, in an authority's folder, the names of the credentials that were issued from it, one on each line.
// It lacks those issued from a copy of the folder, or while the folder was read-only.
const IssuedFile = "issued"

// RecordIssued adds a name to the list in an authority's folder.
func RecordIssued(dir, name string) error {
	if name == "" || WasIssued(dir, name) {
		return nil
	}
	list, err := os.OpenFile(filepath.Join(dir, IssuedFile), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	_, err = list.WriteString(name + "\n")
	return errors.Join(err, list.Close())
}

// WasIssued reports whether a folder has a list of issued names, with this one in it.
func WasIssued(dir, name string) bool {
	list, _ := os.ReadFile(filepath.Join(dir, IssuedFile))
	return slices.Contains(strings.Fields(string(list)), name)
}
