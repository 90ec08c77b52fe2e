//go:build !linux && !darwin

package fspath

// Identity is "", since this system's boots have no known name.
func Identity(string) string { return "" }
