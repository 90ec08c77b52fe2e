package replication

import (
	"time"

	pacing "github.com/longshore-db/longshore/internal/pace"
	"github.com/longshore-db/longshore/internal/replication/wire"
)

// Frames say when they left, so the receiver can tell how long they queued on their way, and says so in its own next frame.
// Each host thus learns of both directions, whether it leads or follows. Its owner paces background work by that.

// delays is guarded by its peer's lock.
type delays struct {
	incoming       pacing.Delay
	received, sent int64  // bytes whose delay is not known yet
	toTell         uint64 // as in wire.Frame.Delay
}

// frameOverhead is about what a frame takes on the network, beside its data.
const frameOverhead = 64

func (p *peer) takeDelaysLocked(frame *wire.Frame, opening bool) {
	d, config := &p.delays, &p.host.config
	if opening { // it may be another run's, or take another route
		d.incoming = pacing.Delay{}
	}
	if d.received += int64(len(frame.Data)) + frameOverhead; frame.Sent != 0 {
		delay := d.incoming.Of(microseconds(frame.Sent), microseconds(p.host.moment()))
		if config.OnReceived != nil {
			config.OnReceived(d.received, delay)
		}
		d.received, d.toTell = 0, uint64(delay.Microseconds())+1
	}
	if frame.Delay != 0 && config.OnDelivered != nil {
		config.OnDelivered(d.sent, microseconds(frame.Delay-1))
		d.sent = 0
	}
}

func (d *delays) addTo(frame *wire.Frame) {
	d.sent += int64(len(frame.Data)) + frameOverhead
	frame.Delay, d.toTell = d.toTell, 0
}

func microseconds(n uint64) time.Duration { return time.Duration(n) * time.Microsecond }
