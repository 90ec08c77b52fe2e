package parallel

// GrowStack gives the calling goroutine a stack of at least 16 KiB. It is for the start of a short-lived goroutine that will call deep
// into Pebble or net/http. Go would otherwise double the stack several times, and each time adjust every frame on it.
//
//go:noinline
func GrowStack() {
	var frame [10 << 10]byte
	touch(frame[:])
}

// GrowStackForSDK is [GrowStack] to 64 KiB, which a call through the AWS SDK needs.
//
//go:noinline
func GrowStackForSDK() {
	var frame [40 << 10]byte
	touch(frame[:])
}

//go:noinline
func touch(frame []byte) { frame[0] = 1 }
