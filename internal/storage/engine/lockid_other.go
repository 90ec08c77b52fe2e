//go:build !linux

package engine

// LockID is "", as only Linux names its boots in a way that this package reads.
func (*Disk) LockID() string { return "" }
