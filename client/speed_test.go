package client_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/longshore-db/longshore/client"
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
