package whole_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/base/knownbug"
	"github.com/longshore-db/longshore/test/whole"
)

// The full disk goes on with the log alone, which it may not cut while the third node is away.
func TestVeryManyDeletesGoOnBesideAFullDiskAndADeadNode(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		const diskSize = 200 << 20
		c := w.NewCluster("main", 3)
		_, followers := oneShard(c)
		full, dead := followers[0], followers[1]
		full.ResizeDisk(diskSize, 0)
		usage, err := full.Disk().GetDiskUsage(full.Data)
		w.Must(err)
		full.ResizeDisk(diskSize, diskSize*99/100-int64(usage.UsedBytes))
		time.Sleep(5 * time.Second)
		users := c.Client(client.WithTimeout(20 * time.Second))
		for i := range 12 {
			w.Must(users.Put(c.Context(), "t", fmt.Append(nil, "large", i), randomBytes(1<<20)))
		}
		dead.Kill()
		w.Must(users.Delete(c.Context(), "t", []byte("large0")))

		for i := 0; i < 2000 && err == nil; i++ {
			err = users.Delete(c.Context(), "t", randomBytes(4<<10))
		}
		if err != nil && (!errors.Is(err, client.ErrDiskFull) || !strings.Contains(err.Error(), full.Name)) {
			w.Fatalf("a delete has failed without naming the full disk: %v", err)
		}
		knownbug.Expect(w, "Beside a full disk and an absent node, a shard takes only so many deletes", "disk full", err)

		dead.Start()
		w.Within(time.Minute, func() error { return users.Delete(c.Context(), "t", []byte("large1")) })
	})
}
