package backups

import (
	"fmt"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/jobs"
	"github.com/longshore-db/longshore/internal/pb"
)

// key returns the job's key, or nil. Each step first checks that it is the one that the job began with.
func (r *run) key() *backup.Key { return r.KeyFor(r.job.Backup.KeyId == "") }

// checkMayWrite fails for a job that began without a key, and would go on in plain text unasked.
func (rn *Runner) checkMayWrite(job *pb.JobRecord) error {
	mayWrite := jobs.Get(rn, func(v *health.View) bool {
		ended := job.State == pb.JobRecord_SUCCEEDED || job.State == pb.JobRecord_CANCELLED
		return ended || job.Backup.KeyId != "" || job.Backup.Request.Plaintext || !rn.HadKey && !v.NotedBackupKey()
	})
	if mayWrite {
		return nil
	}
	return fmt.Errorf("job %s began without a backup key, and would write plain text though the cluster has had one; end it with `longshore job cancel %[1]s`, "+
		"and back up again to a new URL, or with --plaintext", job.Id)
}

// checkKey fails unless the leader has the key that the job began with.
func (r *run) checkKey() error {
	if err := r.key().Match(r.job.Backup.KeyId); err != nil {
		return fmt.Errorf("coordinator %s cannot go on with the backup: %w", r.Name, err)
	}
	return nil
}
