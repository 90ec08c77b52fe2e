package backups

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/jobs"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

// A copy of a cluster's disks has all that the original has stored, and may run beside it. What it lacks is the coordinators'
// locks on their data folders, which outlast a process but not a reboot. So the catalog lists those, and a cluster counts as
// the original while any of its coordinators holds a listed lock. The leader then lists the others' too, so they may reboot in turn.
// After all have rebooted at once, nothing tells the cluster from a copy, and only an operator's take-over lets it go on.

// locksInterval is how often the leader looks for coordinators whose locks have changed.
const locksInterval = time.Second

// ownerTimeout bounds how long [Runner.Stopped] waits for the stores.
const ownerTimeout = 10 * time.Second

// isOriginal reports whether the cluster runs on the disks that have recorded its positions in histories.
// So does any that has yet to list its locks.
func (rn *Runner) isOriginal() bool {
	return len(rn.listedLocks()) == 0 || rn.isListed(rn.Lock) || rn.noteLocks(false) == nil && rn.isListed(rn.Lock)
}

// Stopped says what to do for each repository that the cluster was backing up to, if it cannot show that it is the original.
// The advice depends on who owns the repository now, so it asks the stores, for a while.
func (rn *Runner) Stopped(ctx context.Context) (notes []string) {
	if rn.isOriginal() {
		return nil
	}
	urls := map[string]bool{}
	rn.Read(func(v *health.View) {
		for _, job := range append(slices.Clone(v.RunningBackups()), v.LastBackup()) {
			if r := job.GetBackup().GetRequest(); r.GetRepository() {
				urls[r.Url] = true
			}
		}
	})
	ctx, cancel := context.WithTimeout(ctx, ownerTimeout)
	defer cancel()
	for _, url := range slices.Sorted(maps.Keys(urls)) {
		err := rn.WithStore(ctx, url, func(store objstore.RetryingStore) error { return rn.Author(url).CheckOwns(ctx, store) })
		if errors.Is(err, repository.ErrNotOwner) {
			notes = append(notes, pb.Sendable(fmt.Sprintf("Backups to %s have stopped: %v.", url, err)))
		} else if err != nil {
			notes = append(notes, fmt.Sprintf("Backups to %s have stopped. Once that can be read, `longshore backup --repo URL` says whether to take it over.", url))
		}
	}
	return notes
}

func (rn *Runner) listedLocks() []*pb.CoordinatorLock {
	return jobs.Get(rn, func(v *health.View) []*pb.CoordinatorLock { return v.OriginalLocks() })
}

func (rn *Runner) isListed(lock *pb.CoordinatorLock) bool {
	return slices.ContainsFunc(rn.listedLocks(), func(listed *pb.CoordinatorLock) bool { return proto.Equal(listed, lock) })
}

// keepLocks keeps the list current, once the cluster has a repository to lose.
func (rn *Runner) keepLocks() {
	for ok := true; ok; ok = parallel.Sleep(rn.Context(), locksInterval) {
		if jobs.Get(rn, mayOwnRepository) {
			_ = rn.noteLocks(false) // the next round tries again
		}
	}
}

// mayOwnRepository also looks at the jobs, which are all that shows who owns a repository with no history.
func mayOwnRepository(v *health.View) bool {
	return len(v.OriginalLocks()) > 0 || v.HasHistories() ||
		slices.ContainsFunc(v.Jobs(), func(job *pb.JobRecord) bool { return job.Backup.GetRequest().GetRepository() })
}

// noteLocks lists the coordinators' present locks, if the cluster is the original. If it may not be, anew makes it count as that.
func (rn *Runner) noteLocks(anew bool) error {
	if !rn.linked() {
		return nil
	}
	now := rn.Locks(rn.Context())
	rn.noting.Lock()
	defer rn.noting.Unlock()
	original := len(rn.listedLocks()) == 0 || slices.ContainsFunc(now, rn.isListed)
	if changed := slices.DeleteFunc(now, rn.isListed); len(changed) > 0 && (original || anew) {
		return rn.Propose(&pb.Command{Kind: &pb.Command_NoteLocks{NoteLocks: &pb.NoteLocks{Locks: changed, Anew: !original}}})
	}
	return nil
}
