package space

import "testing"

func TestTheReserveDoesNotShrinkAsTheDiskFills(t *testing.T) {
	disk := Usage{Total: 1000}
	for disk.Room(Loads) > 0 {
		disk.Used += (disk.Room(Loads) + 1) / 2
	}
	if disk.Used != 850 || disk.Above(Loads) || disk.Percent() != 85 {
		t.Errorf("taking half of the room again and again ended at %+v", disk)
	}
	if room := disk.Room(ForJob(true)); room != 80 {
		t.Errorf("an emergency has room for %d more bytes, want 80", room)
	}
	disk.Used = 951
	if !disk.Above(Writes) || disk.Excess(Shed) != 71 || disk.Room(Emergency) != 0 || disk.Percent() != 96 {
		t.Errorf("%+v: %d bytes to shed, and %d%% full", disk, disk.Excess(Shed), disk.Percent())
	}
}
