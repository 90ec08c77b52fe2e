package parallel

import "runtime"

// Yield returns once the goroutines that the network has woken have had a turn.
//
// Go runs those last on a busy processor, while timers and new goroutines go first. So a timer that counts a peer's silence
// yields before it looks, or it would blame the peer for bytes that this process has yet to read. And work that starts thousands of goroutines
// yields between every few, or heartbeats, sessions and the catalog's keepers would wait behind them all.
func Yield() { runtime.Gosched() }
