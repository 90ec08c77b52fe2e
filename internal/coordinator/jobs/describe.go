package jobs

import (
	"cmp"
	"encoding/hex"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

// Complete adds to a job's status what all kinds of job take from their record alike, and makes it fit to send.
func Complete(status *api.Job, job *pb.JobRecord) *api.Job {
	status.Digest, status.EndedUnixMs = cmp.Or(status.Digest, hex.EncodeToString(job.Digest)), job.EndedMs
	status.Prefer, status.Url = job.Prefer, objstore.Typed(status.Url)
	if job.Point != "" && (job.Backup == nil || job.State == pb.JobRecord_SUCCEEDED) {
		status.Point, status.AsOfUnixMs = job.Point, repository.TimeOf(job.Point).UnixMilli()
	}
	status.Reason, status.Bottleneck = pb.Sendable(status.Reason), pb.Sendable(status.Bottleneck)
	return status
}
