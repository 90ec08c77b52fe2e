package node

import (
	"testing"

	"github.com/longshore-db/longshore/internal/replication"
	"github.com/longshore-db/longshore/internal/storage/space"
)

func TestWhichSnapshotsAFullDiskTakes(t *testing.T) {
	const mb = 1_000_000
	for name, c := range map[string]struct {
		used, held, size int64 // in MB, of 10,000
		needed, want     bool
	}{
		"one that frees room":                {9600, 100, 50, false, true},
		"an empty one, on the last bytes":    {9999, 100, 0, false, true},
		"one as large as the old copy":       {9600, 100, 99, false, false},
		"one that does not fit beside it":    {9900, 100, 51, false, false},
		"a larger one":                       {9600, 100, 150, false, false},
		"a larger one that is needed":        {9600, 100, 150, true, true},
		"a needed one that grows too much":   {9780, 10, 40, true, false},
		"a needed one that does not grow it": {9900, 40, 40, true, true},
	} {
		disk := space.Usage{Total: 10_000 * mb, Used: c.used * mb}
		most, ok := allowance(replication.Offer{Size: c.size * mb, Needed: c.needed}, c.held*mb, disk)
		if ok != c.want || ok && (most < c.size*mb || most > disk.Free()/2) {
			t.Errorf("%s: taken %v, up to %d bytes", name, ok, most)
		}
	}
}
