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

// RevokedFile lists in the same way the names that were revoked with an authority's folder. It lacks those revoked with any other.
const RevokedFile = "revoked"

// RecordIssued adds a holder's name to the IssuedFile of an authority's folder. It leaves out SharedName,
// whose revocation the cluster must check.
func RecordIssued(dir string, h Holder) error {
	if h.Name == SharedName {
		return nil
	}
	return record(dir, IssuedFile, h.Name)
}

// WasIssued reports whether a folder has an IssuedFile with this name in it.
func WasIssued(dir, name string) bool { return recorded(dir, IssuedFile, name) }

// RecordRevoked adds a name to a folder's RevokedFile, if the folder can issue credentials.
func RecordRevoked(dir, name string) error {
	if !exists(dir, AuthorityKeyFile) {
		return nil
	}
	return record(dir, RevokedFile, name)
}

// WasRevoked reports whether a folder has a RevokedFile with any of a holder's names in it.
func WasRevoked(dir string, h Holder) bool {
	return slices.ContainsFunc(h.Names(), func(name string) bool { return recorded(dir, RevokedFile, name) })
}

func record(dir, file, name string) error {
	if name == "" || recorded(dir, file, name) {
		return nil
	}
	list, err := os.OpenFile(filepath.Join(dir, file), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	_, err = list.WriteString(name + "\n")
	return errors.Join(err, list.Close())
}

func recorded(dir, file, name string) bool {
	list, _ := os.ReadFile(filepath.Join(dir, file))
	return slices.Contains(strings.Fields(string(list)), name)
}
