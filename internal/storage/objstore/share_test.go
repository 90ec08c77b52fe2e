package objstore_test

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/internal/storage/objstore"
)

// unmount leaves an empty folder at the path of a share, and returns where the share now is.
func unmount(t *testing.T, share string) string {
	wantError(t, errors.Join(os.Rename(share, share+".away"), os.Mkdir(share, 0o700)), nil)
	return share + ".away"
}

func TestNoCallTakesABareMountPointForItsShare(t *testing.T) {
	for _, under := range []string{".", "main"} {
		for _, existing := range []string{"", "marker"} { // a command, and a job
			ctx, share := t.Context(), filepath.Join(t.TempDir(), "share")
			put(t, open(t, filepath.Join(share, under)), "marker", []byte("x"))
			opened, err := objstore.Open(ctx, filepath.Join(share, under), objstore.Options{Existing: existing})
			wantError(t, err, nil)
			s, release := objstore.Retrying(opened), func() {}
			if existing == "" {
				s, release, err = s.HoldShare(ctx)
			}
			wantError(t, errors.Join(err, s.Put(ctx, "data/0", strings.NewReader("x"))), nil)
			away := unmount(t, share)
			_, read := s.Size(ctx, "marker")
			for i, err := range []error{
				read, s.List(ctx, "data", func(objstore.Entry) {}), s.Delete(ctx, "data/0"), s.MakeFolder(ctx, "pages"),
				s.Put(ctx, "data/1", strings.NewReader("x")), s.PutNew(ctx, "root", strings.NewReader("x")),
			} {
				if !objstore.FolderGone(err) || errors.Is(err, fs.ErrNotExist) {
					t.Errorf("in %s, with the proof %q, call %d gave %v", under, existing, i, err)
				}
			}
			wantError(t, errors.Join(os.Remove(share), os.Rename(away, share), s.Delete(ctx, "data/0")), nil) // nothing was made
			release()
		}
	}
}

// unmountingBody calls unmount when it is first read.
type unmountingBody struct {
	content *strings.Reader
	unmount func()
}

func (b unmountingBody) Seek(offset int64, whence int) (int64, error) {
	return b.content.Seek(offset, whence)
}

func (b unmountingBody) Read(p []byte) (int, error) {
	if b.content.Len() > 0 {
		b.unmount()
	}
	return b.content.Read(p)
}

func TestAPutEndsOnTheShareOnWhichItBegan(t *testing.T) {
	share, away := filepath.Join(t.TempDir(), "share"), ""
	wantError(t, open(t, share).Put(t.Context(), "data/0", unmountingBody{strings.NewReader("x"), func() { away = unmount(t, share) }}), nil)
	read(t, open(t, away), "data/0", 0, -1)
}
