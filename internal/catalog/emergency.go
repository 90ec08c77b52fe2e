package catalog

import "google.golang.org/protobuf/proto"

// allowEmergency lets a restore fill disks further from now on. It means nothing to one that has succeeded or was cancelled.
func (c *Catalog) allowEmergency(number uint64) error {
	if job := c.unfinished[number]; job.GetRequest() != nil {
		job.Request = proto.CloneOf(job.Request)
		job.Request.Emergency = true
	}
	return nil
}
