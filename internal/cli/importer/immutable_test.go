package importer

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/internal/storage/objstore"
)

// immutableStore denies every deletion, and a write to a name that is taken before it looks at any condition.
type immutableStore struct {
	Store
	replaces bool // it carries out the write that it denies
}

func (s immutableStore) PutNew(ctx context.Context, name string, body io.ReadSeeker) error {
	err := s.Store.PutNew(ctx, name, body)
	if !errors.Is(err, fs.ErrExist) {
		return err
	}
	if s.replaces {
		_ = s.Put(ctx, name, strings.NewReader("other"))
	}
	return objstore.ErrDenied
}

func (immutableStore) Delete(context.Context, string) error { return objstore.ErrDenied }

func TestAStoreMayDenyAnOverwriteIfItKeepsTheObject(t *testing.T) {
	for _, replaces := range []bool{false, true} {
		_, err := Import(t.Context(), stream(strings.NewReader("id\n1\n")), immutableStore{new(memory), replaces}, keyedBy("id"))
		if (err != nil) != replaces {
			t.Errorf("with replaces %v, got %v", replaces, err)
		}
	}
}
