package repository

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

// This file reads and writes the entries of a history.

const (
	historyFolder = "history"
	// keptEntries is how many entries a prune leaves. Only the last is read, but a listing may miss those that are stored while it runs.
	keptEntries = 16
	// entryReads is how often an entry is read before it counts as damaged or missing.
	entryReads = 5
	// maxEntryBytes leaves room for a million points that are set aside. maxEntryItems bounds terms and periods, which take more memory than text.
	maxEntryBytes, maxEntryItems = 32 << 20, 1 << 16
)

// ErrHistory means that a repository's history cannot tell which point is the newest.
var ErrHistory = errors.New("the repository's history is damaged")

var errHistoryLost = fmt.Errorf("%w: all its entries are lost, so restores need --point; to go on, back up or copy the right data there with --take-over", ErrHistory)

func entryName(number uint64) string { return fmt.Sprintf("%s/%012d.json", historyFolder, number) }

// spareName names a second object with an entry's bytes. To go back to the entry before a damaged one could undo a change of owner.
func spareName(number uint64) string { return entryName(number) + ".spare" }

// An entry is a history as it is stored.
type entry struct {
	History jsontext.Value `json:"history"`
	SHA256  string         `json:"sha256"`
}

func hexDigest(data []byte) string { return fmt.Sprintf("%x", sha256.Sum256(data)) }

func (h history) encode() ([]byte, error) {
	text, err := json.Marshal(h)
	if err != nil {
		return nil, err
	}
	return json.Marshal(entry{text, hexDigest(text)})
}

func decodeEntry(stored []byte) (h history, valid bool) {
	var e entry
	if len(stored) > maxEntryBytes || bytes.Count(stored, []byte("{")) > maxEntryItems {
		return h, false
	}
	if json.Unmarshal(stored, &e) != nil || e.SHA256 != hexDigest(e.History) {
		return h, false
	}
	var read struct {
		history
		Gaps jsontext.Value `json:"gaps"` // of the fifth release; the roots show the same
	}
	err := json.Unmarshal(e.History, &read, json.RejectUnknownMembers(true))
	return read.history, err == nil && read.wellFormed()
}

// wellFormed reports whether every id in h could name a point, and Aside is in order.
func (h history) wellFormed() bool {
	ids := []string{h.Newest, h.Highest, h.Copied, h.Previous}
	for _, t := range slices.Concat(h.Terms, h.Replaced) {
		ids = append(ids, t.After, t.Newest)
	}
	odd := func(id string) bool { return id != "" && CheckID(id) != nil }
	return !slices.ContainsFunc(ids, odd) && !slices.ContainsFunc(h.Aside, odd) && slices.IsSorted(h.Aside)
}

// entryNumber returns the number of an entry or its spare, or zero for any other object.
func entryNumber(name string) uint64 {
	digits, _, _ := strings.Cut(strings.TrimPrefix(name, historyFolder+"/"), ".")
	if n, _ := strconv.ParseUint(digits, 10, 63); name == entryName(n) || name == spareName(n) {
		return n
	}
	return 0
}

// listEntries returns the entries' numbers, in order.
func listEntries(ctx context.Context, store Store) (numbers []uint64, _ error) {
	err := store.List(ctx, historyFolder, func(e objstore.Entry) {
		if n := entryNumber(e.Name); n > 0 {
			numbers = append(numbers, n)
		}
	})
	slices.Sort(numbers)
	return slices.Compact(numbers), err
}

// lastEntry returns the number of the last entry, or zero. It does not trust a listing to be whole.
func lastEntry(ctx context.Context, store Store) (uint64, error) {
	numbers, err := listEntries(ctx, store)
	if err == nil && len(numbers) == 0 { // during a long pause, all that were there may have given way to new ones
		numbers, err = listEntries(ctx, store)
	}
	if err != nil {
		return 0, err
	}
	for n := last(numbers); ; n++ {
		if found, err := isShown(ctx, store, entryName(n+1)); !found {
			return n, err
		}
	}
}

// ReadState lists a repository's points, and reads its history.
func ReadState(ctx context.Context, store Store) (*State, error) {
	return readState(ctx, store, listPoints)
}

// readWholeState is [ReadState] for a caller that must pass over no point.
func readWholeState(ctx context.Context, store Store) (*State, error) {
	return readState(ctx, store, confirmedPoints)
}

// readHistory returns the state of a repository whose points have just been listed.
func readHistory(ctx context.Context, store Store, l pointList) (_ *State, err error) {
	s := &State{endpoint: store.Endpoint(), listed: l.ids, hidden: l.hidden}
	if err := s.readLastEntry(ctx, store); err != nil {
		return nil, err
	}
	if s.number == 0 {
		if err := s.noteLoss(ctx, store); err != nil {
			return nil, err
		}
	}
	s.expected = cmp.Or(s.Copied, s.Newest)
	if s.number == 0 {
		s.expected, err = lastAwaited(ctx, store)
		s.Newest = max(s.Newest, s.expected)
		s.expected = s.Newest
	} else if s.Newest != "" && !has(s.listed, s.Newest) {
		err = s.findNewest(ctx, store)
	}
	if err != nil {
		return nil, err
	}
	return s, nil
}

// noteLoss is for a repository that has shown no entry. Its marker is raised only after the first is stored.
func (s *State) noteLoss(ctx context.Context, store Store) error {
	marker, err := ReadMarker(ctx, store)
	if marker.HasHistory {
		err = s.readLastEntry(ctx, store)
		s.lost = s.number == 0 && len(s.listed) > 0
	} else if errors.Is(err, ErrSingle) {
		return nil
	}
	return err
}

