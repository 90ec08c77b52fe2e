package version

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
)

// A Folder is a process's data folder. Its methods are safe for concurrent use.
type Folder interface {
	// Format returns the highest format that the folder is marked with.
	Format() uint32
	// MarkFormat durably marks the folder, after which programs that lack the format refuse it.
	MarkFormat(format uint32) error
}

// A Gate holds what one process knows of the cluster's version. It is safe for concurrent use.
type Gate struct {
	folder     Folder
	oldCluster bool
	stopped    context.Context
	stop       context.CancelCauseFunc

	mu    sync.Mutex // held to raise inUse
	inUse atomic.Uint32
}

// NewGate returns a gate that allows only the [Oldest] version, until it is told of a later one.
func NewGate(folder Folder) *Gate {
	g := &Gate{folder: folder}
	g.stopped, g.stop = context.WithCancelCause(context.Background())
	g.inUse.Store(Oldest)
	return g
}

// NoteOldCluster says that the folder has followed a cluster, and does not show that to have reached the [Oldest] version.
// Call it before the gate is shared.
func (g *Gate) NoteOldCluster() { g.oldCluster = true }

// OldFolder reports whether the folder is from before the [Oldest] version, and has yet to take part in a migration.
func (g *Gate) OldFolder() bool { return g.oldCluster && g.folder.Format() < Oldest }

// Versions returns the range that the process states in handshakes. It begins at the folder's format.
// A process with an old folder works only with programs that can migrate it.
func (g *Gate) Versions() *api.Versions {
	v := Supported()
	if v.Oldest = max(v.Oldest, g.folder.Format()); g.OldFolder() {
		v.Oldest = Migrating
	}
	return v
}

// InUse returns the version whose commands and formats the process may use. It may lag behind the catalog's.
func (g *Gate) InUse() uint32 { return g.inUse.Load() }

// Require marks the folder with a version, or stops the process if the program lacks that version.
// It marks any but an old folder with at least [Oldest].
func (g *Gate) Require(version uint32) error {
	if version > Newest {
		err := fmt.Errorf("the cluster needs version %d, and this program supports %s: %w", version, Format(Supported()), ErrTooOld)
		g.Stop(err)
		return err
	}
	if !g.OldFolder() {
		version = max(version, Oldest)
	}
	if version > g.folder.Format() {
		if err := g.folder.MarkFormat(version); err != nil {
			return fmt.Errorf("mark the data folder with format %d: %w", version, err)
		}
	}
	return nil
}

// Follow takes on the two versions in the catalog's header. Neither ever falls. If the folder cannot be marked
// with a version that is not in use yet, the process goes on, and the upgrade waits for a later call to succeed.
func (g *Gate) Follow(required, inUse uint32) error {
	if err := g.Require(required); errors.Is(err, ErrTooOld) || g.folder.Format() < max(inUse, Oldest) {
		return err
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.inUse.Store(max(g.inUse.Load(), inUse))
	return nil
}

// Encode returns the log entry for a command. It refuses one that needs a later version than the one in use.
func (g *Gate) Encode(command proto.Message) ([]byte, error) {
	inUse := g.InUse()
	entry, err := proto.Marshal(command)
	if err == nil && !plainlyKnown(entry, command.ProtoReflect().Descriptor(), inUse) {
		if what := findLater(command.ProtoReflect(), inUse); what != "" {
			if findLater(command.ProtoReflect(), g.folder.Format()) == "" {
				// The upgrade is finishing, or this process has restarted and has yet to hear that it finished.
				return nil, api.Errorf(api.Reason_REASON_UNAVAILABLE, "unavailable: this process does not use cluster version %d yet", g.folder.Format())
			}
			return nil, api.Errorf(api.Reason_REASON_REFUSED, "cluster version %d has no %s; run `longshore upgrade finish` first", inUse, what)
		}
	}
	return wrap(entry, inUse), err
}

// Stop asks the process to exit with err, and to leave its data as it is. The first error counts.
func (g *Gate) Stop(err error) { g.stop(err) }

// Stopped is closed by Stop.
func (g *Gate) Stopped() <-chan struct{} { return g.stopped.Done() }

// Err returns the error that was given to Stop, or nil.
func (g *Gate) Err() error { return context.Cause(g.stopped) }
