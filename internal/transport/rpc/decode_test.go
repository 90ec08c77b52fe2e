package rpc

import (
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
)

func TestWritesDecodeAsTheLibraryDecodesThem(t *testing.T) {
	if fields := new(api.Write).ProtoReflect().Descriptor().Fields().Len(); fields != deleteField {
		t.Errorf("a write has %d fields, and those that decodeWrite lacks slow whole requests down", fields)
	}
	sound, _ := proto.Marshal(&api.WriteManyRequest{Table: "t", Direct: true, Writes: []*api.Write{
		{Key: []byte("a"), Value: []byte("first")}, {Key: []byte("b"), Delete: true}, {}, {Key: []byte("c"), Value: make([]byte, 130)},
	}})
	if _, _, usual := splitWrites(sound); !usual {
		t.Error("a sound request is left to the library")
	}
	random := rand.New(rand.NewPCG(1, 2))
	for i := range 20_000 {
		data := slices.Concat(sound, sound)
		for range i % 4 {
			data[random.IntN(40)] = byte(random.IntN(1 << random.IntN(9)))
		}
		if i%8 == 0 {
			data = data[:random.IntN(len(data)+1)]
		}
		var got, want api.WriteManyRequest
		wantErr, err := proto.Unmarshal(data, &want), decodeRequest(data, &got)
		if (err == nil) != (wantErr == nil) || err == nil && !proto.Equal(&got, &want) {
			t.Fatalf("%x gives %v and %v, and from the library %v and %v", data, &got, err, &want, wantErr)
		}
	}
}
