package rpc

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"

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

// receiveLength reads the length of the next request of the call that ctx belongs to.
func receiveLength(ctx context.Context) (int64, error) {
	stream := grpc.ServerTransportStreamFromContext(ctx).(messageStream)
	var header [5]byte // a flag for compression, and the length
	if err := stream.ReadMessageHeader(header[:]); err != nil {
		return 0, err
	}
	size := int64(binary.BigEndian.Uint32(header[1:]))
	switch {
	case header[0] != 0:
		return 0, status.Error(codes.Unimplemented, "compressed requests are not accepted")
	case size > MaxMessage:
		return 0, status.Errorf(codes.ResourceExhausted, "the request has %d bytes, and may have %d", size, MaxMessage)
	}
	return size, nil
}

// receiveUnlessEvicted is receiveRequest, but fails with ErrBusy if the budget takes the request's room back. The call must then end.
func receiveUnlessEvicted(ctx context.Context, b *budget, size int64) ([]byte, error) {
	if size <= allowance {
		return receiveRequest(ctx, size)
	}
	evicted := make(chan struct{})
	m := message{size: beyondAllowance(size), traffic: callerOf(ctx).traffic, evict: sync.OnceFunc(func() { close(evicted) })}
	defer b.arriving.track(m)()
	defer b.moving.track(m)()

	var request []byte
	received := make(chan error, 1)
	go func() { // only the end of the call interrupts a read
		var err error
		request, err = receiveRequest(ctx, size)
		received <- err
	}()
	select {
	case err := <-received:
		return request, err
	case <-evicted:
		return nil, ErrBusy
	}
}

// receiveRequest follows receiveLength, and returns the encoded request.
func receiveRequest(ctx context.Context, size int64) ([]byte, error) {
	stream := grpc.ServerTransportStreamFromContext(ctx).(messageStream)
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
