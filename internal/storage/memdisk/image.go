package memdisk

import (
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"slices"
	"syscall"
)

// A Loss says what becomes of the changes that were not synced. The zero Loss keeps them all, as the crash of a process does.
type Loss struct {
	Names  bool       // folders go back to their last sync
	Blocks float64    // the share of the files' changed blocks that are lost
	Random *rand.Rand // chooses those, if the share is under 1
}

// PowerCut loses all that was not synced.
var PowerCut = Loss{Names: true, Blocks: 1}

const blockSize = 4096

// Load copies a real folder, if it exists, to the same path in f. All of it counts as synced.
func (f *FS) Load(dir string) error {
	if err := f.MkdirAll(path.Dir(dir), 0); err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	defer f.root.syncAll()
	files := map[uint64]*inode{} // a file may have several names
	return filepath.Walk(dir, func(name string, info fs.FileInfo, err error) error {
		switch {
		case name == dir && errors.Is(err, fs.ErrNotExist):
			return nil
		case err != nil:
			return err
		case info.IsDir():
			return f.bind(name, newFolder())
		}
		id := info.Sys().(*syscall.Stat_t).Ino
		if files[id] == nil {
			data, err := os.ReadFile(name)
			if err != nil {
				return err
			}
			files[id], f.used = &inode{data: data, allocated: info.Size(), modified: info.ModTime()}, f.used+info.Size()
		}
		return f.bind(name, files[id])
	})
}

func (n *inode) syncAll() {
	n.sync()
	for _, entry := range n.entries {
		entry.syncAll()
	}
}

// Save writes what would be left of a folder of f after a loss, as of one moment, to the real folder to. It does not change f.
func (f *FS) Save(dir, to string, loss Loss) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	n := f.root
	for _, part := range parts(dir) {
		if n = loss.entries(n)[part]; n == nil {
			return nil
		}
	}
	return loss.save(n, to, map[*inode]string{})
}

func (l Loss) entries(folder *inode) map[string]*inode {
	if l.Names {
		return folder.syncedEntries
	}
	return folder.entries
}

func (l Loss) save(n *inode, to string, saved map[*inode]string) error {
	if n.entries != nil {
		err, entries := os.MkdirAll(to, 0o700), l.entries(n)
		for _, name := range slices.Sorted(maps.Keys(entries)) {
			err = errors.Join(err, l.save(entries[name], filepath.Join(to, name), saved))
		}
		return err
	} else if first, ok := saved[n]; ok {
		return os.Link(first, to)
	}
	saved[n] = to
	return errors.Join(os.WriteFile(to, l.data(n), 0o600), os.Chtimes(to, n.modified, n.modified))
}

func (l Loss) data(n *inode) []byte {
	if l.Blocks == 0 || n.synced == len(n.data) && n.undo == nil {
		return n.data
	}
	left, length := make([]byte, len(n.data)), n.synced
	copy(left, n.data[:n.synced])
	for _, o := range slices.Backward(n.undo) {
		copy(left[o.at:], o.was)
	}
	for at := 0; at < len(left) && l.Blocks < 1; at += blockSize {
		if end := min(at+blockSize, len(left)); l.Random.Float64() >= l.Blocks {
			length = max(length, at+copy(left[at:end], n.data[at:end]))
		}
	}
	return left[:length]
}
