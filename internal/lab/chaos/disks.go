package chaos

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"

	"github.com/longshore-db/longshore/internal/lab/chaos/history"
	"github.com/longshore-db/longshore/internal/lab/powercut"
)

// These change the data folder of a process that is not running.

// saveImage copies a disk as it is. An image from earlier in the run is kept half the time.
func saveImage(dir string) error {
	if _, err := os.Stat(dir + ".image"); err == nil && rand.N(2) == 0 {
		return nil
	}
	return errors.Join(os.RemoveAll(dir+".image"), os.CopyFS(dir+".image", os.DirFS(dir)))
}

func restoreImage(dir string) error {
	return errors.Join(os.RemoveAll(dir), os.CopyFS(dir, os.DirFS(dir+".image")), powercut.Settle(dir))
}

// cutPower loses all that was not synced or, half the time, a part of it.
func cutPower(dir string, choice uint64) error {
	if random := rand.New(rand.NewPCG(choice, 0)); random.IntN(2) == 0 {
		if err := powercut.Tear(dir, random); err != nil {
			return err
		}
	}
	return powercut.Cut(dir)
}

func wipeDisk(dir string) error { return errors.Join(os.RemoveAll(dir), powercut.Settle(dir)) }

// spoil changes one byte of a file, or deletes the file.
func (n *nemesis) spoil(dir string, choice uint64) error {
	var files []string
	err := filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			if info, err := entry.Info(); err == nil && info.Size() > 0 {
				files = append(files, path)
			}
		}
		return err
	})
	if err != nil || len(files) == 0 {
		return err
	}
	random := rand.New(rand.NewPCG(choice, 0))
	path := files[random.IntN(len(files))]
	if random.IntN(3) == 0 {
		n.record.Addf(history.Note, "delete %s", path)
		return errors.Join(os.Remove(path), powercut.Settle(dir))
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	at := random.IntN(len(data))
	data[at] ^= 0xff
	n.record.Addf(history.Note, "change byte %d of %d in %s", at, len(data), path)
	return errors.Join(os.WriteFile(path, data, 0o600), powercut.Settle(dir))
}
