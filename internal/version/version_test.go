package version

import (
	"errors"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/pb"
)

func withField[M proto.Message](m M, number protowire.Number) M {
	m.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, number, protowire.VarintType), 1))
	return m
}

func registering(n *pb.NodeRecord) *pb.Batch {
	return &pb.Batch{Commands: []*pb.Command{{Kind: &pb.Command_Found{Found: 1}}, {Kind: &pb.Command_Register{Register: n}}}}
}

func TestDecodeNamesWhatItDoesNotKnow(t *testing.T) {
	for _, test := range []struct {
		entry proto.Message
		want  string
	}{
		{registering(&pb.NodeRecord{State: pb.NodeRecord_GONE}), ""},
		{withField(&pb.JobReport{}, 20), ""}, // reserved
		{withField(&pb.Batch{}, 5000), "field 5000 of Batch"},
		{&pb.Batch{Commands: []*pb.Command{withField(&pb.Command{}, 5000)}}, "field 5000 of Command"},
		{registering(withField(&pb.NodeRecord{}, 5000)), "field 5000 of NodeRecord"},
		{registering(&pb.NodeRecord{State: 77}), "value 77 of longshore.internal.NodeRecord.State"},
		{&pb.SumResponse{Tables: map[uint64]*pb.Totals{1: {}, 2: withField(&pb.Totals{}, 5000), 3: {}}}, "field 5000 of Totals"},
	} {
		entry, err := proto.Marshal(test.entry)
		if err != nil {
			t.Fatal(err)
		}
		err = Decode(entry, test.entry.ProtoReflect().New().Interface())
		if test.want == "" && err != nil || test.want != "" && (!errors.Is(err, ErrTooOld) || !strings.Contains(err.Error(), test.want)) {
			t.Errorf("decoding %v gave %v, want %q", test.entry, err, test.want)
		}
	}
}

type testFolder struct {
	format uint32
	err    error
}

func (f *testFolder) Format() uint32 { return f.format }

func (f *testFolder) MarkFormat(format uint32) error {
	if f.err == nil {
		f.format = format
	}
	return f.err
}

func TestAGateMarksTheFolderOnlyWhenTold(t *testing.T) {
	folder := &testFolder{format: Unstated, err: errors.New("disk full")}
	g := NewGate(folder)
	if err := g.Follow(Newest, Newest); !errors.Is(err, folder.err) || g.InUse() != Oldest || g.Err() != nil {
		t.Fatalf("a failed mark gave %v, version %d and the stop %v", err, g.InUse(), g.Err())
	}
	folder.err = nil
	g.NoteOldCluster()
	if err := g.Require(Keepers); err != nil || folder.format != Keepers || !g.OldFolder() || CheckOverlap(g.Versions(), &api.Versions{Oldest: Keepers, Newest: Oldest}) == nil {
		t.Fatalf("a keeper's call gave %v, format %d and the versions %v", err, folder.format, g.Versions())
	}
	if err := g.Require(Oldest); err != nil || g.OldFolder() || g.Versions().Oldest != Oldest {
		t.Fatalf("marking gave %v, format %d and the versions %v", err, folder.format, g.Versions())
	}
	if err := g.Follow(Newest+1, Oldest); !errors.Is(err, ErrTooOld) || !errors.Is(g.Err(), ErrTooOld) || folder.format != Oldest {
		t.Fatalf("an unsupported version gave %v, format %d and the stop %v", err, folder.format, g.Err())
	}
}

// introduce pretends that something came with the version after the oldest.
func introduce(name protoreflect.FullName) (undo func()) {
	introduced[name] = Oldest + 1
	wireRules.Clear()
	return func() {
		delete(introduced, name)
		wireRules.Clear()
	}
}

