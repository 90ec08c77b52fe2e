package backup

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/longshore-db/longshore/internal/base/units"
)

// A Point describes a backup that is one of a repository's recovery points.
type Point struct {
	ID string `json:"id"`
	// Time is just after the moment whose data the point holds, by the leading coordinator's clock.
	Time    time.Time `json:"time"`
	Cluster string    `json:"cluster"`
	// Include and Exclude are the patterns that selected its tables.
	Include []string `json:"include,omitempty"`
	Exclude []string `json:"exclude,omitempty"`
	// Parent is the point that it was compared with, if any. Reading a point never needs its parent.
	Parent string `json:"parent,omitempty"`
	// Previous is the last point that was made before it, whatever its tables. Repositories of format 3 and earlier do not have it.
	Previous string `json:"previous,omitempty"`
	// Frozen says that the cluster could acknowledge no writes when the point was taken.
	Frozen bool `json:"frozen,omitzero"`
	// Plain says that it names only what its parent names, and objects in its own job's folders. An [Editor] sets it, from format 4 on.
	Plain bool `json:"plain,omitzero"`
	// Borrows says that it may name objects of an earlier point which its parent does not name. An [Editor] sets it.
	// Its absence proves nothing, and only the sixth release's prunes rely on that.
	Borrows bool `json:"borrows,omitzero"`
	// Origin is the point without a parent that it descends from, unless it has none itself. A [Writer] sets it.
	Origin string `json:"origin,omitempty"`
	// AddedBytes is the size of the pages and data that were stored for it. A [Writer] sets it.
	AddedBytes int64 `json:"added_bytes"`
}

// Origin returns the id of the point without a parent that b is or descends from. It is empty unless b is a point.
// None of b's objects was stored for a point of another origin.
func (b *Backup) Origin() string {
	if b == nil || b.Point == nil {
		return ""
	}
	return cmp.Or(b.Point.Origin, b.Point.ID)
}

// RepositoryError is the error of [Open] at a URL that holds a repository, and not a single backup.
type RepositoryError struct {
	// KeyID names the key of all the repository's points. It is empty if they are not encrypted.
	KeyID string
	// HasHistory says that the repository has been given a history, and Linked that its newer points name those before them.
	HasHistory, Linked bool
}

func (RepositoryError) Error() string {
	return "the URL holds a repository of recovery points, not a single backup"
}

// envelope is what every object in a root's place begins with. It is all of a sealed root, and of a repository's marker.
type envelope struct {
	Format     string `json:"format"`
	Version    int    `json:"version"`
	Repository bool   `json:"repository,omitzero"`
	KeyID      string `json:"key_id,omitempty"`
	Sealed     []byte `json:"sealed_base64,omitempty"`
}

// RepositoryMarker returns what a repository has under [RootName].
func RepositoryMarker(key *Key) []byte {
	return envelope{Repository: true, KeyID: key.ID()}.encode()
}

// The later versions of a repository's marker. Its points keep their own, which is 2 or [slicesVersion].
const (
	historyVersion = 3
	linkedVersion  = 4
)

// HistoryMarker is [RepositoryMarker] for a repository that keeps a history. Releases that know none refuse it.
func HistoryMarker(key *Key) []byte {
	return envelope{Version: historyVersion, Repository: true, KeyID: key.ID()}.encode()
}

// LinkedMarker is [HistoryMarker] for a repository whose roots may have a [Point.Previous]. Releases that know none refuse it.
func LinkedMarker(key *Key) []byte {
	return envelope{Version: linkedVersion, Repository: true, KeyID: key.ID()}.encode()
}

func (e envelope) encode() []byte {
	e.Format, e.Version = formatName, cmp.Or(e.Version, Version)
	return append(must(json.Marshal(e, jsontext.WithIndent(" "))), '\n')
}

// seal returns a root as it is stored.
func seal(root []byte, key *Key) []byte {
	if key == nil {
		return root
	}
	return envelope{KeyID: key.ID(), Sealed: key.rootCipher().Seal(nil, nil, root, nil)}.encode()
}

// parseEnvelope checks only the format and version, because a later version may have other fields.
func parseEnvelope(stored []byte) (e envelope, err error) {
	switch err = json.Unmarshal(stored, &e); {
	case err != nil:
	case e.Format != formatName:
		err = fmt.Errorf("its format is %q, not %q; check the backup's URL", e.Format, formatName)
	case e.Repository && e.Version == historyVersion, e.Version == linkedVersion:
	case e.Version < 1 || e.Version > Version:
		err = fmt.Errorf("it has format version %d and this Longshore reads versions 1 to %d; use a release that reads it", e.Version, linkedVersion)
	}
	return e, err
}

// unseal undoes [seal].
func unseal(stored []byte, key *Key) ([]byte, error) {
	e, err := parseEnvelope(stored)
	if err != nil {
		return nil, invalid("%s: %w", RootName, err)
	}
	if e.Repository {
		return nil, RepositoryError{e.KeyID, e.Version >= historyVersion, e.Version >= linkedVersion}
	}
	if err := key.Match(e.KeyID); err != nil || key == nil {
		return stored, err
	}
	root, err := key.rootCipher().Open(nil, nil, e.Sealed, nil)
	if err != nil {
		return nil, invalid("%s: %w", RootName, errAltered)
	}
	return root, nil
}

var errAltered = errors.New("it has been altered since it was encrypted")

// Scope says which tables the point was limited to. It is empty for a point of all tables, and for nil.
func (p *Point) Scope() string {
	var limits []string
	if p != nil && len(p.Include) > 0 {
		limits = append(limits, "match "+units.Some(p.Include))
	}
	if p != nil && len(p.Exclude) > 0 {
		limits = append(limits, "do not match "+units.Some(p.Exclude))
	}
	if limits == nil {
		return ""
	}
	return "the recovery point holds only the tables that " + strings.Join(limits, " and ")
}
