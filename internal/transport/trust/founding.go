package trust

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/longshore-db/longshore/internal/base/fspath"
)

// Processes that have lost their disks look like new ones, so it is the operator's folder that tells a first founding from a second.

// FoundingFile says "new" in a folder that may found a cluster, and then names itself, since a copy would never hear of the founding. Init writes that, and hands it on to the first operator's folder
// that is issued. Once the folder has done so, or met a founded cluster, the file holds a random code instead, which permits one more founding.
// A folder without the file, such as an earlier release's, is not new.
const FoundingFile = "founding"

const (
	newFolder = "new"
	noCode    = "0"
)

func foundingCode(dir string) string {
	text, _ := os.ReadFile(filepath.Join(dir, FoundingFile))
	switch code := strings.TrimSpace(string(text)); {
	case code == newMark(dir):
		return newFolder
	case code == "" || strings.HasPrefix(code, newFolder+" "):
		return noCode
	default:
		return code
	}
}

func newMark(dir string) string {
	return strings.TrimSpace(newFolder + " " + fspath.Identity(filepath.Join(dir, FoundingFile)))
}

// writeFounding writes in place, so that even on a full disk the old content goes.
func writeFounding(dir, code string) error {
	file, err := os.OpenFile(filepath.Join(dir, FoundingFile), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o644)
	if err != nil {
		return err
	}
	_, err = file.WriteString(code + "\n")
	return errors.Join(err, file.Sync(), file.Close())
}

// MarkNew lets a folder found a cluster.
func MarkNew(dir string) error {
	if err := writeFounding(dir, noCode); err != nil {
		return err
	}
	return writeFounding(dir, newMark(dir))
}

// IsNew reports whether the folder has yet to meet a founded cluster.
func (f *Folder) IsNew() bool { return foundingCode(f.dir) == newFolder }

// RecordFounded notes that the folder's cluster has been founded, which voids any earlier code.
func (f *Folder) RecordFounded() error {
	if err := writeNewCode(f.dir); err != nil {
		return fmt.Errorf("record that the cluster is founded: %w", err)
	}
	return nil
}

func writeNewCode(dir string) error { return writeFounding(dir, strings.ToLower(rand.Text()[:8])) }

// handOnFounding lets one folder found the cluster in place of another, if that is new and can be written to.
// An authority's folder that is kept offline never learns of the founding, so a copy of its mark would last for ever.
func handOnFounding(from, to string) error {
	if foundingCode(from) == newFolder && writeNewCode(from) == nil {
		return MarkNew(to)
	}
	return nil
}

// CheckMayFound fails unless the folder is new and can record a founding, or again is its code. The error gives the code.
func (f *Folder) CheckMayFound(again string) error {
	code := foundingCode(f.dir)
	if again == code && code != newFolder {
		return nil
	}
	why := "may have had a cluster"
	if code == newFolder {
		file, err := os.OpenFile(filepath.Join(f.dir, FoundingFile), os.O_WRONLY, 0)
		if err == nil {
			return file.Close()
		}
		why = "cannot be written to, so it may have had a cluster"
	}
	return fmt.Errorf("the folder %s %s, whose tables a new one would deny. Start the machines that have its data, and if need be run `longshore recover --catalog`. "+
		"If there has never been one, use the first operator's folder that was issued, which took the founding over from the authority's; a copy of it, or one from before a reboot, needs the flag. "+
		"Only if no data is left that you want, repeat the command with --found-again %s", f.dir, why, code)
}
