package replication

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/longshore-db/longshore/internal/rpc"
)

// Config is what a Host needs from its owner.
type Config struct {
	// Name is this process's name, as it appears in Member.Node.
	Name string
	// DB holds the logs, under keys that start with 'r'. It needs its WAL.
	DB     *pebble.DB
	Server *rpc.Server
	Pool   *rpc.Pool
	// Resolve returns a node's address, or "" if it is not known yet. It is asked
	// again whenever a connection fails.
	Resolve func(node string) string
	// SyncData makes durable all that machines have applied or installed. It may
	// be nil if they are all Checkpointers.
	SyncData func() error
	// OnChange, if set, is called when a replica's Status has changed. It must not
	// block.
	OnChange func(*Group)
	Log      *slog.Logger
	// Beat is the time between beats, of which every other delay is a multiple.
	// Zero means 500 ms.
	Beat time.Duration
}

var errUnbuilt = errors.New("replication is not built yet")

// A Host runs the replicas of one process.
type Host struct{}

// Open reads the stored replicas and registers with the server.
func Open(Config) (*Host, error) { return nil, errUnbuilt }

// Incarnation is a random number that names this run of the host.
func (h *Host) Incarnation() uint64 { return 0 }

// Stored lists the replicas that Open found.
func (h *Host) Stored() []Stored { return nil }

// Reopen starts a stored replica.
func (h *Host) Reopen(group, replica uint64, m Machine) (*Group, error) { return nil, errUnbuilt }

// Found starts a first member of a group.
func (h *Host) Found(Founding) (*Group, error) { return nil, errUnbuilt }

// Join starts an empty replica.
func (h *Host) Join(group, replica uint64, m Machine) (*Group, error) { return nil, errUnbuilt }

// Close stops every replica. No machine is called after it returns.
func (h *Host) Close() {}

// ForceSoleMember makes the replica of a group in a stopped host's DB the only
// member, at a Gen above any the group has had.
func ForceSoleMember(db *pebble.DB, group, gen uint64) (Member, error) { return Member{}, errUnbuilt }

// A Group is this host's replica of a group.
type Group struct{}

// ID returns the group's id.
func (g *Group) ID() uint64 { return 0 }

// Replica returns this replica's id.
func (g *Group) Replica() uint64 { return 0 }

// Propose replicates a command and returns the machine's result.
func (g *Group) Propose(ctx context.Context, command []byte) (any, error) { return nil, errUnbuilt }

// Read returns once the machine may be read linearizably.
func (g *Group) Read(ctx context.Context) error { return errUnbuilt }

// Status returns the replica's view, without blocking.
func (g *Group) Status() Status { return Status{} }

// Want gives the replica the owner's order, without blocking.
func (g *Group) Want(Want) {}

// Break marks the replica Broken for good, without blocking.
func (g *Group) Break(cause error) {}

// Destroy stops the replica and durably removes its log and State. The machine is
// not called after it returns.
func (g *Group) Destroy() error { return errUnbuilt }
