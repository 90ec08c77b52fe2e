package rpc

import (
	"context"
	"encoding/binary"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
)

// messageStream is how gRPC's own server reads a call's messages. Its usual way of receiving tells
// a message's length only once all of it is in memory.
type messageStream interface {
	ReadMessageHeader(header []byte) error
	Read(n int) (mem.BufferSlice, error)
}

// receiveRequest reads the request of the unary call that ctx belongs to. It gives admit the length
// first, and returns ErrBusy, with the rest unread, if that refuses.
func receiveRequest(ctx context.Context, request any, admit func(size int64) bool) error {
	stream := grpc.ServerTransportStreamFromContext(ctx).(messageStream)
	var header [5]byte // a flag for compression, and the length
	if err := stream.ReadMessageHeader(header[:]); err != nil {
		return notReceived(err)
	}
	size := int64(binary.BigEndian.Uint32(header[1:]))
	switch {
	case header[0] != 0:
		return status.Error(codes.Unimplemented, "compressed requests are not accepted")
	case size > MaxMessage:
		return status.Errorf(codes.ResourceExhausted, "the request has %d bytes, and may have %d", size, MaxMessage)
	case !admit(size):
		return ErrBusy
	}
	data, err := stream.Read(int(size))
	if err != nil {
		return notReceived(err)
	}
	defer data.Free()
	if err := newReplyCodec().Unmarshal(data, request); err != nil {
		return notReceived(err)
	}
	return nil
}

func notReceived(err error) error {
	if _, ok := status.FromError(err); ok {
		return err
	}
	return status.Errorf(codes.Internal, "the request cannot be read: %v", err)
}
