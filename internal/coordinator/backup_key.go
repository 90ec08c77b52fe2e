package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/pb"
)

// Once a cluster has had a backup key, it writes and restores plain text only for a request that asks for that.

// keyCheckTimeout is how long a new backup waits for a silent coordinator to name its key.
const keyCheckTimeout = 2 * time.Second

// key returns the job's key, or nil. Each step first checks that it is the one that the job began with.
func (r *backupRun) key() *backup.Key { return r.backupKey(r.job.Backup.KeyId == "") }

// hadKeyMark is in the log database of a coordinator that has run with a key. Unlike the catalog's note, it needs no cluster version.
var hadKeyMark = []byte("nkeyed")

// markKey stores that mark if the coordinator has a key, and reports whether it is there.
func markKey(db *pebble.DB, hasKey bool) (bool, error) {
	_, closer, err := db.Get(hadKeyMark)
	switch {
	case err == nil:
		return true, closer.Close()
	case !errors.Is(err, pebble.ErrNotFound):
		return false, err
	case hasKey:
		return true, db.Set(hadKeyMark, nil, pebble.Sync)
	}
	return false, nil
}

// noteBackupKey has the catalog remember that the cluster has had a key, as soon as its version allows.
func (l *leader) noteBackupKey() {
	for ok := true; ok; ok = parallel.Sleep(l.ctx, beat) {
		unlock := l.rlock()
		needed := l.ctx.Err() == nil && l.view.MustNoteBackupKey(l.hadKey)
		unlock()
		if needed && l.propose(&pb.Command{Kind: &pb.Command_NoteBackupKey{NoteBackupKey: true}}) == nil {
			return
		}
	}
}

// checkHasKey fails if the leader has no key, though the cluster has had one.
func (l *leader) checkHasKey() error {
	defer l.rlock()()
	if l.BackupKey != nil || !l.hadKey && !l.view.HadBackupKey() {
		return nil
	}
	return fmt.Errorf("%w: the cluster has had one, and %s has none; start all coordinators with the same --backup-key, or pass --plaintext", backup.ErrKey, l.Name)
}

// checkMayWrite fails for a job that began without a key, and would go on in plain text unasked.
// Until an upgrade is finished, a leader without a key lets it go on, as one of the earlier release would.
func (l *leader) checkMayWrite(job *pb.JobRecord) error {
	defer l.rlock()()
	ended := job.State == pb.JobRecord_SUCCEEDED || job.State == pb.JobRecord_CANCELLED
	if b := job.Backup; ended || b.KeyId != "" || b.Request.Plaintext || !l.hadKey && !l.view.NotedBackupKey() {
		return nil
	}
	return fmt.Errorf("job %s began without a backup key, and would write plain text though the cluster has had one; end it with `longshore job cancel %[1]s`, "+
		"and back up again to a new URL, or with --plaintext", job.Id)
}

// checkKey fails unless the leader has the key that the job began with.
func (r *backupRun) checkKey() error {
	if err := r.key().Match(r.job.Backup.KeyId); err != nil {
		return fmt.Errorf("coordinator %s cannot go on with the backup: %w", r.Name, err)
	}
	return nil
}

// checkKeysAgree refuses a backup if the leader has lost its key, or another coordinator is known to have another.
func (l *leader) checkKeysAgree(ctx context.Context, r *api.BackupRequest) error {
	if r.Plaintext {
		return nil
	}
	if err := l.checkHasKey(); err != nil {
		return err
	}
	var addresses []string
	for _, m := range l.quorum.Members(ctx) {
		addresses = append(addresses, m.Address)
	}
	if keys := l.unequalKeys(ctx, addresses, keyCheckTimeout); keys != nil {
		var each []string
		for _, name := range slices.Sorted(maps.Keys(keys)) {
			each = append(each, fmt.Sprintf("the key of %s is %s", name, keys[name]))
		}
		return fmt.Errorf("%w: %s; start all coordinators with the same --backup-key", backup.ErrKey, strings.Join(each, ", "))
	}
	return nil
}

// unequalKeys asks coordinators for the ids of their backup keys. If any that answers in time has another key than
// the leader, it returns those ids and the leader's, by name.
func (l *leader) unequalKeys(ctx context.Context, addresses []string, timeout time.Duration) map[string]string {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	keys := map[string]string{l.Name: cmp.Or(l.BackupKey.ID(), "missing")}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, address := range addresses {
		if address == l.Advertise {
			continue
		}
		asking.Go(func() {
			if other, err := l.pool.Identify(ctx, address); err == nil && other.Coordinator && other.BackupKey != l.BackupKey.ID() {
				mu.Lock()
				defer mu.Unlock()
				keys[other.Name] = cmp.Or(other.BackupKey, "missing")
			}
		})
	}
	if asking.Wait(); len(keys) == 1 {
		return nil
	}
	return keys
}
