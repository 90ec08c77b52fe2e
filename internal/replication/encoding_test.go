package replication

import (
	"bytes"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/replication/wire"
)

func TestEnvelopesShareLargeEntriesAndDecodeAsUsual(t *testing.T) {
	if fields := new(raftpb.Entry).ProtoReflect().Descriptor().Fields().Len(); fields != 4 {
		t.Fatalf("an entry has %d fields, and encodeEntries must copy each", fields)
	}
	for _, sizes := range [][]int{{}, {0}, {1, frameBytes - 1}, {frameBytes}, {5, 1 << 20, frameBytes, 0, 9}} {
		want := &raftpb.Message{Type: raftpb.MsgApp.Enum(), Term: new(uint64(3)), Commit: new(uint64(9))}
		sent := &wire.Envelope{Group: 7, Commit: 9, Raft: encode(want)}
		for i, size := range sizes {
			want.Entries = append(want.Entries, &raftpb.Entry{Term: want.Term, Index: new(uint64(i)), Data: bytes.Repeat([]byte{byte(i)}, size)})
		}
		entries := encodeEntries(want.Entries)
		for _, e := range want.Entries {
			if len(e.Data) >= frameBytes && !slices.ContainsFunc(entries, func(part []byte) bool { return &part[0] == &e.Data[0] }) {
				t.Errorf("an entry of %d bytes was copied", len(e.Data))
			}
		}
		link := bytes.NewReader(append(encodeEnvelope(sent, entries.size()), slices.Concat(entries...)...))
		received, got := new(wire.Envelope), new(raftpb.Message)
		must(protodelim.UnmarshalFrom(link, received))
		must(proto.Unmarshal(received.Raft, got))
		if received.Raft = sent.Raft; !proto.Equal(got, want) || !proto.Equal(received, sent) || link.Len() > 0 {
			t.Errorf("entries of %v bytes arrive changed", sizes)
		}
	}
}
