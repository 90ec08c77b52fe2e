package importer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/storage/finalize"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

const (
	receiptsAtOnce = 16
	namedOverlaps  = 5
)

// Join makes a backup of the parts that [ImportPart] has stored. It uses only the options Key and Warn.
func Join(ctx context.Context, store Store, o Options) (Result, error) {
	if err := checkAbsent(ctx, store); err != nil {
		return Result{}, err
	}
	receipts, err := readReceipts(ctx, store, o.Key)
	if err != nil {
		return Result{}, err
	}
	entries, err := joinEntries(receipts)
	if err != nil {
		return Result{}, err
	}
	a := newAttempt(store, o.Key)
	a.dataFolder = "data"
	var badRows int
	for _, r := range receipts {
		a.parts, badRows = append(a.parts, r.Attempt), badRows+r.BadRows
	}
	b, err := a.commit(ctx, entries, o)
	if errors.Is(err, finalize.ErrIncomplete) {
		if i := slices.IndexFunc(a.parts, func(id string) bool { return strings.Contains(err.Error(), "data/"+id+"/") }); i >= 0 {
			err = fmt.Errorf("part %d: %w; then %s", i+1, err, toRedo(i+1))
		}
	}
	return Result{b, badRows}, err
}

// readReceipts returns the receipt of every part, in order, if they belong together.
func readReceipts(ctx context.Context, store Store, key *backup.Key) ([]*receipt, error) {
	var listed []int
	if err := store.List(ctx, receiptFolder, func(e objstore.Entry) {
		if number, _ := strconv.Atoi(path.Base(e.Name)); number > 0 && number <= MaxParts && e.Name == receiptName(number) {
			listed = append(listed, number)
		}
	}); err != nil {
		return nil, err
	}
	if len(listed) == 0 {
		return nil, errors.New("no part has been stored there; run `import --part` for each one first")
	}
	first, err := readReceipt(ctx, store, key, slices.Min(listed))
	if err != nil {
		return nil, err
	}
	// A listing may lag, so each part is asked for by name.
	receipts := make([]*receipt, max(first.Settings.Parts, slices.Max(listed)))
	reads, live := errgroup.WithContext(ctx)
	reads.SetLimit(receiptsAtOnce)
	for i := range receipts {
		reads.Go(func() (err error) {
			if receipts[i], err = readReceipt(live, store, key, i+1); errors.Is(err, fs.ErrNotExist) {
				return nil
			}
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	return receipts, checkTogether(receipts, first)
}

// checkTogether refuses receipts that differ from first, or have gaps.
func checkTogether(receipts []*receipt, first *receipt) error {
	var missing []int
	typed := first // a part with records, once one is found
	for i, r := range receipts {
		if r == nil {
			missing = append(missing, i+1)
			continue
		}
		if what := first.Settings.difference(r.Settings); what != "" {
			return fmt.Errorf("parts %d and %d differ in %s; for the one that is wrong, such as %[2]d, %[4]s", first.Number, r.Number, what, toRedo(r.Number))
		}
		if len(typed.Forms) == 0 {
			typed = r
		}
		if err := compareForms(r.Settings.Columns.Key, r.Forms, typed.Forms, fmt.Sprint("part ", typed.Number)); err != nil {
			return fmt.Errorf("part %d: %w", r.Number, err)
		}
	}
	switch {
	case len(missing) == 1:
		return fmt.Errorf("part %d of %d is missing; run it, and then join again", missing[0], len(receipts))
	case len(missing) > 1:
		return fmt.Errorf("parts %s of %d are missing; run them, and then join again", listNumbers(missing), len(receipts))
	}
	return nil
}

// listNumbers writes ascending numbers as "1, 2, 5 to 9".
func listNumbers(numbers []int) string {
	var items []string
	for len(numbers) > 0 {
		n := 1
		for n < len(numbers) && numbers[n] == numbers[0]+n {
			n++
		}
		if n < 3 {
			items, n = append(items, strconv.Itoa(numbers[0])), 1
		} else {
			items = append(items, fmt.Sprintf("%d to %d", numbers[0], numbers[n-1]))
		}
		numbers = numbers[n:]
	}
	return strings.Join(items, ", ")
}

// joinEntries returns the entries of all parts in order, unless their keys overlap.
func joinEntries(receipts []*receipt) (entries []*entry, _ error) {
	type owned struct {
		*entry
		part int
	}
	var all []owned
	for _, r := range receipts {
		for _, e := range r.Entries {
			all = append(all, owned{e, r.Number})
		}
	}
	slices.SortStableFunc(all, func(a, b owned) int {
		return cmp.Or(strings.Compare(a.Table, b.Table), bytes.Compare(a.FirstKey, b.FirstKey))
	})
	var overlaps []string
	named := map[[2]int]bool{}
	var reach owned // of the table's entries so far, the one that ends last
	for _, e := range all {
		sameTable := reach.entry != nil && reach.Table == e.Table && reach.Keys > 0
		if pair := [2]int{min(reach.part, e.part), max(reach.part, e.part)}; sameTable && bytes.Compare(e.FirstKey, reach.LastKey) <= 0 && !named[pair] {
			named[pair] = true
			overlaps = append(overlaps, fmt.Sprintf("parts %d and %d overlap in table %q: part %d has keys from %.64q to %.64q, and part %d has %.64q",
				pair[0], pair[1], e.Table, reach.part, reach.FirstKey, reach.LastKey, e.part, e.FirstKey))
		}
		if !sameTable || bytes.Compare(e.LastKey, reach.LastKey) > 0 {
			reach = e
		}
		entries = append(entries, e.entry)
	}
	if len(overlaps) > namedOverlaps {
		overlaps = append(overlaps[:namedOverlaps], "and more")
	}
	if len(overlaps) > 0 {
		return nil, fmt.Errorf("%s\nWrite the input partitioned by ranges of the key, in the order that keys have here, or import it without --part", strings.Join(overlaps, "\n"))
	}
	if len(entries) == 0 {
		return nil, errors.New("the parts have no records")
	}
	return entries, nil
}
