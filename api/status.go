package api

import "slices"

// The states of a [Job].
const (
	JobRunning   = "running"
	JobPaused    = "paused"
	JobSucceeded = "succeeded"
	JobFailed    = "failed"
	JobCancelled = "cancelled"
)

// Ended reports whether the job has succeeded, failed or been cancelled.
func (j *Job) Ended() bool {
	state := j.GetState()
	return state == JobSucceeded || state == JobFailed || state == JobCancelled
}

// The roles of a [Node], and the states that callers act on.
const (
	RoleNode        = "node"
	RoleCoordinator = "coordinator"

	NodeActive = "active"
	NodeGone   = "gone"
	// NodeRefused is a process that asks to join and has never been admitted.
	NodeRefused = "refused"
)

// The states of a [Table].
const (
	TableRestoring   = "restoring"
	TableReady       = "ready"
	TableFailed      = "failed"
	TableUnavailable = "unavailable"
)

// Founded reports whether the listed processes have a catalog. Until a cluster is founded, none of them keeps one.
func (r *ListNodesResponse) Founded() bool {
	return slices.ContainsFunc(r.GetNodes(), (*Node).GetKeepsCatalog)
}
