package coordinator

import (
	"cmp"
	"context"
	"iter"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/jobs"
	"github.com/longshore-db/longshore/internal/coordinator/jobs/backups"
	"github.com/longshore-db/longshore/internal/coordinator/jobs/restores"
	"github.com/longshore-db/longshore/internal/pb"
)

// jobLeader is a leader as its jobs see it. [jobs.Leader] documents the methods.
type jobLeader struct{ l *leader }

// prepareJobs makes the runners of the leader's jobs. They do nothing until they inherit jobs or are given some.
func (l *leader) prepareJobs() {
	l.planning = make(chan struct{}, 1)
	l.host = jobs.Host{
		Leader: jobLeader{l}, Config: l.Config, Versions: l.versions, HadKey: l.hadKey, Lock: l.ownLock(),
		MemberCredentials: l.memberCredentials, CoordinatorVersions: l.coordinatorVersions,
	}
	l.backups = backups.NewRunner(l.host)
	l.restores = restores.NewRunner(l.host, l.backups)
}

func (j jobLeader) Context() context.Context { return j.l.ctx }

func (j jobLeader) Supervise(job uint64, task func()) { j.l.supervise(job, task) }

func (j jobLeader) Go(job uint64, task func()) { j.l.tasks.Go(func() { j.l.supervise(job, task) }) }

func (j jobLeader) Confirm(ctx context.Context) error {
	if now, err := j.l.confirmed(ctx); now != j.l {
		return cmp.Or(err, j.l.notLeader())
	}
	return nil
}

func (j jobLeader) Read(look func(*health.View)) {
	defer j.l.rlock()()
	look(j.l.view)
}

func (j jobLeader) ReadInPieces(look func(v *health.View, pause func() error) error) error {
	defer j.l.rlock()()
	return look(j.l.view, j.l.ryield)
}

func (j jobLeader) Update(change func(*health.View)) {
	defer j.l.lock()()
	change(j.l.view)
}

func (j jobLeader) Await(ctx context.Context, done func(*health.View) bool) error {
	return j.l.await(ctx, func() bool { return done(j.l.view) })
}

func (j jobLeader) Propose(commands ...*pb.Command) error { return j.l.propose(commands...) }

func (j jobLeader) ProposeOnce(r api.Command, commands ...*pb.Command) error {
	return j.l.proposeOnce(r, commands...)
}

func (j jobLeader) ProposeInOrder(entries iter.Seq[[]*pb.Command]) error {
	return j.l.proposeInOrder(entries)
}

func (j jobLeader) ProposeEach(commands []*pb.Command) []error { return j.l.proposeEach(commands) }

func (j jobLeader) Plan(place func() error) error {
	j.l.planning <- struct{}{}
	defer func() { <-j.l.planning }()
	return place()
}

func (j jobLeader) KeepNames(use func() error) error {
	j.l.naming.Lock()
	defer j.l.naming.Unlock()
	return use()
}

func (j jobLeader) HoldOpenings(ctx context.Context, use func()) {
	defer j.l.holdOpenings(ctx)()
	use()
}

func (j jobLeader) Reach(ctx context.Context, node string) (context.Context, grpc.ClientConnInterface, context.CancelFunc) {
	address := jobs.Get(j, func(v *health.View) string { return v.Node(node).GetAddress() })
	ctx, cancel := j.l.pool.Watch(ctx, address)
	return ctx, j.l.pool.Conn(address), cancel
}

func (j jobLeader) Probe(ctx context.Context, order *pb.Probe, chosen func(node string) bool) ([]*pb.ProbeResult, error) {
	return j.l.runSurvey(ctx, newSurvey(proto.CloneOf(order), chosen))
}

func (j jobLeader) CheckAccess(ctx context.Context, order *pb.Probe, majority bool) error {
	return j.l.checkAccess(ctx, order, majority)
}

func (j jobLeader) CheckKeysAgree(ctx context.Context) error { return j.l.checkKeysAgree(ctx) }

func (j jobLeader) Locks(ctx context.Context) []*pb.CoordinatorLock { return j.l.locks(ctx) }

func (j jobLeader) StorePaths(url string) jobs.StorePaths {
	return j.PathsToBackup([]string{url}, nil, "")
}

func (j jobLeader) PathsToBackup(urls []string, digest []byte, point string) jobs.StorePaths {
	return pathsTo{j.l, urls, backupRoot{digest, point}}
}

// pathsTo is the leader's storePaths for one backup.
type pathsTo struct {
	l    *leader
	urls []string
	root backupRoot
}

func (p pathsTo) Try() {
	for _, url := range p.urls {
		p.l.tryStorePaths(url, p.root)
	}
}

func (p pathsTo) Suspect(node string, uploadBytes int64) {
	for _, url := range p.urls {
		p.l.storePaths.add(node, &pb.SuspectedStore{Url: url, Digest: p.root.digest, Point: p.root.point, UploadBytes: uploadBytes}, time.Now())
	}
}

func (p pathsTo) Broken() []string { return p.l.storePaths.brokenTo(p.urls) }

func (p pathsTo) RequireOfLeaders() (release func()) { return p.l.storePaths.requireOfLeaders(p.urls) }
