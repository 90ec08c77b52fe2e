package coordinator

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/transport/directory"
)

// A node of another catalog may be a stray, or may show that this one was founded by mistake, in the other's place.
// Only an operator knows which. So while such a node calls, this catalog serves and changes its own tables as always,
// but does not say that any other table does not exist.

// strangerBeats is for how many beats a leader must have heard from no such node before it clears its record of them.
const strangerBeats = 20

// callingStrangers names some nodes of another catalog that have just called, or returns "". The caller holds the lock.
func (c *coordinator) callingStrangers() string {
	names := c.contacts.foreignCallers(c.catalog.Cluster())
	if slices.Sort(names); len(names) == 0 {
		return ""
	}
	return units.Some(names)
}

// noteStrangers keeps the catalog's record of such nodes up to date, for a new leader that they have yet to find.
func (l *leader) noteStrangers() {
	for quiet := 0; parallel.Sleep(l.ctx, beat); quiet++ {
		var calling, noted string
		l.read(func() { calling, noted = l.callingStrangers(), l.catalog.Strangers() })
		if calling != "" {
			quiet = 0
		}
		if calling != "" && noted == "" || quiet >= strangerBeats && noted != "" {
			_ = l.propose(&pb.Command{Kind: &pb.Command_NoteStrangers{NoteStrangers: calling}}) // the next beat tries again
		}
	}
}

// dispute says why the catalog denies no table, or returns "" if it may. The caller holds the lock.
func (c *coordinator) dispute() string {
	names := cmp.Or(c.callingStrangers(), c.catalog.Strangers())
	if names == "" {
		return ""
	}
	return fmt.Sprintf("this catalog lacks the table, but it may be in another catalog, to which running nodes belong (%s); "+
		"if this cluster was founded by mistake, %s; otherwise stop those nodes", names, recoverAdvice)
}

// deny returns the error for a name that the catalog lacks. The caller holds the lock.
func (c *coordinator) deny(table string) error {
	if why := c.dispute(); why != "" {
		return api.Errorf(api.Reason_REASON_UNAVAILABLE, "unavailable: table %q: %s", table, why)
	}
	return directory.NoSuchTable(table)
}

// unlessDisputed returns the catalog's refusal of a change, or another if that would deny a table that may exist.
func (l *leader) unlessDisputed(refused error) error {
	defer l.rlock()()
	if why := l.dispute(); why != "" && errors.Is(refused, catalog.ErrNoTable) {
		return api.Errorf(api.Reason_REASON_GAVE_UP, "unavailable: %s; nothing was changed", why)
	}
	return refused
}

// denialUnlessDisputed returns the refusal of a pattern that matches no table, or another if such a table may exist.
func (l *leader) denialUnlessDisputed(denial error) error {
	defer l.rlock()()
	if why := l.dispute(); why != "" {
		return api.Errorf(api.Reason_REASON_REFUSED, "unavailable: %s", why)
	}
	return denial
}
