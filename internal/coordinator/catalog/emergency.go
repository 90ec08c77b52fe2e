package catalog

import (
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/pb"
)

// allowEmergency lets a restore fill disks further from now on. It means nothing to one that has succeeded or was cancelled.
func (c *Catalog) allowEmergency(number uint64) error {
	if job := c.jobs[number]; job.GetRequest() != nil && (job.State == pb.JobRecord_RUNNING || job.State == pb.JobRecord_FAILED) {
		job.Request = proto.CloneOf(job.Request)
		job.Request.Emergency = true
	}
	return nil
}
