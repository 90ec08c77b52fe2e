package engine

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// identityFile holds an Identity as one line of JSON, and then a line with that line's CRC-32. It lies outside
// the databases, so it can be read before anything is changed, and when they are damaged. Earlier releases leave it alone.
const identityFile = "IDENTITY"

// clusterKey holds a copy of Identity.Cluster in the log database, whose volume may be mounted under another data directory.
const clusterKey = "e/cluster"

// An Identity says whose a data directory is.
type Identity struct {
	Name string `json:"name"`
	Disk uint64 `json:"disk,string"`
	History
	// Outran says that a catalog has lacked tables of which the disk had heard. That catalog may
	// give their ids out again, so nothing that it says later proves that data can be deleted.
	Outran bool `json:"outran,omitempty"`
}

// A History says which catalog a disk has followed, and how far. It is zero until the disk has followed one.
type History struct {
	Cluster uint64 `json:"cluster,string"`
	Lineage uint64 `json:"lineage,string"`
	// TableMark rises whenever the catalog gives out a table's id. Unlike the revision, no election or restart raises it.
	TableMark uint64 `json:"table_mark,string"`
	// RecoveredGen is that of a recovery of a shard. The disk holds no copy that it, or an earlier one, has left unused.
	RecoveredGen uint64 `json:"recovered_gen,string,omitempty"`
}

// Follow takes on a catalog's history. Within one lineage the numbers never fall.
func (h *History) Follow(next History) {
	if next.Cluster == h.Cluster && next.Lineage == h.Lineage {
		next.TableMark, next.RecoveredGen = max(next.TableMark, h.TableMark), max(next.RecoveredGen, h.RecoveredGen)
	}
	*h = next
}

// ErrOtherName refuses a data directory that belongs to a process of another name.
var ErrOtherName = errors.New("this data folder belongs to")

// OtherName returns the ErrOtherName for the directory of owner, which was started under the given name.
func OtherName(owner, given string) error {
	return fmt.Errorf("%w %s, not to %s; keep its data, and start it with --name %[2]s", ErrOtherName, owner, given)
}

func withChecksum(line []byte) []byte {
	return fmt.Appendf(nil, "%s\n%08x\n", line, crc32.ChecksumIEEE(line))
}

// ReadIdentity returns the identity of a data directory, or of a folder that was set aside. It is zero if there is none, or it is damaged.
func ReadIdentity(fsys vfs.FS, dir string) (id Identity, _ error) {
	file, err := fsys.Open(fsys.PathJoin(dir, identityFile))
	if errors.Is(err, fs.ErrNotExist) {
		return id, nil
	} else if err != nil {
		return id, err
	}
	content, err := io.ReadAll(file)
	err = errors.Join(err, file.Close())
	if line, _, _ := bytes.Cut(content, []byte("\n")); err == nil && bytes.Equal(content, withChecksum(line)) {
		err = json.Unmarshal(line, &id)
	}
	return id, err
}

// writeIdentity replaces the identity in dir, atomically and durably.
func (d *Disk) writeIdentity(dir string, id Identity) error {
	line, err := json.Marshal(id)
	if err != nil {
		return err
	}
	path := d.fs.PathJoin(dir, identityFile)
	file, err := d.fs.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = file.Write(withChecksum(line)); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	if err := d.fs.Rename(path+".new", path); err != nil {
		return err
	}
	return SyncDir(d.fs, dir)
}

// checkName refuses a directory that has followed a catalog under another name. It comes before any change.
func (d *Disk) checkName() error {
	id, err := ReadIdentity(d.fs, d.dir)
	if d.identity.Store(&id); d.name != "" && id.Cluster != 0 && id.Name != d.name {
		return OtherName(id.Name, d.name)
	}
	return err
}

// removeStrayMarker takes unfinishedFile off a disk that has stored its identity, which it does only once it is finished.
// The marker was then meant for the folder under a mount, and would have the databases deleted.
func (d *Disk) removeStrayMarker() error {
	owners, err := d.namesIn(logDir, ownerPrefix)
	if err != nil || !slices.Contains(owners, ownerFileOf(d.Identity().Disk)) {
		return err
	}
	if markers, err := d.namesIn("", unfinishedFile); err != nil || !slices.Contains(markers, unfinishedFile) {
		return err
	}
	return d.fs.Remove(d.path(unfinishedFile))
}

// Identity returns what the disk has stored. It is complete once TakeName has returned.
func (d *Disk) Identity() Identity { return *d.identity.Load() }

// TakeName stores Config.Name. Call it before anything uses DiskID. joined says that the databases show the disk to have been part of a cluster.
//
// A disk that never was may have run under another name. It then gets a new DiskID, since it may be one of many copies of a machine image.
func (d *Disk) TakeName(joined bool) error {
	old := d.Identity()
	if old.Disk == d.id && old.Name != d.name {
		if joined {
			return OtherName(old.Name, d.name)
		}
		if err := d.drawID(); err != nil {
			return fmt.Errorf("give the disk a new id: %w", err)
		}
	}
	own := Identity{Name: d.name, Disk: d.id}
	if stored, err := d.readOwn(clusterKey); err != nil {
		return err
	} else if stored != nil {
		own.Cluster = binary.BigEndian.Uint64(stored)
	}
	return d.UpdateIdentity(func(id *Identity) {
		if id.Disk != d.id {
			*id = own
		}
	})
}

// drawID replaces the DiskID. While the log database changes, no folder names a disk, so a crash leaves no mismatch.
func (d *Disk) drawID() error {
	d.id = randomID()
	if err := d.removeOtherOwners(); err != nil {
		return err
	}
	if err := d.storeDiskID(); err != nil {
		return err
	}
	return d.takeFolders(true)
}

func (d *Disk) storeDiskID() error {
	return d.db.Set([]byte(identityKey), binary.BigEndian.AppendUint64(nil, d.id), pebble.Sync)
}

// UpdateIdentity durably changes the disk's identity. It writes nothing if edit changes nothing.
func (d *Disk) UpdateIdentity(edit func(*Identity)) error {
	d.identifying.Lock()
	defer d.identifying.Unlock()
	id := d.Identity()
	if edit(&id); id == d.Identity() {
		return nil
	}
	if id.Cluster != d.Identity().Cluster {
		if err := d.db.Set([]byte(clusterKey), binary.BigEndian.AppendUint64(nil, id.Cluster), pebble.Sync); err != nil {
			return fmt.Errorf("store the disk's cluster: %w", err)
		}
	}
	if err := d.writeIdentity(d.dir, id); err != nil {
		return fmt.Errorf("store the data folder's identity: %w", err)
	}
	d.identity.Store(&id)
	return nil
}
