package whole_test

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/test/whole"
)

// killNoticeably lets clients see that a machine's connections have closed. A write that is sent on one before then
// rightly fails with an unknown outcome.
func killNoticeably(m *whole.Machine) {
	m.Kill()
	time.Sleep(10 * time.Millisecond)
}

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
					killNoticeably(others[0])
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

// The value would fit the small disk's log by itself, but tiny puts to another shard never leave it alone.
func TestASmallDiskHoldsUpNoDeleteAfterAValueThatOnlyJustFits(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		const diskSize, free = 400 << 20, 24 << 20
		c := w.NewCluster("main", 3)
		url, data := w.Store.Generate("b", gen.Config{Tables: 2, Files: 2, Bytes: 3 << 20, UniformTables: true, UniformFiles: true, Seed: 1})
		c.Run("restore", url, "--shard-size", "2MiB")
		shards := listShards(c)
		if len(shards) != 2 {
			w.Fatalf("there are %d shards", len(shards))
		}
		small := c.Nodes().Where(func(m *whole.Machine) bool { return m.Name != shards[0].Leader && m.Name != shards[1].Leader })[0]
		small.ResizeDisk(diskSize, 0)
		time.Sleep(10 * time.Second) // for its reserve to be settled
		usage, err := small.Disk().GetDiskUsage(small.Data)
		w.Must(err)
		small.ResizeDisk(diskSize, diskSize-free-int64(usage.UsedBytes))

		users := c.Client(client.WithTimeout(20 * time.Second))
		tiny := startTraffic(w, 1, 200*time.Millisecond, func(ctx context.Context, _ int) error {
			return users.Put(ctx, data.TableName(0), []byte("tiny"), []byte("x"))
		})
		defer tiny.stop()
		time.Sleep(2 * time.Second)
		w.Must(users.Put(c.Context(), data.TableName(1), []byte("large"), randomBytes(5<<20)))
		time.Sleep(10 * time.Second)
		killNoticeably(c.Machine(shards[1].Leader))
		w.Must(users.Delete(c.Context(), data.TableName(1), []byte("other")))
	})
}
