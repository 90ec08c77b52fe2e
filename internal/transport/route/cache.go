package route

import (
	"bytes"
	"container/list"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/longshore-db/longshore/api"
)

const (
	cacheBytes = 32 << 20
	// Rough costs in memory, besides names and keys.
	tableCost = 208
	routeCost = 276
)

// route is one shard's part of a table.
type route struct {
	table      uint64                  // its id
	signed     *atomic.Pointer[string] // api.LocateResponse's signed_table, shared by the table's routes
	start, end []byte                  // end is excluded; empty is the table's edge
	addresses  []string                // never empty
	leader     atomic.Pointer[string]
	trimmed    bool // its shard has been divided since, and the range is the part that no look-up has covered
	fetched    time.Time
	refreshing atomic.Bool // see refreshLater
}

func (r *route) endsAfter(key []byte) bool { return len(r.end) == 0 || bytes.Compare(r.end, key) > 0 }

func (r *route) holds(key []byte) bool { return bytes.Compare(r.start, key) <= 0 && r.endsAfter(key) }

// part returns a route to the same nodes for some of r's keys.
func (r *route) part(start, end []byte) *route {
	part := &route{table: r.table, signed: r.signed, start: start, end: end, addresses: r.addresses, trimmed: true, fetched: r.fetched}
	part.leader.Store(r.leader.Load())
	return part
}

func (r *route) ledBy(address string) {
	if *r.leader.Load() != address {
		r.leader.Store(new(address))
	}
}

// cache holds routes up to a size, and drops the least recently used tables.
type cache struct {
	mu          sync.Mutex
	size, limit int
	tables      map[string]*list.Element // of *table
	recent      list.List                // most recently used first
}

type table struct {
	name   string
	id     uint64
	signed *atomic.Pointer[string]
	routes []*route // in key order, with no overlaps, perhaps with gaps
	size   int
}

func newCache(limit int) *cache { return &cache{limit: limit, tables: map[string]*list.Element{}} }

// from returns the index of the first route that ends after key.
func (t *table) from(key []byte) int {
	return sort.Search(len(t.routes), func(i int) bool { return t.routes[i].endsAfter(key) })
}

// find returns the route that holds key, or nil.
func (c *cache) find(name string, key []byte) *route {
	c.mu.Lock()
	defer c.mu.Unlock()
	element := c.tables[name]
	if element == nil {
		return nil
	}
	c.recent.MoveToFront(element)
	t := element.Value.(*table)
	if i := t.from(key); i < len(t.routes) && t.routes[i].holds(key) {
		return t.routes[i]
	}
	return nil
}

// store takes in a look-up's routes, and returns its first.
func (c *cache) store(name string, found *api.LocateResponse) *route {
	var fresh []*route
	for _, r := range found.Routes {
		if len(r.Addresses) == 0 {
			break
		}
		fresh = append(fresh, &route{table: found.TableId, start: r.Start, end: r.End, addresses: r.Addresses, fetched: time.Now()})
		fresh[len(fresh)-1].leader.Store(&r.Addresses[0])
	}
	if len(fresh) == 0 {
		return nil
	}

	c.mu.Lock()
	defer c.mu.Unlock()
	t := c.remove(name)
	if t != nil && t.id == found.TableId {
		t.replace(fresh)
	}
	if t == nil || t.id != found.TableId || t.size > c.limit {
		t = &table{name: name, id: found.TableId, signed: new(atomic.Pointer[string]), size: tableCost + len(name)}
		t.replace(fresh)
	}
	t.signed.Store(new(string(found.SignedTable)))
	for _, r := range fresh {
		r.signed = t.signed
	}

	for c.size+t.size > c.limit && c.recent.Len() > 0 {
		c.remove(c.recent.Back().Value.(*table).name)
	}
	c.tables[name] = c.recent.PushFront(t)
	c.size += t.size
	return fresh[0]
}

// replace puts adjoining routes in place of those that they overlap. Every key that had a route still has one,
// since the catalog may be down when it is next used.
func (t *table) replace(fresh []*route) {
	first, last := fresh[0], fresh[len(fresh)-1]
	from := t.from(first.start)
	to := from
	for to < len(t.routes) && last.endsAfter(t.routes[to].start) {
		to++
	}
	var before, after []*route
	if from < to {
		if old := t.routes[from]; bytes.Compare(old.start, first.start) < 0 {
			before = append(before, old.part(old.start, first.start))
		}
		if old := t.routes[to-1]; len(last.end) > 0 && old.endsAfter(last.end) {
			after = append(after, old.part(last.end, old.end))
		}
	}
	added := slices.Concat(before, fresh, after)
	t.size += sizeOf(added) - sizeOf(t.routes[from:to])
	t.routes = slices.Replace(t.routes, from, to, added...)
}

func sizeOf(routes []*route) int {
	size := 0
	for _, r := range routes {
		size += routeCost + len(r.start) + len(r.end)
	}
	return size
}

func (c *cache) forget(name string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.remove(name)
}

// remove takes a table out and returns it, or nil. The caller holds c.mu.
func (c *cache) remove(name string) *table {
	element := c.tables[name]
	if element == nil {
		return nil
	}
	t := c.recent.Remove(element).(*table)
	delete(c.tables, name)
	c.size -= t.size
	return t
}
