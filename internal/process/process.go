// Package process holds what a node and a coordinator both need in order to
// run, and the seams through which the lab injects faults.
package process

import (
	"context"
	"log/slog"
	"net"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/transport/trust"
)

// Config describes one server process. Every field but CacheSize, Health and Abort is required.
type Config struct {
	Name      string // unique in the cluster
	Data      string // the folder for this process's state
	Advertise string // the address at which others reach Listener
	Zone      string
	Listener  net.Listener
	Folder    *trust.Folder
	Dial      func(ctx context.Context, network, address string) (net.Conn, error) // makes every outgoing connection
	FS        vfs.FS                                                               // does all disk I/O
	Log       *slog.Logger
	// CleanStop has the process hand its work over when its context ends. Without it the process
	// stops at once, which tests use for a crash.
	CleanStop bool
	BackupKey *backup.Key // a coordinator's, or nil
	CacheSize int64       // of a node's block cache, in bytes; 0 for the default
	Health    *Health     // nil if nobody probes the process
	// Abort is set by Run, and makes it return an error without waiting for the run to end. The process must then exit.
	Abort func(error)
}
