package backup

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
)

const (
	// MaxChangeLists is the most change lists that one data file may have.
	MaxChangeLists = 64
	// MaxBundleSize is the size of the largest bundle.
	MaxBundleSize = 256 << 20
)

const bundleSuffix = ".bundle"

// BundleName is [DataName] for a bundle. The two share one series of numbers.
func BundleName(id string, n int64) string {
	return strings.TrimSuffix(DataName(id, n), ".sst") + bundleSuffix
}

// IsBundle reports whether the named object holds several small files and lists side by side.
func IsBundle(name string) bool { return strings.HasSuffix(name, bundleSuffix) }

// An Extent is a whole object, or a range of a bundle.
type Extent struct {
	Name         string
	Offset, Size int64
	SHA256       [32]byte // before encryption
}

// Fits reports whether an object of the given size can be the extent's.
func (e Extent) Fits(objectSize int64) bool {
	return objectSize == e.Offset+e.Size || objectSize > e.Offset+e.Size && IsBundle(e.Name)
}

// Changes are the puts and deletions that apply on top of a data file.
type Changes struct {
	// Lists go from the oldest to the newest. There is at least one.
	Lists []Extent
	// The bounds and totals of the data file alone.
	BaseFirstKey, BaseLastKey []byte
	BaseTotals                Totals
	// ListBytes is the decompressed size of the lists. A fold sets it, and takes the entry's PairsSHA256 away.
	ListBytes int64
}

// Extent returns where the data file itself is stored.
func (f *File) Extent() Extent { return Extent{f.Name, f.Offset, f.Size, f.SHA256} }

// Extents returns everything that the entry names.
func (f *File) Extents() []Extent {
	all := append([]Extent{f.Extent()}, f.ChangeLists()...)
	if f.Hashes != nil {
		all = append(all, *f.Hashes)
	}
	return all
}

// ChangeLists returns where the file's change lists are stored, from the oldest.
func (f *File) ChangeLists() []Extent {
	if f.Changes == nil {
		return nil
	}
	return f.Changes.Lists
}

// StoredBytes returns what a restore reads for the entry: the data file and its change lists.
func (f *File) StoredBytes() int64 {
	size := f.Size
	for _, list := range f.ChangeLists() {
		size += list.Size
	}
	return size
}

// Base returns the entry of the data file without its changes.
func (f *File) Base() File {
	base := *f
	if c := f.Changes; c != nil {
		base.FirstKey, base.LastKey, base.Totals, base.Changes = c.BaseFirstKey, c.BaseLastKey, c.BaseTotals, nil
		base.PairsSHA256 = [32]byte{}
	}
	return base
}

var errOnlyInPoints = errors.New("only a recovery point may have bundles and lists")

// needsPoint reports whether the entry uses anything that only a recovery point may.
func (f *File) needsPoint() bool {
	return IsBundle(f.Name) || f.Hashes != nil || f.Changes != nil || f.HasDigest()
}

// check refuses an entry that no real file could have.
func (f *File) check() error {
	base := f.Base()
	if err := base.checkBase(); err != nil || f.Offset == 0 && !f.needsPoint() {
		return err
	}
	var problem error
	for i, e := range f.Extents() {
		if err := checkObjectName(e.Name); err != nil {
			return err
		}
		if e.Size < 1 || !inRange(e.Size) || !inRange(e.Offset) || !IsBundle(e.Name) && (i > 0 || e.Offset > 0) {
			problem = fmt.Errorf("%d bytes at %d of %s are not a range of a bundle", e.Size, e.Offset, e.Name)
		} else if IsBundle(e.Name) && e.Offset+e.Size > MaxBundleSize {
			problem = fmt.Errorf("%s would be larger than a bundle may be", e.Name)
		}
	}
	switch lists := len(f.ChangeLists()); {
	case f.Changes == nil:
	case lists < 1 || lists > MaxChangeLists:
		problem = fmt.Errorf("it has %d change lists, outside 1 to %d", lists, MaxChangeLists)
	case f.Changes.ListBytes < 0 || f.Changes.ListBytes > MaxListBytes:
		problem = fmt.Errorf("its change lists cannot decompress to %d bytes", f.Changes.ListBytes)
	case f.Keys < 1 || f.Bytes < f.Keys || f.Bytes > maxCount:
		problem = fmt.Errorf("it cannot hold %d keys in %d bytes", f.Keys, f.Bytes)
	case bytes.Compare(f.FirstKey, base.FirstKey) > 0 || bytes.Compare(f.LastKey, base.LastKey) < 0:
		problem = errors.New("its bounds do not cover those of its base")
	default:
		problem = errors.Join(problem, CheckPair(f.FirstKey, nil), CheckPair(f.LastKey, nil))
	}
	if problem != nil {
		return fmt.Errorf("file %s: %w", f.Name, problem)
	}
	return nil
}

