package engine

import (
	"bytes"
	"errors"
	"io/fs"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/storage/memdisk"
	"github.com/longshore-db/longshore/internal/storage/space"
)

// stagePreserved gives e a snapshot of table 1 that has both tables and packed files.
func stagePreserved(t *testing.T, e *Engine) (staged *Staged, receipt []byte, data contents) {
	source, data := changedLease(t, openSwept(t, vfs.NewMem()))
	var stream bytes.Buffer
	check(t, must(source.View()).Stream(t.Context(), &stream))
	staged = must(e.Stage(t.Context(), &stream, space.Loads))
	return staged, must(staged.Preserve()), data
}

func TestAPreservedSnapshotOutlastsPowerCutsAndItsOwnInstall(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	disk := vfs.NewCrashableMem()
	_, receipt, data := stagePreserved(t, openSwept(t, disk))
	cutPower := func() *Engine {
		disk = memdisk.Clone(disk, vfs.CrashCloneCfg{})
		return open(t, testConfig(disk))
	}
	var staged *Staged
	for run := range 3 {
		e := cutPower()
		staged = must(e.Restage(receipt))
		check(t, errors.Join(e.Sweep(), e.tidy(false)))
		lease := must(e.Claim(keys.TableSpan(1)))
		check(t, errors.Join(lease.Install(staged), e.SyncData()))
		if run == 1 {
			check(t, errors.Join(e.Compact(t.Context()), e.tidy(false)))
		}
		expect(t, lease, data)
	}
	staged.Discard()
	check(t, staged.staging.engine.tidy(false))
	if left := filesIn(disk, stagingDir, ""); len(left) > 0 {
		t.Errorf("a discarded snapshot left %v", left)
	}
	expect(t, must(cutPower().Claim(keys.TableSpan(1))), data)
}

func TestAPreservedSnapshotThatLacksAFileIsRefusedAndKeepsTheRest(t *testing.T) {
	t.Parallel()
	for folder, part := range map[string]string{stagingDir: preservedPrefix, packDir: packSuffix} {
		disk := vfs.NewMem()
		e := openSwept(t, disk)
		_, receipt, _ := stagePreserved(t, e)
		check(t, errors.Join(e.Close(), disk.Remove(filesIn(disk, folder, part)[0])))
		e = open(t, testConfig(disk))
		staged := must(e.Restage(receipt))
		check(t, e.Sweep())
		if err := must(e.Claim(staged.Span())).Install(staged); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("without a file in %s, Install gave %v", folder, err)
		}
		kept := append(filesIn(disk, stagingDir, ""), filesIn(disk, packDir, packSuffix)...)
		must(e.SavePreserved(receipt, "saved."))
		if saved := filesIn(disk, unusedDir, "saved."); len(kept) == 0 || len(saved) != len(kept) {
			t.Errorf("without a file in %s, it keeps %v and saves %v", folder, kept, saved)
		}
		staged.Discard()
		check(t, e.packs.deleteUnused(e.data))
		if left := append(filesIn(disk, stagingDir, ""), filesIn(disk, packDir, packSuffix)...); len(left) > 0 {
			t.Errorf("a discarded snapshot left %v", left)
		}
	}
}
