package backup

import (
	"context"
	"errors"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/longshore-db/longshore/internal/base/limits"
)

// Files are checked in memory, as many at once as fit the budget. A larger file
// is checked alone.
const (
	checkBudget    = 512 << 20
	parallelChecks = 128
)

// Check reads and verifies every data file of the given tables, many at once. It
// calls report once per file, one call at a time and in no set order, with nil or
// an [ErrDamaged] error. It fails itself only if the manifest is bad or the
// store cannot be read.
func (b *Backup) Check(ctx context.Context, tables []Table, report func(table int, f File, damage error)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	checks, checkCtx := errgroup.WithContext(ctx)
	room := limits.Buffer(checkBudget)
	budget := semaphore.NewWeighted(room)
	var reporting sync.Mutex
	err := b.Files(ctx, tables, func(table int, f File) error {
		cost := min(max(f.StoredBytes(), room/parallelChecks), room)
		if budget.Acquire(checkCtx, cost) != nil {
			return context.Cause(checkCtx)
		}
		checks.Go(func() error {
			defer budget.Release(cost)
			err := b.Data().checkFile(checkCtx, f)
			if err != nil && !errors.Is(err, ErrDamaged) {
				return err
			}
			reporting.Lock()
			defer reporting.Unlock()
			report(table, f, err)
			return nil
		})
		return nil
	})
	if err != nil {
		cancel()
		_ = checks.Wait() // err is the cause
		return err
	}
	return checks.Wait()
}
