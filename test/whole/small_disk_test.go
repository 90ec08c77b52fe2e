package whole_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/test/whole"
)

// A put takes four times its size for a while, so the small disk cannot log the value, although it is not full.
func TestOneSmallDiskHoldsUpNoLargeValueAndNoLaterDelete(t *testing.T) {
	for _, role := range []string{"leader", "follower"} {
		for _, free := range []int64{3 << 20, 12 << 20} { // too little even for a copy, and enough
			t.Run(fmt.Sprint(role, "-", free>>20), func(t *testing.T) {
				whole.Run(t, func(w *whole.World) {
					const diskSize = 40 << 20
					c := w.NewCluster("main", 3)
					small, others := oneShard(c)
					if role == "follower" {
						small, others[0] = others[0], small
					}
					small.ResizeDisk(diskSize, 0)
					time.Sleep(10 * time.Second) // for its reserve to be settled
					usage, err := small.Disk().GetDiskUsage(small.Data)
					w.Must(err)
					small.ResizeDisk(diskSize, diskSize-free-int64(usage.UsedBytes))
					time.Sleep(2 * time.Second)

					users, value := c.Client(client.WithTimeout(20*time.Second)), randomBytes(4<<20)
					w.Must(users.Put(c.Context(), "t", []byte("large"), value))
					time.Sleep(15 * time.Second)
					others[0].Kill()
					w.Must(users.Delete(c.Context(), "t", []byte("other")))
					if got, err := users.Get(c.Context(), "t", []byte("large")); err != nil || !bytes.Equal(got, value) {
						w.Fatalf("the value reads as %d other bytes: %v", len(got), err)
					}

					others[0].Start()
					small.ResizeDisk(1<<30, 0)
					w.Within(time.Minute, func() error { return c.Start("verify").Err() })
					w.Within(2*time.Minute, func() error { return c.Start("status").Err() })
				})
			})
		}
	}
}
