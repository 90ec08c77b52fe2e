package rpc

import (
	"errors"
	"io"

	"google.golang.org/grpc"
)

// Receive passes each of a stream's messages to use. It returns nil only at the stream's proper end.
func Receive[Message any](stream grpc.ServerStreamingClient[Message], use func(*Message)) error {
	for {
		message, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		use(message)
	}
}
