package shard

import (
	"errors"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/knownbug"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/version"
)

func putEntry(t testing.TB, unknown []byte) []byte {
	write := &pb.ShardWrite{Key: keys.Encode(1, []byte("key")), Value: make([]byte, 100)}
	write.ProtoReflect().SetUnknown(unknown)
	entry, err := proto.Marshal(&pb.ShardCommand{Command: &pb.ShardCommand_Write{Write: write}})
	if err != nil {
		t.Fatal(err)
	}
	return entry
}

func TestEntriesOfALaterReleaseAreNeverMisread(t *testing.T) {
	unknown := protowire.AppendBytes(protowire.AppendTag(nil, 5000, protowire.BytesType), []byte("new"))
	for what, entry := range map[string][]byte{"an unknown command": unknown, "a write with an unknown field": putEntry(t, unknown)} {
		writes := 0
		state := &State{Span: keys.TableSpan(1)}
		_, _, err := state.Replay(1, slices.Values([][]byte{entry}), func(*pb.ShardWrite, uint64) error { writes++; return nil })
		if !errors.Is(err, version.ErrTooOld) || writes > 0 {
			t.Errorf("replaying %s gave %d writes and the error %v", what, writes, err)
		}
		if _, single := KeysOf(entry); single {
			t.Errorf("%s is said to change one key at most", what)
		}
	}
}

// Whether or not the split commits, the keys before it stay in this shard with the same values.
func TestASplitIsKnownToLeaveSomeKeysAlone(t *testing.T) {
	order := &pb.ShardOrder{Gen: 1, Split: &pb.Split{Key: keys.Encode(1, []byte("n")), Right: 2}}
	var err error
	if _, only := KeysOf(entryOf(t, &pb.ShardCommand{Command: &pb.ShardCommand_Order{Order: order}})); !only {
		err = errors.New("it may change any key")
	}
	knownbug.Expect(t, "More reads wait than need to while stalled disks prevent an election", "any key", err)
}

func BenchmarkDecodeCommand(b *testing.B) {
	entry := putEntry(b, nil)
	b.Run("strict", func(b *testing.B) {
		for b.Loop() {
			_, _ = DecodeCommand(entry)
		}
	})
	b.Run("unchecked", func(b *testing.B) {
		for b.Loop() {
			_ = proto.Unmarshal(entry, new(pb.ShardCommand))
		}
	})
}
