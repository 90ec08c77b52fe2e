package replication

import (
	"context"
	"io"
	"iter"

	"github.com/cockroachdb/pebble/v2"
)

// A Machine is one replica's state machine. Apply, Capture, Staged.Install and
// Effect.Done are called one at a time. They may call Status, Want and Break on
// their own Group, but not Propose, Read or Destroy.
type Machine interface {
	// Apply carries out a committed command, which it may keep but not change.
	// It must be deterministic. The result goes to the proposer, so a refusal is
	// a result. An error means this replica cannot go on, and breaks it, except
	// that version.ErrTooOld only stops it. The effect is usually nil.
	Apply(index uint64, command []byte) (result any, effect *Effect, err error)

	// Capture cheaply pins the data as it is now, to fill another replica.
	Capture() (Image, error)

	// Stage reads what an Image wrote, without touching live data; state is the
	// group's State in that image. It may run beside Apply, but not beside another
	// Stage. An error refuses the snapshot for now, and the leader tries again.
	Stage(ctx context.Context, state []byte, body io.Reader) (Staged, error)
}

// A Checkpointer is a Machine that makes itself durable, rarely, instead of
// relying on Config.SyncData. It is never given a command twice, and returns no
// Effects.
type Checkpointer interface {
	Machine

	// Durable returns the index, given to Apply or Install, of the newest durable
	// checkpoint, or 0. At Reopen the machine must hold exactly that checkpoint.
	// The log is kept from there on.
	Durable() uint64
}

// A KeyedMachine is a Machine whose data can be read by key, with Group.ReadRange.
type KeyedMachine interface {
	Machine

	// KeysOf returns the keys that a command may change, and whether it can change only those. It may be called at any time, from any goroutine.
	KeysOf(command []byte) (keys [][]byte, only bool)
}

// An Image is a machine's data at one index.
type Image interface {
	// Send writes the data. It runs beside Apply, at most once.
	Send(ctx context.Context, w io.Writer) error
	// Close is always called, once.
	Close()
}

// A TrackedImage is an Image that wants to know how its delivery ended.
type TrackedImage interface {
	Image
	// Delivered is called before Close, with nil if node has taken the image, and also for each connection that breaks. It is not called if the
	// leader gave the try up, node was away or only busy with other snapshots, or it refused an optional Offer.
	Delivered(node string, err error)
}

// Staged is a received snapshot. Exactly one of its methods is called, once.
type Staged interface {
	// Install replaces the machine's data and State with the snapshot's, which is
	// at the given index. Config.SyncData follows; a Checkpointer must be durable
	// on return. An error stops the replica with ErrInstall. After
	// that, or a crash here, it is Empty.
	Install(index uint64) error
	// Discard drops the snapshot.
	Discard()
}

// A DurableStaged is a Staged whose data is durable by itself, and stays so until Discard. An install that fails or is cut
// short costs no copy: the replica keeps the receipt, the owner keeps both the old data and the new, and Group.Resume tries again.
// A later snapshot, Revive, Destroy or becoming dataless takes the receipt away, and the owner then discards the data.
type DurableStaged interface {
	Staged
	// Receipt tells the owner where the data is. It is not empty.
	Receipt() []byte
	// Keep is a Keep for the log that the snapshot replaces, in the write that stores the receipt. Install follows.
	// It is not called for a replica that holds only the log, and keeps that.
	Keep(b *pebble.Batch, commands iter.Seq[[]byte]) error
	// Finish removes the owner's record of the old data, in the write that follows a successful Install. Discard comes next.
	Finish(b *pebble.Batch) error
}

// An Effect is a barrier after a command: Config.SyncData runs, and then all of
// the effect and the command's index are stored in one synced write, before the
// proposer is answered or another command applied.
type Effect struct {
	// State replaces the group's State: a small value, such as a span and its
	// fences, that is listed by Host.Stored and travels with snapshots.
	State []byte
	// Lazy says that the effect is only a new State, and no barrier. It is stored with a later applied index, at no cost in syncs.
	Lazy bool
	// Spawn, if set, starts a new group with this group's members and their ids.
	Spawn *Spawn
	// Absorb, if not 0, names a group whose replicas on this host are destroyed.
	Absorb uint64
	// Done, if set, is called once the effect is durable, with the spawned replica
	// or nil.
	Done func(child *Group)
}

// Spawn describes the new group of a split. It starts at Gen 0 and needs a Want
// like any other. It takes the place of an empty joiner with the same ids, which
// stops.
type Spawn struct {
	Group   uint64
	State   []byte
	Machine Machine
}
