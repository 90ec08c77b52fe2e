package patch

import (
	"bytes"
	"context"
	"errors"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/node/shard"
	"github.com/longshore-db/longshore/internal/pb"
)

// A briefLeader answers one question, and then gives the call up.
type briefLeader struct {
	applyStream
	answers []*pb.ApplyRequest
	asked   [][]byte
}

func (l *briefLeader) Context() context.Context { return context.Background() }

func (l *briefLeader) Send(question *pb.ApplyResponse) error {
	l.asked = append(l.asked, question.Spans[0].Start)
	return nil
}

func (l *briefLeader) Recv() (answer *pb.ApplyRequest, _ error) {
	if len(l.answers) == 0 {
		return nil, io.ErrUnexpectedEOF
	}
	answer, l.answers = l.answers[0], l.answers[1:]
	return answer, nil
}

func TestAFileGoesOnWhereItsLastCallAtThatVersionEnded(t *testing.T) {
	s := New(Config{FS: vfs.NewMem(), Dir: "/patches", CheckRoom: func(int64) error { return nil }})
	s.writeTo = func(context.Context, string, []pending) ([]pending, string) { return nil, "" }
	key := func(i byte) []byte { return keys.Encode(1, []byte{i}) }
	file, err := s.store(1, func(w io.Writer) (err error) {
		for i := range byte(3) {
			_, failure := protodelim.MarshalTo(w, shard.Batch{Writes: []keys.Write{{Key: key(i), Value: make([]byte, windowBytes/3-100)}}}.Pack())
			err = errors.Join(err, failure)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	table := keys.TableSpan(1)
	for _, call := range []struct {
		version uint64
		members []uint32 // none if the call leaves the table out
		first   byte
	}{{5, nil, 0}, {5, []uint32{0}, 0}, {5, []uint32{0}, 1}, {6, []uint32{0}, 0}} {
		s.stride.beyondFirst.Store(0)
		routes := &pb.ApplyRequest{Routes: []*pb.PatchRoute{{Start: table.Start, End: table.End, Members: call.members}}, Addresses: []string{"node"}}
		leader := &briefLeader{answers: []*pb.ApplyRequest{{Patch: 1, Version: call.version, File: file}, routes}}
		if err := s.Apply(leader); err == nil || !bytes.Equal(leader.asked[0], key(call.first)) {
			t.Errorf("at version %d, it asks for %x, and gives %v; want key %d first", call.version, leader.asked, err, call.first)
		}
	}
}
