package backups

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/coordinator/backupjob"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/jobs"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

// cancelTimeout is how long a cancel waits for a root to be written, or for the job's objects to be deleted.
const cancelTimeout = 15 * time.Second

// longestEvery bounds the interval of a standing backup.
const longestEvery = 365 * 24 * time.Hour

// Check refuses a request that is wrong in itself, and normalizes any other.
func Check(r *api.BackupRequest) (err error) {
	if r.Url, err = jobs.NormalizeURL(r.Url); err != nil {
		return err
	}
	if err := objstore.CheckDestination(r.Url); err != nil {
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
	if r.TakeOver && !r.Repository {
		return errors.New("only a repository can be taken over")
	}
	if r.EveryMs != 0 && (!r.Repository || r.EveryMs < time.Second.Milliseconds() || r.EveryMs > longestEvery.Milliseconds()) {
		return errors.New("a standing backup needs a repository, and an interval from 1s to 8760h")
	}
	r.Token = jobs.TokenOrNew(r.Token)
	r.Tables = slices.Compact(slices.Sorted(slices.Values(r.Tables)))
	r.Exclude = slices.Compact(slices.Sorted(slices.Values(r.Exclude)))
	return cmp.Or(checkRetention(r), jobs.CheckID(r.Id))
}

// Submit returns the job that a request repeats, or opens one, which [Runner.Start] then starts. It changes
// nothing unless the patterns match, and the store can be written and holds no backup.
func (rn *Runner) Submit(ctx context.Context, r *api.BackupRequest) (*pb.JobRecord, error) {
	widens := rn.settleSelection(r)
	if job, err := rn.findBackup(r); err != nil {
		return nil, err
	} else if job != nil {
		return job, cmp.Or(rn.checkMayWrite(job), rn.checkKept(ctx, job, r), rn.checkStillOwner(ctx, job, r))
	}
	if r.Keep != nil && !rn.linked() {
		return nil, errors.New("a standing backup can prune only from cluster version 6 on; run `longshore upgrade finish` first")
	}
	if !r.Plaintext {
		if err := cmp.Or(rn.CheckHasKey(), rn.CheckKeysAgree(ctx)); err != nil {
			return nil, err
		}
	}
	key := rn.KeyFor(r.Plaintext)
	job := &pb.JobRecord{
		Id: r.Id, RateLimit: r.RateLimit, SubmittedMs: time.Now().UnixMilli(),
		Backup: &pb.BackupRecord{Request: r, Folder: backup.NewID(), FolderMade: !r.Repository, KeyId: key.ID()},
	}
	if r.EveryMs > 0 {
		job.Backup.Standing = &pb.Standing{}
	}
	plan, err := backupjob.Survey(rn.Layout(), job.Backup, rn.patternsInUse(r)...)
	if backupjob.Refused(err) {
		return nil, err
	} else if err == nil {
		job.Tables = plan.Tables
	}
	err = rn.withDestination(ctx, r, func(store objstore.RetryingStore) error {
		if err := cmp.Or(tryStore(ctx, store, job.Backup, key), widens); err != nil || !r.Repository {
			return err
		} else if !r.TakeOver {
			return rn.usePromotion(ctx, store, r.Url, key)
		}
		if _, err := rn.findBackup(r); err != nil { // another may have begun while the store was tried
			return err
		}
		return rn.takeOver(ctx, store, r, key)
	})
	if err != nil {
		return nil, err
	}
	r.InEmptyFolder = false // it is spent, and the catalog does not keep it
	var opened *pb.JobRecord
	err = rn.Plan(func() (err error) {
		if opened, err = rn.findBackup(r); opened != nil || err != nil {
			return err
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		if err := rn.ProposeOnce(r, &pb.Command{Kind: &pb.Command_OpenBackup{OpenBackup: job}}); err != nil {
			return err
		}
		opened, err = rn.findBackup(r)
		return err
	})
	if err != nil && r.TakeOver {
		err = fmt.Errorf("the repository has been taken over, but: %w", err)
	}
	return opened, err
}

// checkKept refuses to answer a new request with an earlier job's success, unless its backup is still there.
// A request to a repository always asks for a new point, or for a new full one.
func (rn *Runner) checkKept(ctx context.Context, job *pb.JobRecord, r *api.BackupRequest) error {
	job = jobs.Get(rn, func(*health.View) *pb.JobRecord { return proto.CloneOf(job) })
	earlier, want, point := job.State == pb.JobRecord_SUCCEEDED && job.Backup.Request.Token != r.Token, job.Digest, job.Point
	fullIsSpent := r.Full && r.EveryMs > 0 && job.State == pb.JobRecord_RUNNING && catalog.HasPoints(job.Backup) && job.Backup.Request.Token != r.Token
	if fullIsSpent {
		return fmt.Errorf("job %s is already running, and has stored its full point; to store another, leave out --every and --id", job.Id)
	}
	if !earlier {
		return nil
	}
	if r.Repository {
		return fmt.Errorf("job %s has ended, and its point %s lacks later writes; to add a point, choose another --id or leave it out", job.Id, point)
	}
	digest, err := rn.rootDigest(ctx, r.Url, point)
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
func (rn *Runner) findBackup(r *api.BackupRequest) (*pb.JobRecord, error) {
	return jobs.Try(rn, func(v *health.View) (*pb.JobRecord, error) { return findJob(v, r) })
}

func findJob(v *health.View, r *api.BackupRequest) (*pb.JobRecord, error) {
	same := func(job *pb.JobRecord) bool {
		o := job.Backup.GetRequest()
		return o.GetUrl() == r.Url && catalog.Selects(job, "", r.Tables, r.Exclude) && o.AllowPartial == r.AllowPartial &&
			o.Repository == r.Repository && o.Full == r.Full && o.Plaintext == r.Plaintext && o.EveryMs == r.EveryMs && proto.Equal(o.Keep, r.Keep) &&
			(o.TakeOver || !r.TakeOver)
	}
	if job := v.JobNamed(r.Id); job != nil {
		if !same(job) {
			return nil, fmt.Errorf("job %s exists and does something else; choose another --id", r.Id)
		}
		return job, nil
	}
	for _, job := range v.Jobs() {
		if job.Backup.GetRequest().GetToken() == r.Token {
			return job, nil
		}
	}
	for _, job := range v.RunningBackups() {
		// A backup must hold all writes from before its command, so only a job that has yet to set its backup point will do.
		if r.Id == "" && same(job) && (r.EveryMs > 0 || job.Backup.Phase == pb.BackupRecord_IDLE) {
			return job, nil
		}
	}
	return nil, cmp.Or(v.AdmitBackup(r), admitRespelled(v, r, nil))
}

// Control pauses, resumes, limits or cancels a backup.
func (rn *Runner) Control(ctx context.Context, job *pb.JobRecord, r *api.ControlJobRequest) error {
	if r.Action == api.ControlJobRequest_ACTION_FIRST {
		return fmt.Errorf("job %s is a backup, which finishes all its tables at once", r.Id)
	}
	if r.Action == api.ControlJobRequest_ACTION_RESUME {
		if err := rn.checkMayWrite(job); err != nil {
			return err
		}
		if err := rn.prepareResume(ctx, job); err != nil {
			return err
		}
	}
	cancelling := r.Action == api.ControlJobRequest_ACTION_CANCEL
	waiting, stop := context.WithTimeout(ctx, cancelTimeout)
	defer stop()
	// A job that is cancelled while it writes its root must leave its objects, so let it finish if it can.
	settled := func(*health.View) bool { return !cancelling || job.Backup.Phase != pb.BackupRecord_COMMITTING }
	if err := rn.Await(waiting, settled); err != nil && (waiting.Err() == nil || ctx.Err() != nil) {
		return err
	}
	if err := rn.ChangeOnce(r, func() ([]*pb.Command, error) { return jobs.PlainControl(job, r) }); err != nil {
		return err
	}
	rn.Read(rn.Start)
	swept := func(*health.View) bool { return !cancelling || !catalog.NeedsCleanup(job) }
	if err := rn.Await(waiting, swept); err != nil && waiting.Err() == nil {
		return err
	}
	return nil
}

// rootDigest returns the digest of the backup, or the recovery point, that is now at url.
func (rn *Runner) rootDigest(ctx context.Context, url, point string) (digest []byte, err error) {
	err = rn.WithStore(ctx, url, func(store objstore.RetryingStore) error {
		digest, err = backup.ReadDigest(ctx, repository.At(store, point))
		return err
	})
	return digest, err
}
