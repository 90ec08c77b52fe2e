package repository_test

import (
	"bytes"
	"context"
	"io"
	"testing"

	"github.com/longshore-db/longshore/internal/base/knownbug"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

// stalledStore calls meanwhile between a backup's last check and the request that stores its root.
type stalledStore struct {
	store
	meanwhile func(name string, root []byte)
}

func (s stalledStore) PutNewIf(ctx context.Context, name string, body io.ReadSeeker, check func() error) error {
	if err := check(); err != nil {
		return err
	}
	root := must(io.ReadAll(body))
	s.meanwhile(name, root)
	return s.PutNew(ctx, name, bytes.NewReader(root))
}

func TestAFormerLeaderBringsBackNoPrunedPoint(t *testing.T) {
	ctx, s := t.Context(), newStore()
	_, _ = addTable(ctx, stalledStore{s, func(name string, root []byte) { // nobody hears a former leader's outcome
		must(0, s.PutNew(ctx, name, bytes.NewReader(root))) // as the next leader does
		must(0, must(repository.Holds(ctx, s))[0].Release(ctx, s))
		must(addTable(ctx, s, "users"))
		must(repository.Prune(ctx, s, nil, keepLast(1)))
	}}, "orders")
	knownbug.Expect(t, "A pruned recovery point can be listed again, without its files", "it is missing", newAudit(s).check(ctx))
}
