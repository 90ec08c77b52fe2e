// Package names turns table names into ids on a node.
//
// It remembers only that a table was ready. Every other answer comes from the
// catalog, in a call that began after the request did, so no node says "being
// restored" once a table has been reported. A remembered answer may be stale,
// which is safe because the table's shards are fenced before its name changes.
//
// A request may bring such an answer with it, which the catalog gave to its sender
// and signed. It is remembered like the node's own, if it is the later of the two.
// Otherwise the reply takes the node's answer back to the sender. A request whose answer is from
// another cluster, or from a history of the catalog that the node does not know, is not served.
package names

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/transport/route"
)

const (
	capacity      = 1 << 16
	lookupTimeout = 5 * time.Second
)

var (
	errNotFollowed = errors.New("this node does not follow it")
	// errForeign has the sender ask its own coordinators, which may not be this node's.
	errForeign = api.Errorf(api.Reason_REASON_WRONG_NODE,
		"unavailable: the table was looked up in another cluster, or in a history of the catalog that this node has not heard of; locate it again")
)

// Table is a ready table, as api.LocateResponse describes it.
type Table struct {
	ID, Version, MinRevision uint64
	AsOf                     uint64 // the catalog's revision when it said so
	Term, PriorTerm          uint64 // of that revision, and the one before; zero before TermsVersion
	ShownID                  uint64 // zero unless clients know the table by another id
}

// ClientID returns the id by which clients know the table.
func (t Table) ClientID() uint64 { return cmp.Or(t.ShownID, t.ID) }

// An answer is a table together with the catalog's signature of it.
type answer struct {
	Table
	signed string
}

// A Cache is safe for concurrent use.
type Cache struct {
	directory    route.Catalog
	ready        *lru.Cache[string, answer]
	revalidating sync.Map // the names that Revalidate is checking
	checks       sync.WaitGroup

	mu      sync.Mutex // keeps a signed answer from being added after its key has changed
	key     Key        // zero until Follow
	history History
}

// New returns an empty cache that asks directory.
func New(directory route.Catalog) *Cache {
	ready, err := lru.New[string, answer](capacity)
	if err != nil {
		panic(err) // only for a capacity below one
	}
	return &Cache{directory: directory, ready: ready}
}

// Get returns the table with the given name, from memory if it can. Its errors
// are fit for a client.
func (c *Cache) Get(ctx context.Context, name string) (Table, error) {
	remembered, known := c.ready.Get(name)
	for _, signed := range metadata.ValueFromIncomingContext(ctx, route.SignedTableHeader) {
		if signed == remembered.signed || signed == "" {
			continue
		}
		switch told := readSigned([]byte(signed)); {
		case known && told.AsOf <= remembered.AsOf && c.followedKey().signs(name, []byte(signed)):
		case c.accept(name, []byte(signed)):
			return told, nil
		default:
			return Table{}, errForeign
		}
	}
	if known {
		return remembered.Table, nil
	}
	return c.Confirm(ctx, name)
}

func (c *Cache) followedKey() Key {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.key
}

// accept remembers a table if the catalog that the node follows has signed it, in its present history.
func (c *Cache) accept(name string, signed []byte) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	table := readSigned(signed)
	if !c.key.signs(name, signed) || !c.history.has(table) {
		return false
	}
	c.ready.Add(name, answer{table, string(signed)})
	return true
}

// UpdateSender puts the remembered answer for a name into the trailer of the call that ctx belongs to, if the call
// brought an earlier one. Its sender sees no failure, and would keep an answer that other nodes cannot use.
func (c *Cache) UpdateSender(ctx context.Context, name string) {
	remembered, known := c.ready.Peek(name)
	for _, signed := range metadata.ValueFromIncomingContext(ctx, route.SignedTableHeader) {
		if known && signed != remembered.signed && readSigned([]byte(signed)).AsOf <= remembered.AsOf && c.followedKey().signs(name, []byte(signed)) {
			_ = grpc.SetTrailer(ctx, metadata.Pairs(route.SignedTableHeader, remembered.signed)) // fails only if the call has ended
		}
	}
}

// Follow says which catalog the node follows, and drops the names that an earlier one gave.
func (c *Cache) Follow(key Key) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if key.Lineage != c.key.Lineage {
		c.ready.Purge()
	}
	c.key = key
}

// FollowHistory takes in the catalog's terms. Once those are required it drops the answers without one, so that
// their senders get new ones while the catalog is up.
func (c *Cache) FollowHistory(history History) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if history.Required != c.history.Required {
		c.ready.Purge()
	}
	c.history = history
}

// Confirm is Get, but always asks the catalog.
func (c *Cache) Confirm(ctx context.Context, name string) (Table, error) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	found, err := c.directory.Locate(ctx, &api.LocateRequest{Table: name})
	if err == nil {
		if c.accept(name, found.SignedTable) {
			return readSigned(found.SignedTable), nil
		}
		c.ready.Remove(name)
		err = errNotFollowed
	}
	switch api.ReasonOf(err) {
	case api.Reason_REASON_NO_SUCH_TABLE, api.Reason_REASON_BEING_RESTORED, api.Reason_REASON_REFUSED, api.Reason_REASON_INVALID:
		c.ready.Remove(name)
		return Table{}, err
	}
	return Table{}, api.Errorf(api.Reason_REASON_UNAVAILABLE,
		"unavailable: the catalog cannot confirm table %q (%s); try again", name, status.Convert(err).Message())
}

// Forget drops a name whose table a shard has refused.
func (c *Cache) Forget(name string) { c.ready.Remove(name) }

// Revalidate confirms a name in the background, for as long as ctx lasts. The name
// stays usable meanwhile, and also if the catalog is down.
func (c *Cache) Revalidate(ctx context.Context, name string) {
	if _, running := c.revalidating.LoadOrStore(name, nil); running {
		return
	}
	c.checks.Go(func() {
		defer c.revalidating.Delete(name)
		_, _ = c.Confirm(ctx, name) // the cache keeps the answer
	})
}

// Wait returns once the checks that Revalidate started have ended.
func (c *Cache) Wait() { c.checks.Wait() }
