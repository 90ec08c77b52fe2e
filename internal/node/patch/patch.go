// Package patch is a node's part in a patch: the writes that take hidden tables to a later recovery point. The catalog's
// patches.go has the steps, and why a write may be repeated at any time.
//
// A patch is staged as files, each on two nodes, so that it can be finished without the store. A file belongs to no shard.
// Its node applies it as a client would, by sending each shard's leader the writes for that shard.
package patch

import (
	"context"
	"log/slog"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/node/compare"
	"github.com/longshore-db/longshore/internal/node/shard"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/transport/rpc"
)

// Config is what a Server needs of its node.
type Config struct {
	// Dir is a folder on FS for the files. It need not exist.
	FS  vfs.FS
	Dir string
	// CheckRoom fails unless the disk has room for so many more bytes.
	CheckRoom func(size int64) error
	// Commit writes a batch to the shard that has its keys, if the node leads that, and reads it back. Its errors are fit for a client.
	Commit  func(context.Context, shard.Batch) error
	Sources *compare.Server
	Pool    *rpc.Pool
	Log     *slog.Logger
}

// Server implements pb.PatchesServer.
type Server struct {
	pb.UnimplementedPatchesServer
	config Config
	sweep  parallel.Signal
	// writeTo is [Server.write], except in tests.
	writeTo func(ctx context.Context, address string, sent []pending) (failed []pending, why string)
	stride  stride

	mu       sync.Mutex
	revision uint64   // of the latest orders
	open     []uint64 // the patches that those list
	awaited  uint64   // the latest patch that has had a file
	// suspended has the batches that are written, of the files whose last call has failed.
	suspended map[application]map[int]bool
}

// New returns a server, which deletes no file until Run is called.
func New(config Config) *Server {
	s := &Server{config: config, sweep: parallel.NewSignal(), suspended: map[application]map[int]bool{}}
	s.writeTo = s.write
	return s
}
