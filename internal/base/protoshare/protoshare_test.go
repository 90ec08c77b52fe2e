package protoshare

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/pb"
)

// randomMessage returns fields of any number and encoding, in any order, some of which are messages and some large.
func randomMessage(random *rand.Rand, depth int) (data []byte) {
	for range random.IntN(5) {
		number := protowire.Number(1 + random.IntN(9))
		switch kind := random.IntN(4); {
		case kind == 0:
			data = protowire.AppendVarint(protowire.AppendTag(data, number, protowire.VarintType), random.Uint64N(300))
		case kind == 1 || depth == 0:
			content := bytes.Repeat([]byte{8, byte(random.IntN(128))}, random.IntN(2)*leastShared/2+random.IntN(3))
			data = protowire.AppendBytes(protowire.AppendTag(data, number, protowire.BytesType), content)
		default:
			data = protowire.AppendBytes(protowire.AppendTag(data, number, protowire.BytesType), randomMessage(random, depth-1))
		}
	}
	return data
}

func TestAnyBytesDecodeAsTheLibraryDecodesThem(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for i := range 400 {
		data := randomMessage(random, random.IntN(deepest+2))
		if i%4 == 0 {
			data = data[:random.IntN(len(data)+1)]
		}
		for _, got := range []proto.Message{&raftpb.Message{Term: new(uint64(7))}, new(pb.ShardCommand), new(api.GetManyRequest), new(structpb.Value)} {
			want := proto.Clone(got)
			wantErr, err := proto.Unmarshal(data, want), Unmarshal(data, got)
			if (err == nil) != (wantErr == nil) || err == nil && !proto.Equal(got, want) {
				t.Fatalf("message %d differs as a %T: %v, and from the library %v", i, got, err, wantErr)
			}
		}
	}
}

func TestOnlyLargeFieldsAreShared(t *testing.T) {
	large, small := make([]byte, leastShared), make([]byte, 100)
	data, _ := proto.Marshal(&raftpb.Message{Entries: []*raftpb.Entry{{Data: small}, {Data: large}, {Data: large}}})
	var m raftpb.Message
	if err := Unmarshal(data, &m); err != nil {
		t.Fatal(err)
	}
	before := slices.Clone(data)
	if _ = append(m.Entries[1].Data, "more"...); !bytes.Equal(data, before) {
		t.Error("a field has room in the next")
	}
	for i := range data {
		data[i] = 1
	}
	if m.Entries[0].Data[0] != 0 || m.Entries[1].Data[0] != 1 {
		t.Error("the small field is shared, or the large one copied")
	}
}
