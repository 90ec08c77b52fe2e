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

	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/storage/jsonl"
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
