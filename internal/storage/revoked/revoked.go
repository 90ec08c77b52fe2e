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

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

const (
	// maxBytes bounds a list, both stored and decompressed.
	maxBytes = 32 << 20
	purpose  = "revocations"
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

// merge adds other's revocations to l, and reports whether any name was new.
func (l List) merge(other List) (grown bool) {
	for authority, names := range other {
		all := map[string]Revocation{}
		maps.Copy(all, names)
		maps.Copy(all, l[authority])
		l[authority], grown = all, grown || len(all) > len(l[authority])
	}
	return grown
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
		case !list.merge(more) && err == nil:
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
func (l List) read(ctx context.Context, store Store, key *backup.Key) (newest int, damage error) {
	newest, err := findNewest(ctx, store)
	if err != nil {
		return 0, err
	}
	for number := newest; number > 0; number-- {
		stored, err := get(ctx, store, number, maxBytes)
		if err != nil {
			return 0, err
		}
		list, err := decode(stored, key)
		if err == nil {
			l.merge(list)
			break
		}
		damage = fmt.Errorf("%s is %w: %w", nameOf(number), ErrDamaged, err)
	}
	return newest, damage
}

func get(ctx context.Context, store Store, number int, limit int64) ([]byte, error) {
	body, err := store.GetRange(ctx, nameOf(number), 0, limit)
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
	if err == nil {
		err = json.Unmarshal(text, &list)
	}
	return list, err
}

// findNewest returns the highest number in use, or zero. It doubles its step until a list is missing, and then bisects.
func findNewest(ctx context.Context, store Store) (int, error) {
	present, missing := 0, 0
	for present+1 != missing {
		next := 2*present + 1
		if missing != 0 {
			next = (present + missing) / 2
		}
		switch _, err := get(ctx, store, next, 1); {
		case err == nil:
			present = next
		// To a reader who may not list it, S3 says that a missing object is denied.
		case errors.Is(err, fs.ErrNotExist) && !errors.Is(err, objstore.ErrNoBucket), errors.Is(err, objstore.ErrDenied):
			missing = next
		default:
			return 0, err
		}
	}
	return present, nil
}
