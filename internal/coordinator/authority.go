package coordinator

import "context"

// authoritative is confirmed, for a call that reads or changes tables or acts on a job.
func (c *coordinator) authoritative(ctx context.Context) (*leader, error) { return c.confirmed(ctx) }
