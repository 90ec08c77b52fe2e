//go:build !linux

package limits

// KeepThreadsInTurn does nothing but on Linux.
func KeepThreadsInTurn() {}