// findNewest is for a newest point that was not listed. Its root may be yet to come or have come since, or the listing may have ended early.
func (s *State) findNewest(ctx context.Context, store Store) error {
	holds, err := holdsOf(ctx, store, suffixOf(s.Newest)[1:]) // first, since the root is stored before its hold is released
	if err != nil {
		return err
	} else if slices.ContainsFunc(holds, func(h Hold) bool { return h.adds(s.Newest) && listOf(holds, nil).stands(h) }) {
		s.expected = max(s.Copied, s.Previous)
	}
	for _, id := range slices.Compact([]string{s.expected, s.Newest}) { // in this order, since a prune may replace the first by the second
		if err == nil && id != "" && !has(s.listed, id) {
			err = s.findUnlisted(ctx, store, id)
		}
	}
	return err
}

func (s *State) findUnlisted(ctx context.Context, store Store, id string) error {
	found, err := hasPoint(ctx, store, id)
	if found {
		s.listed = append(s.listed, id)
		slices.Sort(s.listed)
	}
	return err
}

func (s *State) readLastEntry(ctx context.Context, store Store) error {
	for reads := 0; reads < entryReads; reads++ {
		number, err := lastEntry(ctx, store)
		if err != nil {
			return fmt.Errorf("list the history: %w", err)
		} else if number == 0 && s.number == 0 {
			s.Newest = last(s.listed)
			return nil
		} else if number > s.number {
			s.number, reads = number, 0
		}
		if stored, h, err := readEntry(ctx, store, s.number); stored != nil || err != nil {
			s.history = h
			return err
		}
	}
	return fmt.Errorf("%w: neither %s nor its spare is as it was written, so restores need --point; to go on, delete both, "+
		"and at once back up or copy the right data there with --take-over", ErrHistory, entryName(s.number))
}

// readEntry returns the bytes and the history of an entry or its spare. The bytes are nil if neither is sound.
func readEntry(ctx context.Context, store Store, number uint64) ([]byte, history, error) {
	for _, name := range []string{entryName(number), spareName(number)} {
		stored, err := readUpTo(ctx, store, name, maxEntryBytes+1)
		if err != nil && !absent(err) && !isBadSector(err) && !errors.Is(err, objstore.ErrOutOfRange) { // a prune deletes it once there are later ones
			return nil, history{}, fmt.Errorf("read the history: %w", err)
		}
		if h, valid := decodeEntry(stored); valid {
			return stored, h, nil
		}
	}
	return nil, history{}, nil
}

// extend stores the history that change returns as the next entry, and looks again, until change returns nil.
// That also finds out a write that succeeded only because a prune had freed its number.
func extend(ctx context.Context, store Store, key *backup.Key, change func(*State) (*history, error)) (*State, error) {
	for written := uint64(0); ; {
		s, err := ReadState(ctx, store)
		if err != nil {
			return nil, err
		} else if s.number < written {
			return nil, fmt.Errorf("the store has taken %s, but does not show it", entryName(written))
		}
		next, err := change(s)
		if next == nil || err != nil {
			return s, err
		}
		stored, err := next.encode()
		if present, _ := s.encode(); s.number > 0 && bytes.Equal(stored, present) { // it would be stored for ever
			return nil, fmt.Errorf("internal error: the entry after %s would change nothing", entryName(s.number))
		} else if _, valid := decodeEntry(stored); err == nil && !valid {
			return nil, fmt.Errorf("the entry after %s would count as damaged, so it is not stored; prune the points that are set aside", entryName(s.number))
		}
		if err == nil && s.number == 0 {
			err = Check(ctx, store, key)
		} else if err == nil && (s.number == 1 || next.Format > s.Format) { // the first entry's writer may have died before it did this
			err = raiseMarker(ctx, store, key, next.Format)
		}
		if err != nil {
			return nil, err
		}
		written = s.number + 1
		if err = store.PutNew(ctx, entryName(written), bytes.NewReader(stored)); err == nil {
			err = store.PutNew(ctx, spareName(written), bytes.NewReader(stored))
		}
		if err == nil && written == 1 {
			err = raiseMarker(ctx, store, key, next.Format)
		}
		if err != nil && !errors.Is(err, fs.ErrExist) {
			return nil, err
		}
	}
}

// raiseMarker shuts out the releases that would misread a history of a format. If the store lets nothing be replaced,
// the fourth release's points show as unknown, and the fifth takes the entries for damaged.
func raiseMarker(ctx context.Context, store Store, key *backup.Key, format int) error {
	raised := backup.HistoryMarker(key)
	if format == linkedFormat {
		raised = backup.LinkedMarker(key)
	}
	if marker, err := ReadMarker(ctx, store); err != nil || marker.Linked || marker.HasHistory && format != linkedFormat {
		return err
	}
	_ = store.Put(ctx, backup.RootName, bytes.NewReader(raised)) // stores refuse that in many ways
	return nil
}

// oldEntries returns the names of the entries that a prune deletes.
func oldEntries(ctx context.Context, store Store) (names []string, _ error) {
	numbers, err := listEntries(ctx, store)
	for _, n := range numbers[:max(len(numbers)-keptEntries, 0)] {
		names = append(names, entryName(n), spareName(n))
	}
	return names, err
}
