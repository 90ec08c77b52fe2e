package bench

import (
	"context"
	"fmt"

	"github.com/longshore-db/longshore/api"
)

const (
	uploadName = "bench"
	copyPrefix = "copy/"
)

// A submit starts a job.
type submit func(context.Context) (*api.Job, error)

func (r *run) submitRestore(request *api.RestoreRequest) submit {
	return func(ctx context.Context) (*api.Job, error) {
		reply, err := r.Admin.Restore(ctx, request)
		return reply.GetJob(), err
	}
}

// submitBackup backs up the scenario's tables.
func (r *run) submitBackup(ctx context.Context) (*api.Job, error) {
	return r.Admin.Backup(ctx, &api.BackupRequest{Id: uploadName + "-backup", Url: r.UploadURL(uploadName), Tables: []string{"table-*"}})
}

// restoreUntimed runs a restore with the caps lifted. It moves no replica
// off a node that seems slow, since moving them back would share the timed job's links.
func (r *run) restoreUntimed(request *api.RestoreRequest) error {
	ctx, cancel := context.WithTimeout(r.ctx, timeoutBase)
	defer cancel()
	if err := r.liftCaps(); err != nil {
		return err
	}
	request.Policy = &api.Policy{StayPut: true}
	_, err := r.follow(ctx, r.submitRestore(request), func(*api.Job) {})
	return err
}

// recordUploads records what the nodes' links sent, and how evenly.
func (r *run) recordUploads(before, after counters) {
	var all, most float64
	for i, sent := range after.sent {
		all, most = all+float64(sent-before.sent[i]), max(most, float64(sent-before.sent[i]))
	}
	r.set("sent_copies", all/float64(r.Bytes))
	r.set("sent_skew", most*float64(len(after.sent))/all)
}

// checkBackup restores the backup that was timed under other names, and reads every key of that back.
func (r *run) checkBackup() error {
	r.options.Logf("Restoring the new backup, and reading every key back.")
	if err := r.restoreUntimed(&api.RestoreRequest{Id: "copy", Url: r.UploadURL(uploadName), Prefix: copyPrefix}); err != nil {
		return fmt.Errorf("the new backup: %w", err)
	}
	return r.ReadBack(r.ctx, r.backup, copyPrefix)
}
