package rpc

import (
	"context"
	"encoding/binary"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/longshore-db/longshore/api"
)

// messageStream is how gRPC's own server reads a call's messages. Its usual way of receiving tells
// a message's length only once all of it is in memory.
type messageStream interface {
	ReadMessageHeader(header []byte) error
	Read(n int) (mem.BufferSlice, error)
}

// receiveRequest reads the encoded request of the unary call that ctx belongs to. It gives admit the length
// first, and returns ErrBusy, with the rest unread, if that refuses.
func receiveRequest(ctx context.Context, admit func(size int64) bool) ([]byte, error) {
	stream := grpc.ServerTransportStreamFromContext(ctx).(messageStream)
	var header [5]byte // a flag for compression, and the length
	if err := stream.ReadMessageHeader(header[:]); err != nil {
		return nil, notReceived(err)
	}
	size := int64(binary.BigEndian.Uint32(header[1:]))
	switch {
	case header[0] != 0:
		return nil, status.Error(codes.Unimplemented, "compressed requests are not accepted")
	case size > MaxMessage:
		return nil, status.Errorf(codes.ResourceExhausted, "the request has %d bytes, and may have %d", size, MaxMessage)
	case !admit(size):
		return nil, ErrBusy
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

// maxFields is above what any valid request has, counting each element of a list.
const maxFields = api.MaxItems + 100

// checkFieldCount refuses a request with so many small elements that decoding would take many times its size.
func checkFieldCount(request []byte) error {
	for fields := 0; len(request) > 0; fields++ {
		_, _, size := protowire.ConsumeField(request)
		if size < 0 {
			break // decoding reports it
		}
		if request = request[size:]; fields == maxFields {
			return api.Errorf(api.Reason_REASON_INVALID, "the request has over %d keys", api.MaxItems)
		}
	}
	return nil
}

// notReceived turns an error, if there is one, into a gRPC status.
func notReceived(err error) error {
	if _, ok := status.FromError(err); ok {
		return err
	}
	return status.Errorf(codes.Internal, "the request cannot be read: %v", err)
}
