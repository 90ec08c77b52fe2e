package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/longshore-db/longshore/internal/base/limits"
	"github.com/longshore-db/longshore/internal/base/parallel"
)

// Files are checked in memory, as many at once as fit the budget. A larger file
// is checked alone.
const (
	checkBudget    = 512 << 20
	parallelChecks = 128
)

// Check reads and verifies every data file and slice of the given tables, many at once. It
// calls report once per file, one call at a time and in no set order, with nil or
// an [ErrDamaged] error. It reports damaged slices too, as files that have only a name. It fails itself
// only if the manifest is bad or the store cannot be read.
func (b *Backup) Check(ctx context.Context, tables []Table, report func(table int, f File, damage error)) error {
	index, err := b.Slices(ctx, tables)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c := &checker{
		data: b.Data(), room: limits.Buffer(checkBudget), report: report,
		begun: map[*sliceRange]bool{}, damaged: map[int]bool{}, unexplained: map[int]Totals{},
	}
	c.checks, c.ctx = parallel.WithContext(ctx)
	c.budget = semaphore.NewWeighted(c.room)
	err = b.BaseFiles(ctx, tables, func(table int, f File) error {
		return c.startFile(table, f, index.overlapping(tables[table].Name, around(f.FirstKey, f.LastKey)))
	})
	for i := range tables {
		for _, r := range index.overlapping(tables[i].Name, keyRange{}) {
			if err == nil && !c.begun[r] {
				_, err = c.startRange(i, r)
			}
		}
	}
	if err != nil {
		cancel()
		_ = c.checks.Wait() // err is the cause
		return err
	} else if err := c.checks.Wait(); err != nil {
		return err
	}
	for table, left := range c.unexplained {
		if left != (Totals{}) && !c.damaged[table] {
			report(table, File{Name: RootName}, fmt.Errorf("%w: the table's slices replace other pairs than its files hold", ErrDamaged))
		}
	}
	return nil
}

// A checker is one call of [Backup.Check].
type checker struct {
	data   DataReader
	ctx    context.Context
	checks *parallel.Group
	room   int64
	budget *semaphore.Weighted

	begun map[*sliceRange]bool
	// The last range that was begun is shared by the files that lie in it.
	last *rangeCheck

	mu      sync.Mutex
	report  func(table int, f File, damage error)
	damaged map[int]bool
	// unexplained is, by table, the pairs that slices say they replace, less those that they do replace.
	unexplained map[int]Totals
}

// A rangeCheck reads one range's slices.
type rangeCheck struct {
	*sliceRange
	read    chan struct{}
	changes []Change // once read is closed; none if the slices are damaged
}

func (c *checker) start(size int64, check func() error) error {
	cost := min(max(size, c.room/parallelChecks), c.room)
	if c.budget.Acquire(c.ctx, cost) != nil {
		return context.Cause(c.ctx)
	}
	c.checks.Go(func() error {
		defer c.budget.Release(cost)
		return check()
	})
	return nil
}

// startRange starts to check a range, unless it is the last that was begun.
func (c *checker) startRange(table int, r *sliceRange) (*rangeCheck, error) {
	if c.last != nil && c.last.sliceRange == r {
		return c.last, nil
	}
	check := &rangeCheck{sliceRange: r, read: make(chan struct{})}
	c.begun[r], c.last = true, check
	return check, c.start(r.weight, func() (err error) {
		defer close(check.read)
		all := r.appendTo(nil)
		check.changes, err = c.data.ReadSlices(c.ctx, all)
		if damage, found := errors.AsType[damage](err); found {
			return c.note(table, &File{Name: damage.name}, Totals{}, err)
		}
		var replaced Totals
		for _, change := range check.changes {
			if !change.Deleted {
				replaced.AddPair(change.Key, change.Value)
			}
		}
		for i := range all {
			replaced.Subtract(all[i].Delta)
		}
		return c.note(table, nil, replaced, err)
	})
}

func (c *checker) startFile(table int, f File, ranges []*sliceRange) error {
	size, keys := f.StoredBytes(), around(f.FirstKey, f.LastKey)
	var checks []*rangeCheck
	for _, r := range ranges {
		check, err := c.startRange(table, r)
		if err != nil {
			return err
		}
		size, checks = size+r.weight, append(checks, check)
	}
	return c.start(size, func() error {
		var changes []Change
		for _, check := range checks {
			<-check.read
			changes = append(changes, Between(check.changes, keys.start, keys.end)...)
		}
		var replaced Totals
		err := c.data.checkFile(c.ctx, f, func(key, value []byte) {
			for ; len(changes) > 0 && bytes.Compare(changes[0].Key, key) <= 0; changes = changes[1:] {
				if bytes.Equal(changes[0].Key, key) {
					replaced.AddPair(key, value)
				}
			}
		})
		return c.note(table, &f, replaced.times(-1), err)
	})
}

// note takes the outcome of a check, and reports f unless it is nil. It returns err unless that is damage.
func (c *checker) note(table int, f *File, unexplained Totals, err error) error {
	if err != nil && !errors.Is(err, ErrDamaged) {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if unexplained != (Totals{}) {
		unexplained.Add(c.unexplained[table])
		c.unexplained[table] = unexplained
	}
	if err != nil {
		c.damaged[table] = true
	}
	if f != nil {
		c.report(table, *f, err)
	}
	return nil
}
