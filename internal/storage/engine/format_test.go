package engine

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/internal/version"
)

func TestAUsedDiskNamesItsFormat(t *testing.T) {
	t.Parallel()
	disk, _, _ := usedDisk(t)
	path := disk.PathJoin(testDir, "FORMAT-3")
	check(t, disk.Remove(path)) // as the first release left it
	open(t, testConfig(disk))
	must(disk.Stat(path))
}

// Going back a release on every node must not empty the cluster.
func TestALaterFormatIsRefusedAndLeftAlone(t *testing.T) {
	t.Parallel()
	marker := fmt.Sprintf("marker.format-version.000099.%03d", diskFormat+1)
	for _, name := range []string{fmt.Sprint("FORMAT-", version.Newest+1), "FORMAT-x", logDir + "/" + marker, dataDir + "/" + marker} {
		disk, id, data := usedDisk(t)
		path := disk.PathJoin(testDir, name)
		check(t, must(disk.Create(path, vfs.WriteCategoryUnspecified)).Close())
		before := disk.String()
		if _, err := Open(testConfig(disk)); !errors.Is(err, ErrLaterFormat) || disk.String() != before {
			t.Fatalf("with %s, opening gave %v and left\n%s", name, err, disk)
		}
		check(t, disk.Remove(path))
		e := open(t, testConfig(disk))
		if e.DiskID() != id {
			t.Fatalf("with %s, the disk lost its identity", name)
		}
		expect(t, must(e.Claim(everything)), data)
	}
}
