package upload

import "time"

// A pin takes no disk access, but waits for a drop or snapshot of its shard, which a frozen disk can hold up for ever.
// The other replicas have the same pairs, so the node then goes without.

const (
	// pinTimeout is how long a cut waits for a replica's pin, and laterPinTimeout how long once it has given one up.
	pinTimeout      = 2 * time.Second
	laterPinTimeout = 20 * time.Millisecond
)

// pinInTime is [Replica.Pin], but returns nil if that takes too long, or an earlier call for the shard still waits.
func (t *steps) pinInTime(shard uint64, r Replica) (*Pairs, uint64) {
	if _, stuck := t.stuckPins.Load(shard); stuck {
		return nil, 0
	}
	var pairs *Pairs
	var index uint64
	done := make(chan struct{})
	go func() {
		defer close(done)
		pairs, index = r.Pin()
	}()
	select {
	case <-done:
		return pairs, index
	case <-time.After(t.pinTimeout):
	}
	t.pinTimeout = laterPinTimeout
	t.stuckPins.Store(shard, nil)
	t.ending.Go(func() {
		<-done
		pairs.Close()
		t.stuckPins.Delete(shard)
	})
	return nil, 0
}
