package coordinator

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/coordinator/backupjob"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

// cancelTimeout is how long a cancel waits for a root to be written, or for the job's objects to be deleted.
const cancelTimeout = 15 * time.Second

// longestEvery bounds the interval of a standing backup.
const longestEvery = 365 * 24 * time.Hour

// Backup implements api.AdminServer. It changes nothing unless the patterns
// match, and the store can be written and holds no backup.
func (c *coordinator) Backup(ctx context.Context, r *api.BackupRequest) (*api.Job, error) {
	if err := checkBackup(r); err != nil {
		return nil, invalid(err)
	}
	l, err := c.confirmed(ctx)
	if err != nil {
		return nil, err
	}
	job, err := once(ctx, l, r, func() (*pb.JobRecord, error) { return l.submitBackup(ctx, r) })
	if err != nil {
		return nil, err
	}
	defer l.lock()()
	l.startBackups()
	described := l.describe(job)
	described.Repeated = described.Ended() && job.Backup.Request.Token != r.Token
	return described, nil
}

func checkBackup(r *api.BackupRequest) (err error) {
	if r.Url, err = normalizeURL(r.Url); err != nil {
		return err
	}
	if _, err := backup.CompileGlobs(slices.Concat(r.Tables, r.Exclude)); err != nil {
		return err
	}
	if r.RateLimit < 0 {
		return errors.New("a rate cannot be negative")
	}
	if r.Full && !r.Repository {
		return errors.New("only a backup to a repository can be anything but full")
	}
	if r.EveryMs != 0 && (!r.Repository || r.EveryMs < time.Second.Milliseconds() || r.EveryMs > longestEvery.Milliseconds()) {
		return errors.New("a standing backup needs a repository, and an interval from 1s to 8760h")
	}
	r.Token = tokenOrNew(r.Token)
	r.Tables = slices.Compact(slices.Sorted(slices.Values(r.Tables)))
	r.Exclude = slices.Compact(slices.Sorted(slices.Values(r.Exclude)))
	return checkJobID(r.Id)
}

