package engine

import (
	"testing"

	"github.com/longshore-db/longshore/internal/storage/space"
)

func TestMemTablesAreLargeOnlyWithMemoryAndDiskToSpare(t *testing.T) {
	for _, c := range []struct{ memory, disk, cache, want int64 }{
		{memory: 64 << 30, disk: 1 << 40, want: largeMemTableSize},
		{memory: 2 << 30, disk: 1 << 40, want: 16 << 20},
		{memory: 512 << 20, disk: 1 << 40, want: dataMemTableSize},
		{memory: 64 << 30, disk: 4 << 30, want: dataMemTableSize},
		{memory: 64 << 30, disk: 200 << 20, want: 1 << 20},
		{memory: 64 << 30, disk: 1 << 40, cache: 16 << 20, want: dataMemTableSize},
	} {
		d := &Disk{size: c.disk, memTableMemory: memTableMemory(c.memory, c.cache)}
		if got := d.memTableLimit(dataMemTableSize); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}

func TestTheReserveGrowsWithWhatTheMemTablesCanHold(t *testing.T) {
	d := &Disk{size: 1 << 40, memTableMemory: largeMemTableSize}
	usage := space.Usage{Total: d.size}
	if size := d.reserveSize(usage); size != baseReserve {
		t.Errorf("the reserve is %d bytes before any write", size)
	}
	d.journaled.Store(1 << 40)
	if size := d.reserveSize(usage); size < 2*largeMemTableSize || size > 4*largeMemTableSize {
		t.Errorf("the reserve is %d bytes after many writes", size)
	}
}
