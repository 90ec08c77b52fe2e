package powercut

import (
	"encoding/json"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
)

// Fill makes every write to a data folder fail for lack of room, until Free is called.
func Fill(dir string) error { return os.WriteFile(dir+".full", nil, 0o600) }

// Free undoes Fill.
func Free(dir string) error { return os.Remove(dir + ".full") }

// Cut leaves only what was synced in the data folder of a process that is not running.
func Cut(dir string) error {
	if err := os.RemoveAll(dir); err != nil {
		return err
	}
	if err := disk(dir).rebuild(dir); err != nil {
		return err
	}
	return Settle(dir)
}

// Tear syncs a random part of what has been written to each file and not synced. Before Cut, it
// stands for a disk that had got partway.
func Tear(dir string, random *rand.Rand) error {
	d := disk(dir)
	held, err := os.ReadDir(d.shadow("held"))
	for _, entry := range held {
		info, infoErr := entry.Info()
		if err = errors.Join(err, infoErr); infoErr != nil || info.Sys().(*syscall.Stat_t).Nlink == 1 {
			continue // deleted
		}
		var from int64
		if synced, err := os.Stat(d.shadow("synced", entry.Name())); err == nil && synced.Size() < info.Size() {
			from = synced.Size()
		}
		err = errors.Join(err, d.syncFile(entry.Name(), []extent{{from, random.Int64N(info.Size() - from + 1)}}))
	}
	return err
}

func (d disk) rebuild(dir string) error {
	if err := os.Mkdir(dir, 0o700); err != nil {
		return err
	}
	data, err := os.ReadFile(d.list(dir))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var list entries
	if err := errors.Join(err, json.Unmarshal(data, &list)); err != nil {
		return err
	}
	for name, inode := range list {
		path := filepath.Join(dir, name)
		if inode == "" {
			err = d.rebuild(path)
		} else if err = os.Link(d.shadow("synced", inode), path); errors.Is(err, fs.ErrNotExist) {
			err = os.WriteFile(path, nil, 0o600)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Settle counts all that is in a data folder as synced. Call it after changing the folder by hand.
func Settle(dir string) error {
	d := disk(dir)
	if err := errors.Join(os.RemoveAll(d.shadow()), d.prepare(), os.MkdirAll(dir, 0o700)); err != nil {
		return err
	}
	return d.settle(dir)
}

func (d disk) settle(dir string) error {
	list, err := d.syncDir(dir)
	for name, inode := range list {
		if inode == "" {
			err = errors.Join(err, d.settle(filepath.Join(dir, name)))
		} else {
			err = errors.Join(err, d.syncFile(inode, wholeFile))
		}
	}
	return err
}
