//go:build !linux

package engine

// systemLockID is "", as only Linux names its boots in a way that this package reads.
func (*Disk) systemLockID() string { return "" }
