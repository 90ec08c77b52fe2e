package slowdisk

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestEveryWriteIsCharged(t *testing.T) {
	disk := New(vfs.NewMem(), 1<<30)
	const category = vfs.WriteCategoryUnspecified
	for i, open := range []func() (vfs.File, error){
		func() (vfs.File, error) { return disk.Create("a", category) },
		func() (vfs.File, error) { return disk.OpenReadWrite("a", category) },
		func() (vfs.File, error) { return disk.ReuseForWrite("a", "b", category) },
	} {
		f, err := open()
		if err != nil {
			t.Fatal(err)
		}
		_, writeErr := f.Write(make([]byte, 100_000))
		_, writeAtErr := f.WriteAt(make([]byte, 7), 0)
		if err := errors.Join(writeErr, writeAtErr, f.Close()); err != nil {
			t.Fatal(err)
		}
		if got, want := disk.writes.Passed(), int64(i+1)*100_007; got != want {
			t.Errorf("after file %d, %d bytes were charged, want %d", i, got, want)
		}
	}
}
