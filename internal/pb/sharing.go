package pb

// HasVerdict reports whether the order says that the store is the limit, which a trial does not.
func (s Sharing) HasVerdict() bool {
	return s == Sharing_SHARING_PAUSED || s.Copies() && s != Sharing_SHARING_TRIAL
}

// Copies reports whether a node that has the order copies files from its peers.
func (s Sharing) Copies() bool {
	return s == Sharing_SHARING_ON || s == Sharing_SHARING_FULLY || s == Sharing_SHARING_LOOSELY || s == Sharing_SHARING_TRIAL
}