func (l *leader) submitBackup(ctx context.Context, r *api.BackupRequest) (*pb.JobRecord, error) {
	if job, err := l.findBackup(r); err != nil {
		return nil, err
	} else if job != nil {
		return job, cmp.Or(l.checkMayWrite(job), l.checkKept(ctx, job, r), l.checkStillOwner(ctx, job, r))
	}
	if err := l.checkKeysAgree(ctx, r); err != nil {
		return nil, err
	}
	key := l.backupKey(r.Plaintext)
	job := &pb.JobRecord{
		Id: r.Id, RateLimit: r.RateLimit, SubmittedMs: time.Now().UnixMilli(),
		Backup: &pb.BackupRecord{Request: r, Folder: backup.NewID(), FolderMade: !r.Repository, KeyId: key.ID()},
	}
	if r.EveryMs > 0 {
		job.Backup.Standing = &pb.Standing{}
	}
	plan, err := backupjob.NewPlan(l.layout(), job.Backup)
	if errors.Is(err, backupjob.ErrNothing) {
		return nil, l.denialUnlessDisputed(err)
	} else if backupjob.Refused(err) {
		return nil, err
	} else if err == nil {
		job.Tables, job.Shards = plan.Tables, plan.Shards
	}
	err = l.withDestination(ctx, r, func(store objstore.RetryingStore) error {
		if err := tryStore(ctx, store, job.Backup, key); err != nil {
			return err
		}
		return l.noteOwner(ctx, store, job.Backup, key)
	})
	if err != nil {
		return nil, err
	}

	l.planning.Lock()
	defer l.planning.Unlock()
	if job, err := l.findBackup(r); job != nil || err != nil {
		return job, err
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if err := l.proposeOnce(r, &pb.Command{Kind: &pb.Command_OpenBackup{OpenBackup: job}}); err != nil {
		return nil, err
	}
	return l.findBackup(r)
}

// checkKept refuses to answer a new request with an earlier job's success, unless its backup is still there.
// A request to a repository always asks for a new point, or for a new full one.
func (l *leader) checkKept(ctx context.Context, job *pb.JobRecord, r *api.BackupRequest) error {
	unlock := l.rlock()
	earlier, want, point := job.State == pb.JobRecord_SUCCEEDED && job.Backup.Request.Token != r.Token, job.Digest, job.Point
	fullIsSpent := r.Full && r.EveryMs > 0 && job.State == pb.JobRecord_RUNNING && catalog.HasPoints(job.Backup) && job.Backup.Request.Token != r.Token
	unlock()
	if fullIsSpent {
		return fmt.Errorf("job %s is already running, and has stored its full point; to store another, leave out --every and --id", job.Id)
	}
	if !earlier {
		return nil
	}
	if r.Repository {
		return fmt.Errorf("job %s has ended, and its point %s lacks later writes; to add a point, choose another --id or leave it out", job.Id, point)
	}
	digest, err := l.rootDigest(ctx, r.Url, point)
	if errors.Is(err, fs.ErrNotExist) || err == nil && !bytes.Equal(digest, want) {
		return fmt.Errorf("job %s succeeded, but its backup is no longer at this URL; choose another --id to back up again", job.Id)
	}
	return err
}

// tryStore does once all that the job will need to do in the store, and makes its folder.
func tryStore(ctx context.Context, store objstore.RetryingStore, b *pb.BackupRecord, key *backup.Key) error {
	if err := checkDestination(ctx, store, b, key); err != nil {
		return err
	}
	folder := backupjob.DataFolder(b)
	if err := store.List(ctx, folder, func(objstore.Entry) {}); err != nil {
		return err
	}
	refused := backup.CheckConditional(ctx, store, folder+"/probe")
	err := store.Sweep(context.WithoutCancel(ctx), folder, func(string) bool { return false })
	if refused != nil {
		return refused
	}
	if err != nil && !errors.Is(err, objstore.ErrDenied) { // a store that forbids deleting can still take a backup
		return err
	}
	if b.Request.Repository {
		return repository.Create(ctx, store, key)
	}
	return store.MakeFolder(ctx, backupjob.MountProof(b))
}

// findBackup returns the job with the request's token or id or, if it has no
// id, a running backup of the same tables to the same place. It fails if there
// is none and no other may start.
func (l *leader) findBackup(r *api.BackupRequest) (*pb.JobRecord, error) {
	defer l.rlock()()
	same := func(job *pb.JobRecord) bool {
		o := job.Backup.GetRequest()
		return o.GetUrl() == r.Url && catalog.Selects(job, "", r.Tables, r.Exclude) && o.AllowPartial == r.AllowPartial &&
			o.Repository == r.Repository && o.Full == r.Full && o.Plaintext == r.Plaintext && o.EveryMs == r.EveryMs && (o.TakeOver || !r.TakeOver)
	}
	if job := l.view.JobNamed(r.Id); job != nil {
		if !same(job) {
			return nil, fmt.Errorf("job %s exists and does something else; choose another --id", r.Id)
		}
		return job, nil
	}
	for _, job := range l.view.Jobs() {
		if job.Backup.GetRequest().GetToken() == r.Token {
			return job, nil
		}
	}
	for _, job := range l.view.RunningBackups() {
		// A repository's URL is the same for every backup, and a point must hold all writes from before its command.
		if r.Id == "" && same(job) && (!r.Repository || r.EveryMs > 0 || job.Backup.Phase == pb.BackupRecord_IDLE) {
			return job, nil
		}
	}
	return nil, cmp.Or(l.view.AdmitBackup(r), l.admitRespelled(r, nil))
}

func (l *leader) layout() *catalog.Catalog {
	defer l.lock()()
	return l.view.Layout()
}

// describeBackup returns a backup's status. The caller holds the lock.
func (l *leader) describeBackup(job *pb.JobRecord) *api.Job {
	var notes backupjob.Notes
	if run := l.backups[job.Number]; run != nil {
		notes = run.notes
	}
	return backupjob.Progress(job, notes, time.Now())
}

func (l *leader) controlBackup(ctx context.Context, job *pb.JobRecord, r *api.ControlJobRequest) (*api.Job, error) {
	if r.Action == api.ControlJobRequest_ACTION_FIRST {
		return nil, refusal(fmt.Errorf("job %s is a backup, which finishes all its tables at once", r.Id))
	}
	if r.Action == api.ControlJobRequest_ACTION_RESUME {
		if err := l.checkMayWrite(job); err != nil {
			return nil, refusal(err)
		}
		if err := l.prepareResume(ctx, job); err != nil {
			return nil, err
		}
	}
	cancelling := r.Action == api.ControlJobRequest_ACTION_CANCEL
	waiting, stop := context.WithTimeout(ctx, cancelTimeout)
	defer stop()
	// A job that is cancelled while it writes its root must leave its objects, so let it finish if it can.
	settled := func() bool { return !cancelling || job.Backup.Phase != pb.BackupRecord_COMMITTING }
	if err := l.await(waiting, settled); err != nil && (waiting.Err() == nil || ctx.Err() != nil) {
		return nil, err
	}
	if err := l.changeOnce(r, func() ([]*pb.Command, error) { return plainControl(job, r) }); err != nil {
		return nil, err
	}
	unlock := l.lock()
	l.startBackups()
	unlock()
	swept := func() bool { return !cancelling || !catalog.NeedsCleanup(job) }
	if err := l.await(waiting, swept); err != nil && waiting.Err() == nil {
		return nil, err
	}
	defer l.rlock()()
	return l.describe(job), nil
}
