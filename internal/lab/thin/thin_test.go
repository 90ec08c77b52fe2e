package thin

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// mixed returns pieces of the pad between random bytes.
func mixed(random *rand.Rand) (b []byte) {
	for range 1 + random.IntN(5) {
		b = append(b, Piece(random.Uint64(), 1+random.IntN(1<<random.IntN(18)))...)
		for range random.IntN(100) {
			b = append(b, byte(random.Uint32()))
		}
	}
	return b
}

func TestAFileHoldsAnyBytesWrittenInAnyOrder(t *testing.T) {
	for seed := range uint64(20) {
		random, file, log := rand.New(rand.NewPCG(seed, 0)), new(File), new(memoryLog)
		var want []byte
		for range 60 {
			b, at := mixed(random), []int{len(want), random.IntN(len(want) + 1000)}[random.IntN(2)]
			want = append(want, make([]byte, max(0, at+len(b)-len(want)))...)
			copy(want[at:], b)
			_, err := file.write(log, b, int64(at))
			if check(t, err); random.IntN(10) == 0 {
				check(t, file.flush(log))
				*log = append(*log, (*log)[:random.IntN(extentHeader+2)]...) // a torn extent
				file, err = load(log)
				check(t, err)
			}
			from := random.IntN(len(want))
			got, err := file.read(log, slices.Repeat([]byte{1}, 200_000), int64(from))
			if err != nil || !bytes.Equal(got, want[from:min(len(want), from+200_000)]) {
				t.Fatalf("seed %d: the bytes from %d on differ (%v)", seed, from, err)
			}
		}
	}
}

// mount serves d until unmount is called or the test ends.
func mount(t *testing.T, d Disk) (unmount func()) {
	ctx, cancel := context.WithCancel(t.Context())
	results := make(chan error)
	go func() { results <- Serve(ctx, d, func() { results <- nil }) }()
	if err := <-results; errors.Is(err, ErrNoMount) {
		t.Skip(err)
	} else {
		check(t, err)
	}
	unmount = sync.OnceFunc(func() { cancel(); check(t, <-results) })
	t.Cleanup(unmount)
	return unmount
}

func TestADiskKeepsItsFilesSmallAndCountsThemInFull(t *testing.T) {
	d := Disk{Dir: t.TempDir(), At: t.TempDir(), Size: 64 << 20}
	at := func(name string) string { return filepath.Join(d.At, name) }
	expectUsed := func(want int) {
		t.Helper()
		var stat syscall.Statfs_t
		if check(t, syscall.Statfs(d.At, &stat)); int(stat.Blocks-stat.Bfree)*int(stat.Bsize) != want {
			t.Errorf("%d blocks are used, want %d bytes", stat.Blocks-stat.Bfree, want)
		}
	}
	data := bytes.Repeat(Piece(7, PadSize), 33)[:8<<20]
	unmount := mount(t, d)
	for _, name := range []string{"a.pack", "b.sst", "c.sst", "plain"} {
		check(t, os.WriteFile(at(name), data, 0o600))
	}
	check(t, errors.Join(os.Rename(at("b.sst"), at("c.sst")), os.Link(at("c.sst"), at("d.sst"))))
	expectUsed(2 * len(data))
	if err := os.WriteFile(at("large.pack"), bytes.Repeat(data, 7), 0o600); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("writing past the disk's size gave %v", err)
	}
	check(t, os.Remove(at("large.pack")))
	if err := Serve(t.Context(), Disk{Dir: d.Dir, At: t.TempDir()}, nil); err == nil {
		t.Error("the disk was mounted twice")
	}
	unmount()

	if info, err := os.Stat(filepath.Join(d.Dir, tablesThinDir, "a.pack")); err != nil || info.Size() > 8<<10 {
		t.Errorf("the pack is stored as %+v (%v)", info, err)
	}
	mount(t, d)
	check(t, os.Remove(at("c.sst")))
	expectUsed(2 * len(data))
	for _, name := range []string{"a.pack", "d.sst", "plain"} {
		if got, err := os.ReadFile(at(name)); err != nil || !bytes.Equal(got, data) {
			t.Errorf("%s has %d bytes, or wrong ones (%v)", name, len(got), err)
		}
		check(t, os.Remove(at(name)))
	}
	expectUsed(0)
}