// A patcher applies change lists to the pairs of a data file as they go by, and works out the entry of the result.
type patcher struct {
	changes *Cursor
	next    *Record
	each    func(key, value []byte)
	found   File
}

func newPatcher(lists []*List, each func(key, value []byte)) *patcher {
	changes := Merge(lists...)
	return &patcher{changes: changes, next: changes.Next(), each: each}
}

// add takes the data file's next pair.
func (p *patcher) add(key, value []byte) {
	replaced := false
	for ; p.next != nil && bytes.Compare(p.next.Key, key) <= 0; p.next = p.changes.Next() {
		replaced = bytes.Equal(p.next.Key, key)
		p.emit(p.next)
	}
	if !replaced {
		p.emit(&Record{Key: key, Value: value})
	}
}

func (p *patcher) finish() File {
	for ; p.next != nil; p.next = p.changes.Next() {
		p.emit(p.next)
	}
	return p.found
}

func (p *patcher) emit(r *Record) {
	if p.found.FirstKey == nil {
		p.found.FirstKey = bytes.Clone(r.Key)
	}
	if p.found.LastKey = append(p.found.LastKey[:0], r.Key...); r.Deleted {
		return
	}
	if p.found.AddPair(r.Key, r.Value); p.each != nil {
		p.each(r.Key, r.Value)
	}
}

// extentLine and changesLine are parts of a [fileLine].
type extentLine struct {
	Name   string    `json:"name"`
	Offset int64     `json:"offset"`
	Size   int64     `json:"size"`
	SHA256 hexDigest `json:"sha256"`
}

type changesLine struct {
	Lists     []extentLine `json:"lists"`
	FirstKey  []byte       `json:"base_first_key_base64"`
	LastKey   []byte       `json:"base_last_key_base64"`
	Keys      uint64       `json:"base_keys"`
	Bytes     uint64       `json:"base_bytes"`
	Checksum  hexChecksum  `json:"base_checksum"`
	ListBytes int64        `json:"list_bytes,omitzero"`
}

func (e *Extent) line() *extentLine {
	if e == nil {
		return nil
	}
	return &extentLine{e.Name, e.Offset, e.Size, e.SHA256}
}

func (l *extentLine) extent() *Extent {
	if l == nil {
		return nil
	}
	return &Extent{l.Name, l.Offset, l.Size, l.SHA256}
}

func (c *Changes) line() *changesLine {
	if c == nil {
		return nil
	}
	l := &changesLine{nil, c.BaseFirstKey, c.BaseLastKey, c.BaseTotals.Keys, c.BaseTotals.Bytes, hexChecksum(c.BaseTotals.Checksum), c.ListBytes}
	for _, list := range c.Lists {
		l.Lists = append(l.Lists, *list.line())
	}
	return l
}

func (l *changesLine) changes() *Changes {
	if l == nil {
		return nil
	}
	c := &Changes{nil, l.FirstKey, l.LastKey, Totals{l.Keys, l.Bytes, uint64(l.Checksum)}, l.ListBytes}
	for _, list := range l.Lists {
		c.Lists = append(c.Lists, *list.extent())
	}
	return c
}
