// Package revoked keeps a cluster's revocations beside its backups, so that they outlast its disks.
//
// The lists in a backup or repository are numbered from 1 without gaps, and each includes the one before.
// None is ever replaced or deleted, so writers cannot undo each other, and readers need not list the store.
package revoked

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"sort"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

const (
	// maxBytes bounds a list, both stored and decompressed.
	maxBytes = 32 << 20
	// maxFields bounds a list's memory. A name has three, so it is room for six authorities with as many names as a cluster may revoke.
	maxFields = 400_000
	purpose   = "revocations"
	maxGap    = 3
)

// ErrDamaged means that the newest list cannot be decoded.
var ErrDamaged = errors.New("damaged")

// A List holds revocations by the fingerprint of the authority whose credentials they shut out, and then by name.
type List map[string]map[string]Revocation

// A Revocation says who revoked a name, and when.
type Revocation struct {
	By     string `json:"revoked_by"`
	UnixMs int64  `json:"revoked_unix_ms"`
}

// Merge adds other's revocations to l, and reports whether any name was new.
func (l List) Merge(other List) (grown bool) {
	for authority, names := range other {
		all := map[string]Revocation{}
		maps.Copy(all, names)
		maps.Copy(all, l[authority])
		l[authority], grown = all, grown || len(all) > len(l[authority])
	}
	return grown
}

// CheckWhole fails if, for one of the authorities, l has fewer names than a backup's root counts.
func (l List) CheckWhole(counts backup.Revoked, authorities []string) error {
	for _, authority := range authorities {
		if have, want := len(l[authority]), counts[authority]; have < want {
			return fmt.Errorf("its newest list is lost, which leaves %d of %d revoked names", have, want)
		}
	}
	return nil
}

// A Store holds a backup or a repository.
type Store interface {
	backup.Store
	backup.RangeSource
}

func nameOf(number int) string { return fmt.Sprintf("revocations/%06d.json.gz", number) }

// Read returns the newest list, which is empty if there is none. The key is nil for a backup in plain text.
func Read(ctx context.Context, store Store, key *backup.Key) (List, error) {
	list := List{}
	_, err := list.read(ctx, store, key)
	return list, err
}

// Add makes the newest list include more. It stores nothing if that is so already, and supersedes a list that is damaged.
func Add(ctx context.Context, store Store, key *backup.Key, more List) error {
	for taken := 0; len(more) > 0; {
		list := List{}
		newest, err := list.read(ctx, store, key)
		switch {
		case err != nil && !errors.Is(err, ErrDamaged):
			return err
		case newest < taken:
			return fmt.Errorf("%s exists, but cannot be found", nameOf(taken))
		case !list.Merge(more) && err == nil:
			return nil
		}
		var packed bytes.Buffer
		w := gzip.NewWriter(&packed)
		if err := errors.Join(json.NewEncoder(w).Encode(list), w.Close()); err != nil {
			return err
		}
		taken = newest + 1
		if err := store.PutNew(ctx, nameOf(taken), bytes.NewReader(key.Seal(purpose, packed.Bytes()))); !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	return nil
}

// Copy adds one store's revocations to another's. If the newest list is damaged, it copies what it can and fails.
func Copy(ctx context.Context, from, to Store, key *backup.Key) error {
	list, err := Read(ctx, from, key)
	return errors.Join(err, Add(ctx, to, key, list))
}

// read adds the newest list to l, and returns its number. If that is damaged it fails, but adds the newest that is not.
// One answer may be wrong, so damage counts only if a second reading shows it too.
func (l List) read(ctx context.Context, store Store, key *backup.Key) (int, error) {
	if newest, err := l.readOnce(ctx, store, key); !errors.Is(err, ErrDamaged) {
		return newest, err
	}
	return l.readOnce(ctx, store, key)
}

func (l List) readOnce(ctx context.Context, store Store, key *backup.Key) (newest int, damage error) {
	newest, err := findNewest(ctx, store)
	if err != nil {
		return 0, err
	}
	for number := newest; number > 0; number-- {
		stored, err := get(ctx, store, nameOf(number), maxBytes)
		if absent(err) && damage != nil {
			continue
		} else if err != nil {
			return 0, err
		}
		list, err := decode(stored, key)
		if err == nil {
			l.Merge(list)
			break
		}
		damage = fmt.Errorf("%s is %w: %w", nameOf(number), ErrDamaged, err)
	}
	return newest, damage
}

func get(ctx context.Context, store Store, name string, limit int64) ([]byte, error) {
	body, err := store.GetRange(ctx, name, 0, limit)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(body)
}

func decode(stored []byte, key *backup.Key) (list List, _ error) {
	packed, err := key.Unseal(purpose, stored)
	if err != nil {
		return nil, err
	}
	r, err := gzip.NewReader(bytes.NewReader(packed))
	if err != nil {
		return nil, err
	}
	text, err := io.ReadAll(io.LimitReader(r, maxBytes))
	if err == nil && bytes.Count(text, []byte(":")) > maxFields {
		return nil, fmt.Errorf("it has over %d fields", maxFields)
	} else if err == nil {
		err = json.Unmarshal(text, &list)
	}
	return list, err
}

// findNewest returns the highest number in use, or zero. It looks past up to maxGap lists in a row that have been lost.
func findNewest(ctx context.Context, store Store) (newest int, err error) {
	var denial error
	exists := func(number int) bool {
		if err != nil {
			return false
		}
		_, failure := get(ctx, store, nameOf(number), 1)
		if errors.Is(failure, objstore.ErrDenied) {
			denial = failure
		} else if !absent(failure) {
			err = failure
		}
		return failure == nil
	}
	for next := 1; next <= newest+1+maxGap && denial == nil; next++ {
		if exists(next) {
			newest = lastOfRun(next, exists)
			next = newest + 1
		}
	}
	// To a reader who may not list it, S3 says that a missing object is denied. To any other, a denial may hide a list.
	if denial != nil && err == nil {
		if _, control := get(ctx, store, "pages/absent", 1); absent(control) {
			return 0, denial
		}
	}
	return newest, err
}

// lastOfRun returns a number, from present on, that exists while the next does not. It doubles its step, and then bisects.
func lastOfRun(present int, exists func(int) bool) int {
	step := 1
	for ; exists(present + step); step *= 2 {
		present += step
	}
	return present + sort.Search(step-1, func(i int) bool { return !exists(present + 1 + i) })
}

func absent(err error) bool {
	return errors.Is(err, fs.ErrNotExist) && !errors.Is(err, objstore.ErrNoBucket)
}
