package backup

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// MaxRootSize is the most bytes that a backup's root may have.
const MaxRootSize = 16 << 20

const (
	// RootName is the object whose presence makes a backup whole.
	RootName = "manifest.json"
	// Version is that of recovery points without slices, and of encrypted backups. This package writes all
	// others as version 1, so that earlier releases can read them.
	Version = 2

	formatName     = "longshore-backup"
	maxPageSize    = 4 << 20 // both stored and decompressed
	maxPageEntries = 16384
	// maxCount bounds every count and size, and every sum of them, so that no
	// sum wraps and every JSON reader holds them exactly.
	maxCount = 1<<53 - 1
)

// root is the content of [RootName].
type root struct {
	Format      string      `json:"format"`
	Version     int         `json:"version"`
	Tables      int64       `json:"tables"`
	Files       int64       `json:"files"`
	StoredBytes int64       `json:"stored_bytes"`
	Keys        uint64      `json:"keys"`
	Bytes       uint64      `json:"bytes"`
	Checksum    hexChecksum `json:"checksum"`
	TablePages  []tablePage `json:"table_pages"`
	FilePages   []page      `json:"file_pages"`
	TableEdits  []page      `json:"table_edits,omitempty"`
	FileEdits   []page      `json:"file_edits,omitempty"`
	SlicePages  []slicePage `json:"slice_pages,omitempty"`
	Missing     Missing     `json:"missing_tables,omitzero"`
	Point       *Point      `json:"point,omitzero"`
	Revoked     Revoked     `json:"revoked_names,omitempty"`
}

// Revoked counts, by authority, the names that the list of revocations beside a backup must at least have.
type Revoked map[string]int

// A page is the root's reference to one compressed run of entries.
type page struct {
	Name    string    `json:"name"`
	Size    int64     `json:"size"`
	SHA256  hexDigest `json:"sha256"`
	Entries int64     `json:"entries"`
	// StoredEntries is set if edits change the page. Entries then counts the result.
	StoredEntries int64 `json:"stored_entries,omitzero"`

	// For an edited page: the edits of its list, and its position there.
	edits    *listEdits
	position int

	// firstFile is the position of the first file that the page lists, or that
	// its tables own. It is derived from the counts of the pages before.
	firstFile int64
}

// A tablePage also says which names it spans and how many files its tables own,
// so that it can be found and used without the other pages.
type tablePage struct {
	page
	FirstTable string `json:"first_table"`
	LastTable  string `json:"last_table"`
	Files      int64  `json:"files"`
}

func parseRoot(data []byte) (*root, error) {
	if hasMoreObjects(data, maxRootObjects) {
		return nil, fmt.Errorf("it has over %d objects", maxRootObjects)
	}
	r := new(root)
	if err := json.Unmarshal(data, r, json.RejectUnknownMembers(true)); err != nil {
		return nil, err
	}
	if r.Point != nil && r.Version < 2 {
		return nil, errors.New("version 1 has no recovery points")
	}
	return r, r.link()
}

// link checks the page references against each other and the root's counts, and
// sets their firstFile.
func (r *root) link() error {
	if !inRange(r.StoredBytes) || r.Keys > maxCount || r.Bytes > maxCount {
		return errors.New("a total is out of range")
	}
	if err := r.Missing.check(); err != nil {
		return err
	}
	names := map[string]bool{RootName: true}
	var tables, owned, listed int64
	for i := range r.TablePages {
		p := &r.TablePages[i]
		if err := p.check(names, r.Point != nil); err != nil {
			return err
		}
		if p.FirstTable > p.LastTable || (i > 0 && p.FirstTable <= r.TablePages[i-1].LastTable) {
			return fmt.Errorf("the tables of page %s are out of order or repeated", p.Name)
		}
		if !inRange(p.Files) || !inRange(owned+p.Files) {
			return fmt.Errorf("the file count of page %s is out of range", p.Name)
		}
		p.firstFile = owned
		tables += p.Entries
		owned += p.Files
	}
	for i := range r.FilePages {
		p := &r.FilePages[i]
		if err := p.check(names, r.Point != nil); err != nil {
			return err
		}
		p.firstFile = listed
		listed += p.Entries
	}
	if tables != r.Tables {
		return fmt.Errorf("it counts %d tables, but its pages list %d", r.Tables, tables)
	}
	if owned != r.Files || listed != r.Files {
		return fmt.Errorf("it counts %d files, but its tables own %d and its pages list %d", r.Files, owned, listed)
	}
	return errors.Join(r.linkEdits(r.tablePages(), r.TableEdits, names), r.linkEdits(pointers(r.FilePages), r.FileEdits, names), r.linkSlices(names))
}

