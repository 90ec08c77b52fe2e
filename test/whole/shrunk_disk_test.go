package whole_test

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/test/whole"
)

// A volume shrinks under a running node when its quota is lowered, or its neighbours in a pool grow.
func TestPutsDoNotTakeTheLastByteOfADiskThatHasShrunk(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		const diskSize, free = 100 << 20, 22 << 20
		c := w.NewCluster("main", 3)
		_, followers := oneShard(c)
		small, dead := followers[0], followers[1]
		small.ResizeDisk(diskSize, 0)
		time.Sleep(10 * time.Second) // for its reserve to be settled
		usage, err := small.Disk().GetDiskUsage(small.Data)
		w.Must(err)
		small.ResizeDisk(diskSize, diskSize-free-int64(usage.UsedBytes))
		dead.Kill()

		users, puts := c.Client(client.WithTimeout(20*time.Second)), 0
		for ; err == nil && puts < diskSize/(128<<10); puts++ {
			err = users.Put(c.Context(), "t", fmt.Append(nil, "k", puts), randomBytes(128<<10))
			time.Sleep(100 * time.Millisecond)
		}
		if !errors.Is(err, client.ErrDiskFull) {
			w.Fatalf("the last put: %v", err)
		}
		time.Sleep(10 * time.Second)
		for i := range puts {
			w.Must(users.Delete(c.Context(), "t", fmt.Append(nil, "k", i)))
		}
		log, err := os.ReadFile(small.LogFile)
		if w.Must(err); strings.Contains(string(log), "no space left") {
			w.Fatalf("a write has found no room")
		}
	})
}
