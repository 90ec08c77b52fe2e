// Package slowtest keeps slow tests out of `go test -short`.
package slowtest

import "testing"

// SkipIfShort skips the test under -short. Call it in a test that takes over a second,
// or in a helper that starts a cluster.
func SkipIfShort(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("slow: runs without -short")
	}
}
