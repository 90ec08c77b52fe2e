package repository

import (
	"crypto/sha256"
	"encoding/hex"
	"net/url"
	"strings"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

// A repository's home is the URL at which its owner adds points. Any other location may lag, even if it has the same
// bytes and no mark of a copy, so only the home can show that no later point exists.
//
// A term's id is NONCE.STORE-PLACE, and names the home twice. PLACE leaves out the URL's profile, so that an owner may change
// its credentials. STORE has it, and any endpoint from the process's settings, since either may choose another store.
// It takes the repository's key to compute.
// The sixth release left out STORE, and the fifth both.

// placeOf returns the PLACE of a normalized URL.
func placeOf(at string) string { return hexDigest([]byte(objstore.Place(at)))[:16] }

// storeOf returns the STORE of the normalized URL at which s was read.
func (s *State) storeOf(at string, key *backup.Key) string {
	_, query, _ := strings.Cut(at, "?")
	options, _ := url.ParseQuery(query) // a folder has none
	name := historyFolder + "/" + placeOf(at) + "/" + options.Get("profile") + s.endpoint
	sum := sha256.Sum256([]byte(name))
	key.ObjectKey().Apply(name, 0, sum[:])
	return hex.EncodeToString(sum[:8])
}

// Home says whether a location is its repository's home.
type Home int

const (
	// NotHome is a copy, or the home under another URL than its owner's.
	NotHome Home = iota
	// MaybeHome has a last term of an earlier release, which does not tell.
	MaybeHome
	// IsHome is the URL that the last term names.
	IsHome
)

// HomeAt says whether the normalized URL at which s was read is the home.
func (s *State) HomeAt(at string, key *backup.Key) Home {
	rest, place, named := strings.Cut(last(s.Terms).Term, "-")
	parts := strings.Split(rest, ".")
	switch {
	case s.Copied != "" || named && place != placeOf(at):
		return NotHome
	case len(parts) == 1:
		return MaybeHome
	case parts[1] == s.storeOf(at, key):
		return IsHome
	}
	return NotHome
}
