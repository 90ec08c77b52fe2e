package objstore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"

	"github.com/longshore-db/longshore/internal/base/parallel"
)

// This file lists parts of folders, which is only a shortcut. Some stores refuse it, as S3's directory buckets do,
// and they need not list in order. [RetryingStore.orWhole] then lists the whole folder.

// ListPart calls each, until that returns false, for the objects whose names begin with a prefix, and sort after a name.
// The prefix includes their folder, which has no others in it. They come in order, unless all of the folder is asked for.
func (p RetryingStore) ListPart(ctx context.Context, prefix, after string, each func(Entry) (more bool)) error {
	wanted := func(name string) bool { return strings.HasPrefix(name, prefix) && name > after }
	list := func(ctx context.Context, token string) ([]Entry, string, error) {
		switch s := p.store.(type) {
		case *cloudStore:
			return s.listAfter(ctx, prefix, after, token)
		case dirStore:
			page, err := detach(unwatched(ctx), s, func() ([]Entry, error) { return s.walk(path.Dir(prefix), wanted) }, nil)
			return page, "", err
		}
		return nil, "", fmt.Errorf("list %s: %w", prefix, errors.ErrUnsupported)
	}
	if after == "" && strings.HasSuffix(prefix, "/") {
		return pages(ctx, list, each)
	}
	listed := "" // the last name that each has had
	err := pages(ctx, refusable(list), func(e Entry) bool {
		listed = e.Name
		return each(e)
	})
	var rest []Entry
	err = p.orWhole(ctx, err, path.Dir(prefix), func(e Entry) {
		if wanted(e.Name) && e.Name > listed {
			rest = append(rest, e)
		}
	})
	if err != nil {
		return err
	}
	slices.SortFunc(rest, func(a, b Entry) int { return strings.Compare(a.Name, b.Name) })
	for _, e := range rest {
		if !each(e) {
			break
		}
	}
	return nil
}

// ListDivided is List for a long folder, whose parts between some sorted names it lists at once.
// It may call each from several goroutines, and twice for one object.
func (p RetryingStore) ListDivided(ctx context.Context, folder string, between []string, each func(Entry)) error {
	if _, isBucket := p.store.(*cloudStore); !isBucket {
		return p.List(ctx, folder, each)
	}
	bounds := slices.Concat([]string{folder + "/"}, between, []string{folder + "/\xff"}) // UTF-8 has no such byte
	parts, live := parallel.WithContext(ctx)
	for i := range len(bounds) - 1 {
		parts.Go(func() error { return p.ListRange(live, bounds[i], bounds[i+1], each) })
	}
	return p.orWhole(ctx, parts.Wait(), folder, each)
}

// ListRange calls each for the objects whose names sort after the first and up to the last, so that several callers can share
// a long listing. It is for those who can do without: a directory fails with errors.ErrUnsupported, and a bucket may refuse.
func (p RetryingStore) ListRange(ctx context.Context, after, last string, each func(Entry)) error {
	s, ok := p.store.(*cloudStore)
	if !ok {
		return fmt.Errorf("list a range of names: %w", errors.ErrUnsupported)
	}
	return pages(ctx, refusable(func(ctx context.Context, token string) ([]Entry, string, error) {
		return s.listAfter(ctx, "", after, token)
	}), func(e Entry) bool {
		if e.Name <= last {
			each(e)
		}
		return e.Name < last
	})
}

// refusable has any answer that finds fault with the request count as [fs.ErrInvalid], so that it is not repeated.
func refusable(list pageFunc) pageFunc {
	return func(ctx context.Context, token string) ([]Entry, string, error) {
		page, next, err := list(ctx, token)
		if errors.As(err, new(badRequestError)) && !errors.Is(err, fs.ErrInvalid) {
			err = fmt.Errorf("%w: %w", fs.ErrInvalid, err)
		}
		return page, next, err
	}
}

// orWhole takes the outcome of listing part of a folder, or of ".". If the store has refused that, it lists all of the folder.
func (p RetryingStore) orWhole(ctx context.Context, outcome error, folder string, each func(Entry)) error {
	switch _, isBucket := p.store.(*cloudStore); {
	case !isBucket || !errors.Is(outcome, fs.ErrInvalid) && !errors.Is(outcome, ErrDenied): // a policy may allow only some prefixes
		return outcome
	case folder == ".":
		return p.ListForeign(ctx, "", each)
	}
	return p.List(ctx, folder, each)
}