// encode links the root, and returns it as it is stored.
func (r *root) encode(key *Key) ([]byte, error) {
	if err := r.link(); err != nil {
		return nil, err
	}
	data, err := json.Marshal(r, jsontext.WithIndent(" "), json.Deterministic(true))
	if data = seal(append(data, '\n'), key); len(data) > MaxRootSize {
		return nil, fmt.Errorf("%s would pass its limit of %d bytes; write larger files or several backups", RootName, MaxRootSize)
	}
	return data, err
}

// pages returns every page that the root names.
func (r *root) pages() []*page {
	return slices.Concat(r.tablePages(), pointers(r.TableEdits), pointers(r.FilePages), pointers(r.FileEdits), r.slicePages())
}

func (r *root) tablePages() (pages []*page) {
	for i := range r.TablePages {
		pages = append(pages, &r.TablePages[i].page)
	}
	return pages
}

func pointers(pages []page) (all []*page) {
	for i := range pages {
		all = append(all, &pages[i])
	}
	return all
}

// check adds the page's name to taken, unless it may repeat, as when a point has a table and its copy.
func (p *page) check(taken map[string]bool, mayRepeat bool) error {
	if err := checkObjectName(p.Name); err != nil {
		return err
	}
	switch {
	case taken[p.Name]:
		return fmt.Errorf("page %s is listed twice", p.Name)
	case p.Size < 1 || p.Size > maxPageSize:
		return fmt.Errorf("page %s has %d bytes, outside 1 to %d", p.Name, p.Size, maxPageSize)
	case p.Entries < 1 || p.Entries > maxPageEntries:
		return fmt.Errorf("page %s has %d entries, outside 1 to %d", p.Name, p.Entries, maxPageEntries)
	case p.StoredEntries < 0 || p.StoredEntries > maxPageEntries:
		return fmt.Errorf("page %s has %d stored entries, outside 1 to %d", p.Name, p.StoredEntries, maxPageEntries)
	}
	taken[p.Name] = !mayRepeat
	return nil
}

func (p *page) extent() Extent { return Extent{Name: p.Name, Size: p.Size, SHA256: p.SHA256} }

func inRange(n int64) bool { return n >= 0 && n <= maxCount }

// A hexDigest is a SHA-256 written as 64 hexadecimal digits.
type hexDigest [32]byte

func (d hexDigest) MarshalText() ([]byte, error)     { return hex.AppendEncode(nil, d[:]), nil }
func (d *hexDigest) UnmarshalText(text []byte) error { return decodeHex(d[:], text) }

// A hexChecksum is written as 16 hexadecimal digits, because many JSON readers
// round 64-bit numbers.
type hexChecksum uint64

func (c hexChecksum) MarshalText() ([]byte, error) {
	return hex.AppendEncode(nil, binary.BigEndian.AppendUint64(nil, uint64(c))), nil
}

func (c *hexChecksum) UnmarshalText(text []byte) error {
	var b [8]byte
	err := decodeHex(b[:], text)
	*c = hexChecksum(binary.BigEndian.Uint64(b[:]))
	return err
}

func decodeHex(dst, text []byte) error {
	if len(text) != hex.EncodedLen(len(dst)) {
		return fmt.Errorf("want %d hexadecimal digits, got %d characters", hex.EncodedLen(len(dst)), len(text))
	}
	_, err := hex.Decode(dst, text)
	return err
}
