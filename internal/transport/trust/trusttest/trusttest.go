// Package trusttest makes throwaway cluster credentials for tests.
package trusttest

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/transport/trust"
)

// Set is one cluster's folders, loaded and on disk.
type Set struct {
	Client, Operator, Node          *trust.Folder
	ClientDir, OperatorDir, NodeDir string

	// Authority is the folder that has the authority's key.
	Authority *trust.Folder

	authority string
}

// Issue returns more credentials of the set's authority.
func (s Set) Issue(t testing.TB, h trust.Holder, lifetime time.Duration) *trust.Folder {
	t.Helper()
	dir := t.TempDir()
	if err := trust.IssueTo(s.authority, h, lifetime, dir); err != nil {
		t.Fatal(err)
	}
	folder, err := trust.Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	return folder
}

// Folders makes a new authority and a folder for each role. A test that dials no coordinator may
// leave their addresses out.
func Folders(t testing.TB, coordinators ...string) Set {
	t.Helper()
	if len(coordinators) == 0 {
		coordinators = []string{"127.0.0.1:1"}
	}
	root := t.TempDir()
	authority := filepath.Join(root, "authority")
	if err := trust.Init(authority, coordinators); err != nil {
		t.Fatal(err)
	}
	issue := func(role trust.Role) (*trust.Folder, string) {
		dir := filepath.Join(root, string(role))
		if err := trust.Issue(authority, role, dir); err != nil {
			t.Fatal(err)
		}
		folder, err := trust.Load(dir)
		if err != nil {
			t.Fatal(err)
		}
		return folder, dir
	}
	own, err := trust.Load(authority)
	if err != nil {
		t.Fatal(err)
	}
	set := Set{Authority: own, authority: authority}
	set.Client, set.ClientDir = issue(trust.Client)
	set.Operator, set.OperatorDir = issue(trust.Operator)
	set.Node, set.NodeDir = issue(trust.Node)
	return set
}
