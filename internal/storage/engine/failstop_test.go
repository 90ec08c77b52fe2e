package engine

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/longshore-db/longshore/internal/base/keys"
)

// failingOnce returns a file system on which, after arm, the next such operation on a file with a matching name fails.
func failingOnce(kind errorfs.OpKind, pattern string) (_ vfs.FS, arm func()) {
	var armed atomic.Bool
	return errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == kind && must(filepath.Match(pattern, filepath.Base(op.Path))) && armed.Swap(false) {
			return syscall.EIO
		}
		return nil
	})), func() { armed.Store(true) }
}

func TestAFailureThatPebbleWouldRetryEndsTheProcess(t *testing.T) {
	const inChild = "LONGSHORE_TEST_FAIL_STOP"
	for name, failed := range map[string]errorfs.Op{
		"catalog_sync":     {Kind: errorfs.OpFileSync, Path: catalogPrefix + "*"},
		"catalog_write":    {Kind: errorfs.OpFileWrite, Path: catalogPrefix + "*"},
		"data_folder_sync": {Kind: errorfs.OpFileSync, Path: dataDir},
		"pack_folder_sync": {Kind: errorfs.OpFileSync, Path: packDir},
	} {
		t.Run(name, func(t *testing.T) {
			if os.Getenv(inChild) != "" {
				fs, arm := failingOnce(failed.Kind, failed.Path)
				e := openSwept(t, fs)
				arm()
				load(t, e, keys.TableSpan(1), randomTables(1, 1, 1, 100, 100))
				return
			}
			child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$")
			child.Env = append(os.Environ(), inChild+"=1")
			if output, _ := child.CombinedOutput(); !strings.Contains(string(output), "(*Disk).failStop") {
				t.Errorf("the engine went on:\n%s", output)
			}
		})
	}
}

func TestAPackIsNotTrustedAfterAnIOError(t *testing.T) {
	for _, kind := range []errorfs.OpKind{errorfs.OpFileWriteAt, errorfs.OpFileSyncData} {
		fs, arm := failingOnce(kind, "*"+packSuffix)
		packs := openSwept(t, fs).packs
		w := newPackWriter(packs, packs.path(1))
		must(w.WriteAt([]byte("first"), 0))
		arm()
		_, _ = w.WriteAt([]byte("second"), 5)
		_ = w.Sync()
		must(w.WriteAt([]byte("second"), 5))
		if err := w.Sync(); !errors.Is(err, syscall.EIO) {
			t.Errorf("after a failed operation of kind %d, a later sync returned %v", kind, err)
		}
	}
}
