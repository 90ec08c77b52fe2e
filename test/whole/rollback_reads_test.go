package whole_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/internal/transport/rpc"
	"github.com/longshore-db/longshore/internal/transport/trust"
	"github.com/longshore-db/longshore/test/whole"
)

func TestNoMultiGetSeesPartOfARollback(t *testing.T) {
	for name, flags := range map[string][]string{"in place": nil, "by swap": {"--max-pause", "0s", "--shard-size", "2MiB"}} {
		t.Run(name, func(t *testing.T) {
			whole.Run(t, func(w *whole.World) {
				c := w.NewCluster("main", 4)
				url, data := w.Store.Generate("b", gen.Config{Tables: 1, Files: 8, Bytes: 8 << 20, Seed: w.Seed})
				c.Run("restore", url, "--ready-copies", "3", "--shard-size", "2MiB")
				slow := w.Network.NewHost() // whose requests reach the shards at different moments
				direct, err := client.Open(c.Dir, client.WithDialer(slow.NewProgram().Dial))
				w.Must(err)
				defer direct.Close()
				slow.SetRate(20_000)
				table := data.TableName(0)
				var marks [][]byte
				for i := range int64(12) {
					key, _ := data.Pair(0, i*data.Keys(0)/12)
					marks = append(marks, append(key, mark...))
				}
				folder, err := trust.Load(c.Dir)
				w.Must(err)
				pool := rpc.NewPool(folder, c.Operator.NewProgram().Dial)
				defer pool.Close()
				readers := map[string]func(context.Context) (found int, whole bool){
					"the client": func(ctx context.Context) (found int, _ bool) {
						results, err := direct.GetMany(ctx, table, marks)
						for _, r := range results {
							found += len(r.Value) / len(mark)
						}
						return found, err == nil
					},
					"a node": func(ctx context.Context) (found int, _ bool) {
						response, err := api.NewKVClient(pool.Conn(c.Nodes()[0].Address())).GetMany(ctx, &api.GetManyRequest{Table: table, Keys: marks})
						for _, r := range response.GetResults() {
							found += len(r.Value) / len(mark)
						}
						return found, err == nil && len(response.Failed) == 0
					},
				}
				for round := range 3 {
					for _, key := range marks {
						w.Must(direct.Put(w.Context(), table, key, []byte(mark)))
					}
					ctx, stop := context.WithCancel(w.Context())
					var reading sync.WaitGroup
					for who, read := range readers {
						reading.Go(func() {
							seen := map[int]bool{}
							for parallel.Sleep(ctx, 5*time.Millisecond) {
								if found, ok := read(ctx); ok {
									seen[found] = true
								}
							}
							if len(seen) != 2 || !seen[0] || !seen[len(marks)] {
								w.Errorf("%s has found so many of %d marks: %v", who, len(marks), seen)
							}
						})
					}
					time.Sleep(time.Second + time.Duration(w.Random.IntN(100))*time.Millisecond)
					c.Run(append([]string{"restore", url, "--replace", "--id", fmt.Sprint("back-", round), "--wait", "tables"}, flags...)...)
					time.Sleep(3 * time.Second)
					stop()
					reading.Wait()
					c.Run("job", "wait", fmt.Sprint("back-", round))
				}
			})
		})
	}
}

func TestVerifyGivesNoSumOfAHalfChangedTable(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		t := newTenant(w, 3, "1h")
		defer t.close()
		mend := t.stall("back")
		verify := t.Start("verify")
		time.Sleep(100 * time.Millisecond)
		mend()
		if status, printed, _ := verify.Wait(); status != 1 || strings.Count(printed, "replaced in place") != 2 {
			w.Errorf("verify has exited with %d: %s", status, printed)
		}
		t.Run("job", "wait", "back")
		t.Run("verify")
	})
}
