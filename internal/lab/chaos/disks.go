package chaos

import (
	"errors"
	"math/rand/v2"
	"os"

	"github.com/longshore-db/longshore/internal/lab/chaos/damage"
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
	what, err := damage.Spoil(dir, rand.New(rand.NewPCG(choice, 0)))
	n.record.Addf(history.Note, "%s", what)
	return errors.Join(err, powercut.Settle(dir))
}
