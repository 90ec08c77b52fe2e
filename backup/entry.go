package backup

import (
	"bytes"
	"errors"
	"fmt"
	"strings"

	"github.com/go-json-experiment/json"
)

// tableLine is one line of a table page.
type tableLine struct {
	Name        string          `json:"name"`
	Files       int64           `json:"files"`
	StoredBytes int64           `json:"stored_bytes"`
	Keys        uint64          `json:"keys"`
	Bytes       uint64          `json:"bytes"`
	Checksum    hexChecksum     `json:"checksum"`
	SourceID    uint64          `json:"source_id,omitzero,string"`
	Slices      sliceTotalsLine `json:"slices,omitzero"`
	ChangedIn   string          `json:"changed_in,omitempty"`
}

// fileLine is one line of a file page.
type fileLine struct {
	Name     string       `json:"name"`
	Size     int64        `json:"size"`
	SHA256   hexDigest    `json:"sha256"`
	FirstKey []byte       `json:"first_key_base64"`
	LastKey  []byte       `json:"last_key_base64"`
	Keys     uint64       `json:"keys"`
	Bytes    uint64       `json:"bytes"`
	Checksum hexChecksum  `json:"checksum"`
	Offset   int64        `json:"offset,omitzero"`
	Hashes   *extentLine  `json:"hashes,omitzero"`
	Changes  *changesLine `json:"changes,omitzero"`
	Pairs    hexDigest    `json:"pairs_sha256,omitzero"`
}

func (t *Table) line() any {
	slices := sliceTotalsLine{t.Slices.Count, t.Slices.StoredBytes, deltaOf(t.Slices.Delta)}
	return &tableLine{t.Name, t.Files, t.StoredBytes, t.Keys, t.Bytes, hexChecksum(t.Checksum), t.SourceID, slices, t.ChangedIn}
}

func (f *File) line() any {
	return &fileLine{f.Name, f.Size, f.SHA256, f.FirstKey, f.LastKey, f.Keys, f.Bytes, hexChecksum(f.Checksum), f.Offset, f.Hashes.line(), f.Changes.line(), f.PairsSHA256}
}

func decodeLine[L any](line []byte) (*L, error) {
	l := new(L)
	return l, json.Unmarshal(line, l, json.RejectUnknownMembers(true))
}

func parseTable(line []byte, t *Table) error {
	var l tableLine
	if !l.readPlain(line) {
		decoded, err := decodeLine[tableLine](line)
		if err != nil {
			return err
		}
		l = *decoded
	}
	*t = Table{Name: l.Name, SourceID: l.SourceID, Files: l.Files, StoredBytes: l.StoredBytes, Totals: Totals{l.Keys, l.Bytes, uint64(l.Checksum)}}
	t.Slices, t.ChangedIn = SliceTotals{l.Slices.Count, l.Slices.StoredBytes, l.Slices.Delta.totals()}, l.ChangedIn
	return t.check()
}

func parseFile(line []byte, f *File) error {
	var l fileLine
	if !l.readPlain(line) {
		decoded, err := decodeLine[fileLine](line)
		if err != nil {
			return err
		}
		l = *decoded
	}
	*f = File{l.Name, l.Size, l.SHA256, l.FirstKey, l.LastKey, Totals{l.Keys, l.Bytes, uint64(l.Checksum)}, l.Offset, l.Hashes.extent(), l.Changes.changes(), l.Pairs, nil}
	return f.check()
}

// Base returns the entry of the table without its slices, which is the sum over its files.
func (t *Table) Base() Table {
	base := *t
	base.Subtract(t.Slices.Delta)
	base.StoredBytes, base.Slices = t.StoredBytes-t.Slices.StoredBytes, SliceTotals{}
	return base
}

// check refuses an entry that no real table could have.
func (t *Table) check() error {
	if err := CheckTableName(t.Name); err != nil {
		return err
	}
	base := t.Base()
	if !inRange(t.Files) || !inRange(t.StoredBytes) || t.Keys > maxCount || t.Bytes > maxCount ||
		!inRange(t.Slices.Count) || !inRange(t.Slices.StoredBytes) || !inRange(base.StoredBytes) || base.Bytes > maxCount {
		return fmt.Errorf("table %q has a count that is out of range", t.Name)
	}
	if t.Slices != (SliceTotals{}) && (t.Slices.Count == 0 || t.ChangedIn == "") {
		return fmt.Errorf("table %q does not say how many slices it has, or when it last changed", t.Name)
	}
	if t.Files == 0 && (base.Totals != Totals{} || base.StoredBytes != 0) {
		return fmt.Errorf("table %q has no files, but its totals are not zero", t.Name)
	}
	return nil
}

// checkBase is [File.check] for an entry without changes.
func (f *File) checkBase() error {
	if err := checkObjectName(f.Name); err != nil {
		return err
	}
	order := bytes.Compare(f.FirstKey, f.LastKey)
	var problem error
	switch {
	case !strings.HasSuffix(f.Name, ".sst") && !IsBundle(f.Name):
		problem = errors.New("its name does not end in .sst")
	case f.Size < 1 || f.Size > maxCount:
		problem = fmt.Errorf("its size, %d, is out of range", f.Size)
	case f.SHA256 == [32]byte{}:
		problem = errors.New("it has no SHA-256")
	case f.Keys < 1 || f.Bytes < f.Keys || f.Bytes > maxCount:
		problem = fmt.Errorf("it cannot hold %d keys in %d bytes", f.Keys, f.Bytes)
	case order > 0:
		problem = errors.New("its first key is after its last")
	case (order == 0) != (f.Keys == 1):
		problem = fmt.Errorf("its first and last key do not fit a count of %d", f.Keys)
	default:
		if problem = CheckPair(f.FirstKey, nil); problem == nil {
			problem = CheckPair(f.LastKey, nil)
		}
	}
	if problem != nil {
		return fmt.Errorf("file %s: %w", f.Name, problem)
	}
	return nil
}

// A tally adds up entries, to compare them with the totals one level up.
// Each field but the checksum stays within maxCount.
type tally struct {
	Totals
	storedBytes int64
}

func (t *tally) add(totals Totals, storedBytes int64) error {
	t.Add(totals)
	t.storedBytes += storedBytes
	if !inRange(t.storedBytes) || t.Keys > maxCount || t.Bytes > maxCount {
		return errors.New("the totals are out of range")
	}
	return nil
}

func (t tally) describe() string {
	return fmt.Sprintf("%d stored bytes, %s", t.storedBytes, t.Totals.describe())
}

// A fileRun follows one table's files, in order. Readers and writers share it,
// so that a writer cannot produce what a reader refuses.
type fileRun struct {
	tally
	files    int64
	lastName string
	lastKey  []byte
}

func (r *fileRun) add(f *File) error {
	if r.files > 0 && bytes.Compare(f.FirstKey, r.lastKey) <= 0 {
		return fmt.Errorf("file %s overlaps or precedes file %s", f.Name, r.lastName)
	}
	r.files++
	r.lastName = f.Name
	r.lastKey = append(r.lastKey[:0], f.LastKey...)
	return r.tally.add(f.Totals, f.StoredBytes())
}

// end checks that the run's files make up t, and starts a new run.
func (r *fileRun) end(t *Table) error {
	base := t.Base()
	if want := (tally{base.Totals, base.StoredBytes}); r.tally != want {
		return fmt.Errorf("table %q has %s, but its files add up to %s", t.Name, want.describe(), r.describe())
	}
	*r = fileRun{lastKey: r.lastKey}
	return nil
}
