package parallel

import "sync"

// WriterWaits reports whether a writer waits for a lock that the caller holds for reading. All new readers then wait too.
func WriterWaits(held *sync.RWMutex) bool {
	if !held.TryRLock() {
		return true
	}
	held.RUnlock()
	return false
}
