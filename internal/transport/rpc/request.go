package rpc

import (
	"context"
	"encoding/binary"
	"slices"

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

// receiveRequest reads the next encoded request of the call that ctx belongs to. It gives admit the length
// first, and leaves the rest unread if that fails.
func receiveRequest(ctx context.Context, admit func(size int64) error) ([]byte, error) {
	stream := grpc.ServerTransportStreamFromContext(ctx).(messageStream)
	var header [5]byte // a flag for compression, and the length
	if err := stream.ReadMessageHeader(header[:]); err != nil {
		return nil, err
	}
	size := int64(binary.BigEndian.Uint32(header[1:]))
	switch {
	case header[0] != 0:
		return nil, status.Error(codes.Unimplemented, "compressed requests are not accepted")
	case size > MaxMessage:
		return nil, status.Errorf(codes.ResourceExhausted, "the request has %d bytes, and may have %d", size, MaxMessage)
	}
	if err := admit(size); err != nil {
		return nil, err
	}
	// gRPC's pool keeps the buffers that it reads into, so they are given back a window at a time.
	request := make([]byte, size)
	for part := range slices.Chunk(request, connectionWindow) {
		data, err := stream.Read(len(part))
		if err != nil {
			return nil, notReceived(err)
		}
		data.CopyTo(part)
		data.Free()
	}
	return request, nil
}

// notReceived turns an error, if there is one, into a gRPC status.
func notReceived(err error) error {
	if _, ok := status.FromError(err); ok {
		return err
	}
	return status.Errorf(codes.Internal, "the request cannot be read: %v", err)
}
