package e2e

import (
	"path/filepath"
	"testing"
)

func TestUpEndsIfItsOwnOperatorIsRevoked(t *testing.T) {
	o := newOperator(t)
	o.up(3)
	other := filepath.Join(o.work, "other")
	o.run("cert", "issue", "--role", "operator", "--to", other)
	own := decodeOne[struct {
		Name string `json:"name"`
	}](o.run("cert", "show", "--json"))
	o.run("cert", "revoke", own.Name, "--force", "--cluster", other)
	o.fail("up", "--dir", o.dir, "--nodes", "3").says("revoked")
}
