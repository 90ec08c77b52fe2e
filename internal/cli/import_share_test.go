package cli

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// unmountingInput is an empty input that, when it is read, leaves an empty folder in the place of a share.
type unmountingInput struct{ share string }

func (u unmountingInput) Read([]byte) (int, error) {
	if err := errors.Join(os.Rename(u.share, u.share+"-away"), os.Mkdir(u.share, 0o700)); err != nil {
		return 0, err
	}
	return 0, io.EOF
}

func TestAnImportFailsIfItsShareGoesWhileItReads(t *testing.T) {
	for _, folder := range []string{".", "weekly/monday"} {
		share := filepath.Join(t.TempDir(), "share")
		if err := os.MkdirAll(filepath.Join(share, "other"), 0o700); err != nil {
			t.Fatal(err)
		}
		in := io.MultiReader(strings.NewReader(`{"table":"t","key":"k","value":"v"}`+"\n"), unmountingInput{share})
		var said strings.Builder
		status := Run(t.Context(), []string{"import", "-", "--to", filepath.Join(share, folder)}, in, io.Discard, &said)
		if left, err := os.ReadDir(share); status != 1 || !strings.Contains(said.String(), "mount its share") || err != nil || len(left) > 0 {
			t.Errorf("to %s, it exited with %d, said %q, and left %v at the mount point (%v)", folder, status, &said, left, err)
		}
	}
}
