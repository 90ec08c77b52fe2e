// Package access decides what the holder of a certificate may do. It is pure.
//
// Every call passes [Grant.Check] on the first server that it reaches, before any look-up, so a refusal says nothing
// about what exists. A node forwards a request under its own certificate only after that.
//
// A scope is a set of table names. That is enough because every request names its table: an id or a signed answer
// that comes with it counts only if the name means that table, and shards are fenced before a name changes.
package access

import (
	"fmt"
	"slices"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/transport/trust"
)

// A Right is a kind of thing that a caller may do. Nobody has the zero value.
type Right int

// The rights.
const (
	Connect      Right = iota + 1 // test a path, and ask what a server is
	ListTables                    // list tables and wait for them
	Read                          // keys and values
	Write                         // keys and values
	ManageTables                  // create, drop and rename tables; each use is logged
	Observe                       // jobs, nodes, shards and metrics
	Operate                       // change the cluster, or put it to work; each use is logged
	Internal                      // what the cluster's processes ask of each other
)

// holders gives the roles that have each right, and first the one that a refusal names.
var holders = [...][]trust.Role{
	Connect:      {trust.Client, trust.Monitor, trust.Operator, trust.Node},
	ListTables:   {trust.Client, trust.Monitor, trust.Operator, trust.Node},
	Read:         {trust.Client, trust.Operator, trust.Node},
	Write:        {trust.Client, trust.Operator, trust.Node},
	ManageTables: {trust.Operator, trust.Client},
	Observe:      {trust.Monitor, trust.Operator},
	Operate:      {trust.Operator},
	Internal:     {trust.Node},
}

// A Grant is what one holder may do. It never changes, and the zero value allows nothing.
type Grant struct {
	trust.Holder
	Scope Scope
}

// GrantTo returns a holder's grant.
func GrantTo(h trust.Holder) *Grant {
	scope, err := NewScope(h.Tables)
	if err != nil {
		return &Grant{}
	}
	return &Grant{h, scope}
}

// Require fails unless the holder has a right. what names the thing that needs it.
func (g *Grant) Require(right Right, what string) error {
	switch roles := holders[right]; {
	case len(roles) == 0:
		return Denied("no rule says who may call %s", what)
	case g.Role == "":
		return Denied("these credentials have a role or a limit that this release does not know")
	case !slices.Contains(roles, g.Role):
		return Denied("%s needs the %s role, and these credentials have the %s role", what, roles[0], g.Role)
	case right == Internal && !g.MayCoordinate() && onlyForCoordinators(what):
		return Denied("only a coordinator may call %s, and these are %s", what, g.Describe())
	case right == ManageTables && g.Role == trust.Client && !g.ManageTables:
		return Denied("%s needs the operator role, or client credentials that were issued with --manage-tables", what)
	case right == Write && g.ReadOnly:
		return Denied("the credentials %q are read-only", g.Name)
	}
	return nil
}

// Check fails unless the holder may make a gRPC call, whose right is as [Needs] gives it.
func (g *Grant) Check(right Right, method string, request any) error {
	if err := g.Require(right, method); err != nil || g.Scope.All() || right == Connect {
		return err
	}
	switch r := request.(type) {
	case interface{ GetTable() string }:
		if !g.Scope.Has(r.GetTable()) {
			return g.outside(r.GetTable())
		}
	case interface{ GetPatterns() []string }: // the handler leaves out what lies beyond the scope
		for _, pattern := range r.GetPatterns() {
			if !g.Scope.mayMatch(pattern) {
				return g.outside(pattern)
			}
		}
	case *api.ChangeTableRequest: // the catalog changes no table that has another name than the request gives it
		for _, name := range namesIn(r) {
			if !g.Scope.Has(name) {
				return g.outside(name)
			}
		}
	default:
		return Denied("%s names no table, and the credentials %q are only for some tables", method, g.Name)
	}
	return nil
}

// namesIn returns every name that a change could take or free.
func namesIn(r *api.ChangeTableRequest) (names []string) {
	if r.Name != "" || len(r.Tables) == 0 {
		names = append(names, r.Name)
	}
	if r.Action == api.ChangeTableRequest_ACTION_RENAME {
		names = append(names, r.NewName)
	}
	for _, t := range r.Tables {
		names = append(names, t.Name)
	}
	return names
}

func (g *Grant) outside(name string) error {
	return Denied("the credentials %q are for the tables %q, and not for %.1024q", g.Name, g.Tables, name)
}

// Denied returns the error that refuses a caller.
func Denied(format string, args ...any) error {
	return api.Errorf(api.Reason_REASON_PERMISSION_DENIED, "permission denied: %s", fmt.Sprintf(format, args...))
}
