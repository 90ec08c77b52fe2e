//go:build !nextversion

package version

// Newest is the newest cluster version that this program can work in.
const Newest = latest

// Only the build for upgrade tests wraps log entries: see next.go.

func wrap(entry []byte, _ uint32) []byte { return entry }

func unwrap(entry []byte) ([]byte, error) { return entry, nil }
