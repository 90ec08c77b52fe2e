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

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/pb"
)

// Once a cluster has had a backup key, it writes and restores plain text only for a request that asks for that.

// keyCheckTimeout is how long a new backup waits for a silent coordinator to name its key.
const keyCheckTimeout = 2 * time.Second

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

// noteBackupKey has the catalog remember that the cluster has had a key.
func (l *leader) noteBackupKey() {
	for ok := true; ok; ok = parallel.Sleep(l.ctx, beat) {
		var needed bool
		l.read(func() { needed = l.ctx.Err() == nil && l.view.MustNoteBackupKey(l.hadKey) })
		if needed && l.propose(&pb.Command{Kind: &pb.Command_NoteBackupKey{NoteBackupKey: true}}) == nil {
			return
		}
	}
}

// checkKeysAgree fails if another coordinator is known to have another backup key than the leader.
func (l *leader) checkKeysAgree(ctx context.Context) error {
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
	var asking parallel.Tasks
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
