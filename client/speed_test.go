package client_test

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/storage/jsonl"
	"github.com/longshore-db/longshore/internal/transport/rpc"
	"github.com/longshore-db/longshore/internal/transport/trust"
)

var cluster = flag.String("cluster", "", "folder of a cluster for the benchmarks, which write to its table scratch and scan its table large")

func openForBenchmark(b *testing.B) *client.Client {
	if *cluster == "" {
		b.Skip("needs -cluster")
	}
	c, err := client.Open(*cluster)
	check(b, err)
	b.Cleanup(func() { check(b, c.Close()) })
	return c
}

func check(b *testing.B, err error) {
	if err != nil {
		b.Fatal(err)
	}
}

func BenchmarkOneKey(b *testing.B) {
	c, key := openForBenchmark(b), []byte("key")
	for _, size := range []int{100, 1 << 20, 16 << 20} {
		value := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{}).Read(value)
		check(b, c.Put(b.Context(), "scratch", key, value))
		b.Run(fmt.Sprint("put/", size), func(b *testing.B) {
			for b.Loop() {
				check(b, c.Put(b.Context(), "scratch", key, value))
			}
		})
		b.Run(fmt.Sprint("get/", size), func(b *testing.B) {
			for b.Loop() {
				_, err := c.Get(b.Context(), "scratch", key)
				check(b, err)
			}
		})
	}
}

func BenchmarkScan(b *testing.B) {
	c := openForBenchmark(b)
	for name, limit := range map[string]int{"ten": 10, "all": 0} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				for _, err := range c.Scan(b.Context(), "large", client.Range{Limit: limit}) {
					check(b, err)
				}
			}
		})
	}
}

func benchmarkKey(i int) []byte { return fmt.Appendf(nil, "%016x", uint64(i)*0x9e3779b97f4a7c15) }

func BenchmarkManyKeys(b *testing.B) {
	c := openForBenchmark(b)
	for _, load := range []struct{ pairs, size int }{{10, 100}, {1000, 100}, {100_000, 100}, {64, 1 << 20}} {
		keys, value := make([][]byte, load.pairs), make([]byte, load.size)
		_, _ = rand.NewChaCha8([32]byte{}).Read(value)
		for i := range keys {
			keys[i] = benchmarkKey(i)
		}
		b.Run(fmt.Sprintf("write/%dx%d", load.pairs, load.size), func(b *testing.B) {
			for w := c.NewWriter(b.Context()); b.Loop(); {
				for _, key := range keys {
					check(b, w.Put("scratch", key, value))
				}
				check(b, w.Flush())
			}
		})
		b.Run(fmt.Sprintf("get/%dx%d", load.pairs, load.size), func(b *testing.B) {
			for b.Loop() {
				_, err := c.GetMany(b.Context(), "scratch", keys)
				check(b, err)
			}
		})
	}
}

func BenchmarkConditions(b *testing.B) {
	c, ctx := openForBenchmark(b), b.Context()
	check(b, c.Put(ctx, "scratch", []byte("shared"), nil))
	for name, write := range map[string]func(key []byte) error{
		"plain":  func(key []byte) error { return c.Put(ctx, "scratch", key, key) },
		"absent": func(key []byte) error { return c.PutIf(ctx, "scratch", key, key, client.Absent()) },
		"batch of ten": func(key []byte) error {
			batch := c.Batch("scratch").If(fmt.Appendf(nil, "{{%s}}0", key), client.Absent())
			for i := range 10 {
				batch.Put(fmt.Appendf(nil, "{{%s}}%d", key, i), key)
			}
			return batch.Commit(ctx)
		},
		"one shared key": func(value []byte) error {
			for {
				old, err := c.Get(ctx, "scratch", []byte("shared"))
				if err == nil {
					err = c.PutIf(ctx, "scratch", []byte("shared"), value, client.Equals(old))
				}
				if !errors.Is(err, client.ErrConditionFailed) {
					return err
				}
			}
		},
	} {
		for _, callers := range []int{1, 64} {
			b.Run(fmt.Sprint(name, "/", callers), func(b *testing.B) {
				var begun atomic.Int64
				var running sync.WaitGroup
				for range callers {
					running.Go(func() {
						for begun.Add(1) <= int64(b.N) {
							if err := write(benchmarkKey(rand.Int())); err != nil {
								b.Error(err)
							}
						}
					})
				}
				running.Wait()
			})
		}
	}
}

var pairsFile = flag.String("pairs", "", "file for BenchmarkLoad, as export prints; its tables must exist")

func BenchmarkLoad(b *testing.B) {
	if *pairsFile == "" {
		b.Skip("needs -pairs")
	}
	file, err := os.Open(*pairsFile)
	check(b, err)
	defer file.Close()
	var writes []client.Write
	var size int64
	check(b, jsonl.Read(file, func(r jsonl.Record) error {
		writes = append(writes, client.Write{Table: r.Table, Key: bytes.Clone(r.Key), Value: bytes.Clone(r.Value)})
		size += int64(len(r.Key) + len(r.Value))
		return nil
	}))
	b.SetBytes(size)
	for w := openForBenchmark(b).NewWriter(b.Context()); b.Loop(); {
		for _, write := range writes {
			check(b, w.Add(write))
		}
		check(b, w.Flush())
	}
}

// BenchmarkForwarded calls one node with plain gRPC, as programs in other languages do.
func BenchmarkForwarded(b *testing.B) {
	openForBenchmark(b)
	folder, err := trust.Load(*cluster)
	check(b, err)
	ctx, pool := b.Context(), rpc.NewPool(folder, nil)
	defer pool.Close()
	servers, err := api.NewDirectoryClient(rpc.NewLeader(pool, folder.Coordinators)).ListServers(ctx, &api.ListServersRequest{})
	check(b, err)
	kv := api.NewKVClient(pool.Conn(servers.Addresses[0]))
	for _, pairs := range []int{1, 5000} {
		var keys [][]byte
		var writes []*api.Write
		var conditions []*api.Condition
		for i := range pairs {
			key, value := append([]byte("{{g}}"), benchmarkKey(i)...), make([]byte, 100)
			keys, writes = append(keys, key), append(writes, &api.Write{Key: key, Value: value})
			conditions = append(conditions, &api.Condition{Key: key, Test: &api.Condition_Value{Value: value}})
		}
		run := func(name string, call func() (failed []*api.FailedPart, _ error)) {
			b.Run(fmt.Sprint(name, "/", pairs), func(b *testing.B) {
				for b.Loop() {
					if failed, err := call(); err != nil || failed != nil {
						b.Fatal(failed, err)
					}
				}
			})
		}
		run("write", func() ([]*api.FailedPart, error) {
			response, err := kv.WriteMany(ctx, &api.WriteManyRequest{Table: "scratch", Writes: writes})
			return response.GetFailed(), err
		})
		run("get", func() ([]*api.FailedPart, error) {
			response, err := kv.GetMany(ctx, &api.GetManyRequest{Table: "scratch", Keys: keys})
			return response.GetFailed(), err
		})
		run("commit", func() ([]*api.FailedPart, error) {
			_, err := kv.Commit(ctx, &api.CommitRequest{Table: "scratch", Conditions: conditions, Writes: writes})
			return nil, err
		})
	}
}
