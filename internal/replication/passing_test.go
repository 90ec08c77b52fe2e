package replication

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/replication/wire"
)

// A recordedLink notes the envelopes that arrive whole, by their Match.
type recordedLink struct {
	wire.Raft_LinkClient
	afterFirst func() // is called once a frame has left
	partial    []byte
	arrived    []uint64
}

func (l *recordedLink) Send(frame *wire.Frame) error {
	take := func(data []byte) []byte {
		for encoded, n := protowire.ConsumeBytes(data); n > 0; encoded, n = protowire.ConsumeBytes(data) {
			e := new(wire.Envelope)
			must(proto.Unmarshal(encoded, e))
			l.arrived, data = append(l.arrived, e.Match), data[n:]
		}
		return data
	}
	take(frame.Passing)
	if l.partial = take(append(l.partial, frame.Data...)); l.afterFirst != nil {
		l.afterFirst()
		l.afterFirst = nil
	}
	return nil
}

func TestOnlyWhatNeedNotFollowAGroupsEntriesPassesThem(t *testing.T) {
	for takesPassing, want := range map[bool][]uint64{true: {3, 4, 1, 2, 5, 6}, false: {1, 2, 3, 4, 5, 6}} {
		p := watchedPeer()
		p.heard(&wire.Frame{TakesPassing: takesPassing}, true, false)
		p.send(&wire.Envelope{Group: 1, Match: 1, Raft: make([]byte, 1<<20)})
		link := &recordedLink{afterFirst: func() {
			p.send(&wire.Envelope{Group: 1, Match: 2})
			p.send(&wire.Envelope{Group: 1, Match: 3, Kind: wire.Envelope_CONFIRM})
			p.send(&wire.Envelope{Group: 2, Match: 4})
			p.send(&wire.Envelope{Group: 2, Match: 5, Raft: make([]byte, 2*bulkSize)})
			p.send(&wire.Envelope{Group: 2, Match: 6})
		}}
		must(p.sendQueue(link))
		if must(p.sendQueue(link)); !slices.Equal(link.arrived, want) || p.queued != 0 {
			t.Errorf("if the peer takes passing envelopes is %v: got %v, want %v; %d bytes are left", takesPassing, link.arrived, want, p.queued)
		}
	}
}
