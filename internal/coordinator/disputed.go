package coordinator

import (
	"errors"
	"fmt"
	"slices"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/transport/directory"
)

// A node of another catalog may be a stray, or may show that this one was founded by mistake, in the other's place.
// Only an operator knows which. So while such a node calls, this catalog serves and changes its own tables as always,
// but does not say that any other table does not exist.

// dispute says why the catalog denies no table, or returns "" if it may. The caller holds the lock.
func (c *coordinator) dispute() string {
	names := c.contacts.foreignCallers(c.catalog.Cluster())
	if len(names) == 0 {
		return ""
	}
	slices.Sort(names)
	return fmt.Sprintf("this catalog lacks the table, but it may be in another catalog, to which running nodes belong (%s); "+
		"if this cluster was founded by mistake, %s; otherwise stop those nodes", units.Some(names), recoverAdvice)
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
		return api.Errorf(api.Reason_REASON_REFUSED, "unavailable: %s; nothing was changed", why)
	}
	return refused
}
