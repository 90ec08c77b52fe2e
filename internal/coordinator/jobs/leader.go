// Package jobs is what a job may ask of the leading coordinator. The packages below it each run one kind of job,
// and reach the catalog and the nodes only through [Leader].
//
// A job never takes the leader's lock. It passes a function, which is called with the lock held. That function must
// be quick, do no I/O and call no method of Leader but Context and Go. A function of these packages that takes a *health.View is
// called only in that way. The catalog changes its job records in place, so they too are read only there.
//
// What a kind of job keeps in memory has its own mutex. That may be taken inside such a function, and is never held around one.
package jobs

import (
	"context"
	"iter"

	"google.golang.org/grpc"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
)

// NoJob is the number for a task that belongs to no one job.
const NoJob = 0

// A Leader is one period of leadership. It is safe for concurrent use.
type Leader interface {
	// Context ends with the leadership. After that, the view no longer follows the catalog, and every proposal fails.
	Context() context.Context
	// Supervise calls a task of the job with the given number. A panic pauses that job, and after a rest the task is called
	// again, so it must not rely on what its last call has left in memory.
	Supervise(job uint64, task func())
	// Go is Supervise on a new goroutine, for a task that returns once Context has ended. The next leadership waits for it.
	Go(job uint64, task func())
	// Confirm fails unless this is still the cluster's leader, so that the view was current at some time during the call.
	Confirm(ctx context.Context) error

	Catalog
	Nodes
}

// Catalog reads and changes the catalog.
type Catalog interface {
	// Read calls look, which must change nothing.
	Read(look func(*health.View))
	// ReadInPieces is Read for long work, which calls pause now and then. The view may change during a pause, and must not be used after one has failed.
	ReadInPieces(look func(v *health.View, pause func() error) error) error
	// Update calls change, which may note things in the view. Nothing that it does is stored.
	Update(change func(*health.View))
	// Await returns once done does. It asks after each change to the catalog, and a few times a second.
	Await(ctx context.Context, done func(*health.View) bool) error

	// Propose commits commands as one log entry, and fails if any was refused.
	Propose(commands ...*pb.Command) error
	// ProposeOnce is Propose for a try of an operator's command. It fails if another try has been applied or refused, or may have been.
	ProposeOnce(r api.Command, commands ...*pb.Command) error
	// ProposeInOrder commits log entries in order, and fails if any command was refused. A few later entries may then have been tried.
	ProposeInOrder(entries iter.Seq[[]*pb.Command]) error
	// ProposeEach commits any number of independent commands, and returns why each was refused, or nil.
	ProposeEach(commands []*pb.Command) []error

	// Plan calls place while nothing else places shards or changes where they may go. Callers take turns in order of arrival.
	Plan(place func() error) error
	// KeepNames calls use while no table is being created, renamed or dropped. It may be called inside Plan, but not around it.
	KeepNames(use func() error) error
	// HoldOpenings calls use while no restored table opens, or at least for the first seconds of that.
	HoldOpenings(ctx context.Context, use func())
}

// Nodes asks things of the cluster's other processes.
type Nodes interface {
	// Reach returns a connection to a node, and a context that ends if the node falls silent.
	Reach(ctx context.Context, node string) (context.Context, grpc.ClientConnInterface, context.CancelFunc)
	// Probe fails, naming the nodes, unless every chosen one that is live at the end has carried out the order.
	Probe(ctx context.Context, order *pb.Probe, chosen func(node string) bool) ([]*pb.ProbeResult, error)
	// CheckAccess fails unless all live nodes, or just a majority, can read the backup that the order names.
	CheckAccess(ctx context.Context, order *pb.Probe, majority bool) error
	// CheckKeysAgree fails if another coordinator is known to have another backup key.
	CheckKeysAgree(ctx context.Context) error
	// Locks returns the lock of this coordinator, and those of the others that follow it and answer at once.
	Locks(ctx context.Context) []*pb.CoordinatorLock
	// StorePaths returns the tests of the nodes' paths to the store of a backup that is being written.
	StorePaths(url string) StorePaths
	// PathsToBackup is StorePaths for a backup that is being read, at any of its URLs. point is empty outside a repository.
	PathsToBackup(urls []string, digest []byte, point string) StorePaths
}

// StorePaths finds out which nodes cannot use one store. No method waits.
type StorePaths interface {
	// Try has every node try the store.
	Try()
	// Suspect has a node's path tested until it works, also with an upload of the given size unless that is zero.
	Suspect(node string, uploadBytes int64)
	// Broken returns the nodes that failed their last test.
	Broken() []string
	// RequireOfLeaders keeps those nodes from leading shards, until a while after release is called.
	RequireOfLeaders() (release func())
}

// Get returns what look finds in the view, as in [Catalog.Read].
func Get[T any](c Catalog, look func(*health.View) T) (found T) {
	c.Read(func(v *health.View) { found = look(v) })
	return found
}

// Try is Get for a look that can fail.
func Try[T any](c Catalog, look func(*health.View) (T, error)) (found T, err error) {
	c.Read(func(v *health.View) { found, err = look(v) })
	return found, err
}
