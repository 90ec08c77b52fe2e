package scanpage

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
)

func pairsOf(page *api.ScanResponse) (pairs []*api.Pair) {
	for key, value := range Pairs(page) {
		pairs = append(pairs, &api.Pair{Key: key, Value: value})
	}
	return pairs
}

func samePairs(a, b []*api.Pair) bool {
	return slices.EqualFunc(a, b, func(a, b *api.Pair) bool { return bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value) })
}

// plain returns what a client with only the library would receive.
func plain(t *testing.T, page *api.ScanResponse) *api.ScanResponse {
	t.Helper()
	received := new(api.ScanResponse)
	if data, err := proto.Marshal(page); err != nil || proto.Unmarshal(data, received) != nil {
		t.Fatalf("%v does not pass through the library", page)
	}
	return received
}

func TestPagesAgreeWithTheLibrary(t *testing.T) {
	sample := &api.ScanResponse{Next: []byte("d"), TableId: 7, Pairs: []*api.Pair{
		{Key: []byte("a"), Value: []byte("first")}, {Key: []byte("b")}, {Key: []byte("c"), Value: make([]byte, 130)},
	}}
	builder := NewBuilder()
	for key, value := range Pairs(sample) {
		builder.Add(key, value)
	}
	built := builder.Page()
	if built.Next, built.TableId = sample.Next, sample.TableId; !proto.Equal(plain(t, built), sample) || Len(built) != 3 || Len(nil) != 0 {
		t.Fatalf("the built page has %d pairs, and arrives as %v", Len(built), plain(t, built))
	}

	random := rand.New(rand.NewPCG(1, 2))
	for _, sent := range []*api.ScanResponse{sample, built} {
		sound, _ := proto.Marshal(sent)
		if got := new(api.ScanResponse); decode(sound, got) != nil || len(got.Pairs) > 0 {
			t.Errorf("%x is left to the library", sound)
		}
		for i := range 20_000 {
			data := slices.Repeat(sound, 1+i/4%2)
			for range i % 4 {
				data[random.IntN(32)] = byte(random.IntN(1 << random.IntN(9)))
			}
			if i%5 == 0 {
				data = data[:random.IntN(len(data)+1)]
			}
			got, want := new(api.ScanResponse), new(api.ScanResponse)
			wantErr, err := proto.Unmarshal(data, want), decode(data, got)
			if (err == nil) != (wantErr == nil) || err == nil && (!samePairs(pairsOf(got), want.Pairs) || !proto.Equal(plain(t, got), want)) {
				t.Fatalf("%x gives %v and %v, and from the library %v and %v", data, got, err, want, wantErr)
			}
		}
	}
}