func TestANewCommandWaitsForItsVersion(t *testing.T) {
	for name, command := range map[protoreflect.FullName]proto.Message{
		"longshore.internal.Command.register": registering(&pb.NodeRecord{}),
		"longshore.internal.NodeRecord.zone":  registering(&pb.NodeRecord{Zone: "a"}),
		"longshore.internal.NodeRecord.GONE":  registering(&pb.NodeRecord{State: pb.NodeRecord_GONE}),
	} {
		undo := introduce(name)
		g := NewGate(&testFolder{})
		if _, err := g.Encode(command); api.ReasonOf(err) != api.Reason_REASON_REFUSED {
			t.Errorf("before its version, %s gave %v", name, err)
		}
		if _, err := g.Encode(&pb.Batch{UnixMs: 1}); err != nil {
			t.Errorf("a command without %s gave %v", name, err)
		}
		g.inUse.Store(Oldest + 1)
		if _, err := g.Encode(command); err != nil {
			t.Errorf("at its version, %s gave %v", name, err)
		}
		undo()
	}
}

func TestANewCommandIsOnlyDelayedOnceTheFolderIsMarked(t *testing.T) {
	defer introduce("longshore.internal.Command.register")()
	restarted := NewGate(&testFolder{format: Oldest + 1})
	if _, err := restarted.Encode(registering(&pb.NodeRecord{})); api.ReasonOf(err) != api.Reason_REASON_UNAVAILABLE {
		t.Errorf("got %v, want an error that callers retry", err)
	}
}

func TestRangesMustOverlap(t *testing.T) {
	between := func(oldest, newest uint32) *api.Versions { return &api.Versions{Oldest: oldest, Newest: newest} }
	for _, test := range []struct {
		a, b *api.Versions
		want string
	}{
		{between(4, 4), between(4, 5), ""},
		{between(4, 5), between(5, 6), ""},
		{between(4, 4), between(5, 5), "start the older one"},
		{nil, between(4, 5), "stop every process"},
	} {
		for _, err := range []error{CheckOverlap(test.a, test.b), CheckOverlap(test.b, test.a)} {
			if (err == nil) != (test.want == "") || err != nil && !strings.Contains(err.Error(), test.want) {
				t.Errorf("%s and %s gave %v, want %q", Format(test.a), Format(test.b), err, test.want)
			}
		}
	}
}

func TestAClientRefusesOnlyAServerThatStatesNoVersion(t *testing.T) {
	if stated, unstated := CheckServer(&api.Versions{Oldest: Newest + 1, Newest: Newest + 2}), CheckServer(nil); stated != nil || unstated == nil {
		t.Errorf("a later server gave %v, and one without versions %v", stated, unstated)
	}
}

func TestOnlyALargeEntryOfALaterVersionIsCompressed(t *testing.T) {
	g, batch := NewGate(&testFolder{}), registering(&pb.NodeRecord{Name: strings.Repeat("node", 1000)})
	for _, version := range []uint32{Oldest, compressesVersion} {
		var got pb.Batch
		err := g.Follow(version, version)
		entry, failed := g.Encode(batch)
		short, refused := g.Compress(entry)
		if err := errors.Join(err, failed, refused, Decode(short, &got)); err != nil || !proto.Equal(&got, batch) || len(short) < len(entry) != (version == compressesVersion) {
			t.Errorf("at version %d, %d bytes became %d: %v", version, len(entry), len(short), err)
		}
	}
}

func TestAShardsEntryIsSqueezedOnlyFromALaterVersion(t *testing.T) {
	g, batch := NewGate(&testFolder{}), &pb.ShardBatch{Data: []byte(strings.Repeat("pair", 10_000))}
	for _, version := range []uint32{Oldest, compressesVersion} {
		var got pb.ShardBatch
		err := g.Follow(version, version)
		entry, failed := g.Encode(batch)
		short := g.Squeeze(entry)
		if err := errors.Join(err, failed, DecodeShared(short, &got)); err != nil || !proto.Equal(&got, batch) || len(short) < len(entry) != (version == compressesVersion) {
			t.Errorf("at version %d, %d bytes became %d: %v", version, len(entry), len(short), err)
		}
	}
}

func TestARequestIsRefusedForAnUnknownFieldOfOneOfItsWrites(t *testing.T) {
	request := &api.WriteManyRequest{Writes: []*api.Write{{Key: []byte("a")}, withField(&api.Write{}, 77)}}
	if err := CheckRequest(request); err == nil || !strings.Contains(err.Error(), "field 77 of Write") {
		t.Errorf("the check gave %v", err)
	}
}
