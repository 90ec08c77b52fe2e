package coordinator

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
)

// stallTimeout is how long a table change that has begun may make no progress though none of its shards is
// down, as on full disks, before it says so. It outlasts a failover from a frozen disk.
const stallTimeout = 45 * time.Second

// changeProgress says since when a table change has waited for the same number of shards.
type changeProgress struct {
	since   time.Time
	awaited int64
}

// stalled updates p, and says what holds r up if it has begun and has made no progress for stallTimeout.
func (l *leader) stalled(r *api.ChangeTableRequest, p *changeProgress) error {
	defer l.rlock()()
	tables := l.changing(r)
	if _, begun := l.changed(r); !begun || len(tables) == 0 {
		return nil
	}
	t, awaited := tables[0], int64(0)
	for _, t := range tables {
		awaited += t.Fences
	}
	if p.since.IsZero() || awaited != p.awaited {
		*p = changeProgress{time.Now(), awaited}
	}
	if time.Since(p.since) <= stallTimeout {
		return nil
	}
	for s := range l.view.ShardsIn(keys.TableSpan(t.Id)) {
		if !s.Published || slices.ContainsFunc(s.Fences, func(f *pb.Fence) bool { return f.Table == t.Id && !f.Waived }) {
			return fmt.Errorf("shard %d of table %q has not committed it in %v (%s)",
				s.Id, t.Name, stallTimeout, cmp.Or(l.view.Note(s), "see `longshore status`"))
		}
	}
	return nil
}
