package node

import (
	"errors"
	"testing"

	"github.com/longshore-db/longshore/internal/knownbug"
	"github.com/longshore-db/longshore/internal/space"
)

const megabyte = 1_000_000

func volumeOf(megabytes, percent int64) space.Usage {
	return space.Usage{Total: megabytes * megabyte, Used: megabytes * megabyte * percent / 100}
}

func TestBacklogsThatArriveTogetherShareTheRoom(t *testing.T) {
	disk := func(percent int64) space.Usage { return volumeOf(1000, percent) }
	var p putRoom
	taken := int64(0)
	for taken < 1000 && p.take(megabyte, disk(18)) {
		taken++
	}
	if want := int64(800 / putCopies); taken != want {
		t.Errorf("a disk with room for 800 MB took %d MB at once, want %d", taken, want)
	}
	if p.give(taken * megabyte); p.take(20*megabyte, disk(96)) || !p.take(20*megabyte, disk(94)) || p.take(megabyte, disk(94)) {
		t.Error("a part that is too large must be taken alone, and only by a disk that is not full")
	}
}

func TestALargePutNeedsRoomOnEachVolumeBesideThoseInFlight(t *testing.T) {
	large := volumeOf(100_000, 50)
	for name, c := range map[string]struct {
		volume          space.Usage
		inFlight, value int64 // in MB
		held            int64
		want            error
	}{
		"an ordinary disk":                   {large, 1000, 16, 16, nil},
		"alone on a small volume":            {volumeOf(128, 0), 0, 16, 16, nil},
		"beside another on a small volume":   {volumeOf(128, 0), 16, 16, 0, errRoomTaken},
		"too large for what is free":         {volumeOf(128, 92), 0, 16, 0, errNoRoom},
		"too large until another is flushed": {volumeOf(128, 60), 16, 16, 0, errRoomTaken},
		"too large for a full volume":        {volumeOf(128, 96), 1, 16, 0, errNoRoom},
		"a full volume is left to its group": {volumeOf(100_000, 99), 1, 16, 0, nil},
	} {
		for _, volumes := range [][]space.Usage{{c.volume}, {c.volume, large}, {large, c.volume}} {
			p := putRoom{bytes: c.inFlight * megabyte}
			held, err := p.admit(c.value*megabyte, volumes...)
			if !errors.Is(err, c.want) || held != c.held*megabyte || p.bytes != c.inFlight*megabyte+held {
				t.Errorf("%s, on %v: holds %d of %d bytes, with error %v", name, volumes, held, p.bytes, err)
			}
		}
	}
}

func TestAFollowerTakesNoValueThatOverflowsItsVolume(t *testing.T) {
	knownbug.Open(t, "Large puts can still fill a very small volume")
	if new(putRoom).take(16*megabyte, volumeOf(128, 92)) {
		t.Fatal("a volume with 10 MB free took a value of 16 MB")
	}
}
