package jobs

import (
	"context"
	"fmt"
	"log/slog"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/process"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/transport/access"
	"github.com/longshore-db/longshore/internal/version"
)

// A Host is all that a job has to work with: the leader, and the settings of its process.
type Host struct {
	Leader
	process.Config
	Versions *version.Gate
	// HadKey says that this run of the process, or an earlier one on its disk, has had a backup key.
	HadKey bool
	// MemberCredentials returns those of some names that the cluster's processes use, and those that one which does not answer may use.
	MemberCredentials func(context.Context, access.Revoked) (used, doubtful []string)
	// CoordinatorVersions asks each live coordinator for the newest cluster version that it supports.
	CoordinatorVersions func(context.Context) []uint32
	// Lock is this coordinator's.
	Lock *pb.CoordinatorLock
}

// Informed waits until a new leader has heard from the nodes that are live.
func (h Host) Informed(ctx context.Context) error { return h.Await(ctx, (*health.View).Informed) }

// Detach calls task on a goroutine for which nobody waits. A panic ends only the task.
func (h Host) Detach(task func()) {
	parallel.Go(task, func(p *parallel.Panic) { LogPanic(h.Log, p) })
}

// LogPanic logs a panic that the process survives.
func LogPanic(log *slog.Logger, p *parallel.Panic) {
	log.Error("recovered from a panic, which is a bug in Longshore", "panic", fmt.Sprint(p.Value), "stack", string(p.Stack))
}

// Layout returns the tables and shards as they are now, for work that is too long for [Catalog.Read].
func (h Host) Layout() (layout *catalog.Catalog) {
	h.Update(func(v *health.View) { layout = v.Layout() })
	return layout
}

// Snapshot is Layout, with a copy of a job's record from the same moment.
func (h Host) Snapshot(job *pb.JobRecord) (layout *catalog.Catalog, copied *pb.JobRecord) {
	h.Update(func(v *health.View) { layout, copied = v.Layout(), proto.CloneOf(job) })
	return layout, copied
}

// Answer returns the catalog's answer to the operator's command with this token, or nil.
func (h Host) Answer(token uint64) *pb.Answer {
	return Get(h, func(v *health.View) *pb.Answer { return v.Recall(token) })
}

// ChangeOnce commits the commands that decide returns, unless an earlier try of r has been applied.
func (h Host) ChangeOnce(r api.Command, decide func() ([]*pb.Command, error)) error {
	if answer := h.Answer(r.GetToken()); answer != nil && answer.Refusal == nil {
		return nil
	}
	commands, err := decide()
	if err != nil {
		return err
	}
	return h.ProposeOnce(r, commands...)
}

// KeyFor returns the backup key for a request that does or does not ask for plain text. It may be nil.
func (h Host) KeyFor(plaintext bool) *backup.Key {
	if plaintext {
		return nil
	}
	return h.BackupKey
}

// CheckHasKey fails if the leader has no backup key, though the cluster has had one.
func (h Host) CheckHasKey() error {
	if h.BackupKey != nil || !h.HadKey && !Get(h, (*health.View).HadBackupKey) {
		return nil
	}
	return fmt.Errorf("%w: the cluster has had one, and %s has none; start all coordinators with the same --backup-key, or pass --plaintext", backup.ErrKey, h.Name)
}

// Spools returns the folder for jobs' temporary files. Each leadership begins by deleting it.
func (h Host) Spools() string { return h.FS.PathJoin(h.Data, "spool") }

// WithStore is [UseStore] with the usual options.
func (h Host) WithStore(ctx context.Context, url string, use func(objstore.RetryingStore) error) error {
	return UseStore(ctx, url, objstore.Options{Dial: h.Dial}, use)
}

// UseStore opens a store for as long as use runs.
func UseStore(ctx context.Context, url string, options objstore.Options, use func(objstore.RetryingStore) error) error {
	store, err := objstore.Open(ctx, url, options)
	if err != nil {
		return err
	}
	defer store.Close()
	return use(objstore.Retrying(store))
}
