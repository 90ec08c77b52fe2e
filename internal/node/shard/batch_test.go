package shard

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
)

func entryOf(t *testing.T, command *pb.ShardCommand) []byte {
	entry, err := proto.Marshal(command)
	if err != nil {
		t.Fatal(err)
	}
	return entry
}

func TestEveryReaderOfTheLogTakesABatchWhole(t *testing.T) {
	key := func(name string) []byte { return keys.Encode(1, []byte(name)) }
	batch := NewBatch([]keys.Write{
		{Key: key("z"), Value: []byte("1")}, {Key: key("a"), Value: []byte("2")}, {Key: key("m")}, {Key: key("a"), Delete: true},
	}, 0)
	entry := entryOf(t, batch.Command())
	if changed, only := KeysOf(entry); !only || len(changed) != 3 || !IsPut(entry) {
		t.Errorf("the entry changes %q", changed)
	}
	if IsPut(entryOf(t, NewBatch([]keys.Write{{Key: key("a"), Delete: true}, {Key: key("b"), Delete: true}}, 0).Command())) {
		t.Error("a full disk would refuse a batch of deletes")
	}

	split := entryOf(t, &pb.ShardCommand{Command: &pb.ShardCommand_Order{Order: &pb.ShardOrder{Gen: 1, Split: &pb.Split{Key: key("n"), Right: 2}}}})
	var got []string
	left, _, err := First(keys.TableSpan(1), nil).Replay(1, slices.Values([][]byte{entry, split, entry}), func(w *pb.ShardWrite, _ uint64) error {
		got = append(got, fmt.Sprintf("%s=%s %v", w.Key[keys.PrefixLen:], w.Value, w.Delete))
		return nil
	})
	if err != nil || !slices.Equal(got, []string{"a= true", "m= false", "z=1 false"}) || !errors.Is(left.AdmitBatch(batch), ErrOutside) {
		t.Errorf("a replay across a split gave %q, %v", got, err)
	}
}

func TestAMalformedBatchIsAnError(t *testing.T) {
	for _, lengths := range [][]uint32{nil, {10}, {9, 1}, {9, 3}, {2, 9}, {9, 1 << 31, 9, 1 << 31}} {
		batch := &pb.ShardBatch{Data: make([]byte, 10), Lengths: lengths}
		if _, err := DecodeCommand(entryOf(t, &pb.ShardCommand{Command: &pb.ShardCommand_Batch{Batch: batch}})); err == nil {
			t.Errorf("the lengths %v were accepted", lengths)
		}
	}
}
